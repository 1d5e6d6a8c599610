package csvimport

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// usualNames are tried for a column that the options do not name.
var usualNames = map[string][]string{
	"meter": {"meter", "meter_id"},
	"time":  {"time", "timestamp", "date_time", "ts"},
	"date":  {"date"},
	"field": {"field"},
	"value": {"value"},
}

type fieldColumn struct {
	field string
	index int
}

// header says where each part of a point is. An index is -1 if there is no such column.
type header struct {
	delimiter byte
	// names are the columns' positions if the header is absent.
	names  []string
	absent bool
	// opensQuoted is set if the first name is in quotes.
	opensQuoted bool
	// byName is set unless every column was chosen by its position.
	byName bool

	meter, time, date int
	fields            []fieldColumn
	// field is the column that names each row's field. If there is one, fields has only the column of the values.
	field int
	// unit is the column of each row's unit, if there is only one column of values.
	unit int
	// end is the column that marks a summary in Wattshed's own CSV.
	end int
	// ignored are the columns that the options leave out, unless they have a role.
	ignored []int
	// problem is what is wrong with a line that has a time and a value.
	problem error
}

// minusSign is a dash that joins no words. Metering marks energy that is fed in so, as in kWh- and -A.
var minusSign = regexp.MustCompile(`(^|[\s_(\[])-\pL|\pL-[\s_(\[]|-\s*($|[)\]])`)

func hasMinus(name string) bool { return strings.Contains(name, "-") && minusSign.MatchString(name) }

// sameName ignores case, and what is put between words.
func sameName(a, b string) bool {
	keep := func(c rune) rune {
		if c == '_' || c == '-' || c == utf8.RuneError || unicode.IsSpace(c) || !unicode.IsGraphic(c) {
			return -1
		}
		return c
	}
	return strings.EqualFold(strings.Map(keep, a), strings.Map(keep, b)) && hasMinus(a) == hasMinus(b)
}

// position returns the column number that an option gives, or 0 if it gives a
// name.
func position(given string) int {
	if n, err := strconv.ParseUint(given, 10, 16); err == nil {
		return int(n)
	}
	return 0
}

func (o *Options) timeByPosition() bool {
	return position(o.Columns["time"]) > 0 || position(o.Columns["date"]) > 0
}

func matchHeader(names []string, delimiter byte, options Options) header {
	h := header{names: names, delimiter: delimiter, field: -1, unit: -1}
	for i, name := range names {
		if isNamed(name, options.Ignore) || slices.Contains(options.Ignore, strconv.Itoa(i+1)) {
			h.ignored = append(h.ignored, i)
		}
	}
	h.meter, h.time, h.date = h.find("meter", options), h.find("time", options), h.find("date", options)
	h.end = slices.Index(h.names, "end")
	if !slices.Contains(h.names, "count") {
		h.end = -1
	}
	if named := h; named.findNamedRows(options) {
		h = named
	} else {
		h.findFields(options)
	}
	if len(h.fields) == 1 {
		h.unit = h.firstNamed(unitNames)
	}
	if h.meter >= 0 && options.Meter != "" {
		h.note("the column %s already gives each row's meter, so leave out --meter", h.names[h.meter])
	} else if h.meter < 0 && options.Meter == "" {
		h.note("none of the columns %.40q is called meter; give --meter ID, or --column meter=NAME or its position", h.names)
	}
	used := slices.Sorted(slices.Values(h.used()))
	for i := 1; i < len(used); i++ {
		if used[i] == used[i-1] {
			if len(options.Columns) == 0 {
				h.note("the column %q fits two names; say which is meant with --column NAME=%d", h.names[used[i]], used[i]+1)
			}
			h.note("--column gives column %d two roles", used[i]+1)
		}
	}
	return h
}

func (h *header) findFields(options Options) {
	for _, field := range options.Fields {
		if index := h.find(field, options); index >= 0 {
			h.fields = append(h.fields, fieldColumn{field, index})
		}
	}
	for _, role := range []string{"field", "value"} {
		if given := options.Columns[role]; given != "" && given != noColumn && !slices.Contains(options.Fields, role) {
			h.note("--column %s=%s needs a column that names each row's field and one of values, as in --column field=NAME,value=NAME; there are %.40q", role, given, h.names)
		}
	}
}

func (h *header) note(format string, args ...any) {
	h.problem = cmp.Or(h.problem, fmt.Errorf(format, args...))
}

func (h *header) hasTimeAndValue() bool { return max(h.time, h.date) >= 0 && len(h.fields) > 0 }

// holdsValue reports whether any field's cell is a number.
func (h *header) holdsValue(cells []string) bool {
	return slices.ContainsFunc(h.fields, func(c fieldColumn) bool { return looksLikeNumber(cells[c.index]) })
}

// named lists the columns that a --column value means. A number is a position, unless a header has it as a name.
func (h *header) named(given string, options Options) (columns []int) {
	at := position(given)
	for i, name := range h.names {
		if sameName(name, given) && (at == 0 || !options.timeByPosition()) {
			columns = append(columns, i)
		}
	}
	if columns == nil && at > 0 && at <= len(h.names) {
		return []int{at - 1}
	}
	return columns
}

func (h *header) find(role string, options Options) int {
	given, isGiven := options.Columns[role]
	if role == "date" && given == noColumn {
		return -1
	}
	columns := h.named(given, options)
	if !isGiven {
		columns = nil
		wanted := usualNames[role]
		if wanted == nil {
			wanted = []string{role}
		}
		for _, name := range wanted {
			columns = append(columns, h.named(name, options)...)
		}
		// A position may have been meant for another file of the command, so only a name takes a column from its role.
		columns = slices.DeleteFunc(columns, func(i int) bool { return isNamed(h.names[i], options.Ignore) })
		if usualNames[role] == nil {
			// A field that is called Ts does not take the only column of times, ts.
			columns = slices.DeleteFunc(columns, func(i int) bool { return h.names[i] != role && slices.Contains([]int{h.meter, h.time, h.date}, i) })
			// Fields may differ only in case, and a column with the very name of one is not another's.
			columns = slices.DeleteFunc(columns, func(i int) bool { return h.names[i] != role && slices.Contains(options.Fields, h.names[i]) })
		}
		if usualNames[role] != nil && len(columns) > 1 {
			// Nor does the role take that field's own column.
			columns = slices.DeleteFunc(columns, func(i int) bool { return slices.Contains(options.Fields, h.names[i]) })
		}
		for otherRole, other := range options.Columns {
			if h.field >= 0 && usualNames[otherRole] == nil {
				// It is a text in the field's column, and not a column.
				continue
			}
			claimed := h.named(other, options)
			columns = slices.DeleteFunc(columns, func(i int) bool { return slices.Contains(claimed, i) })
		}
	}
	if len(columns) == 0 {
		if isGiven {
			h.note("there is no column %q for the %s, only %.40q", given, role, h.names)
		}
		return -1
	}
	if len(columns) > 1 {
		a, b := columns[0], columns[1]
		h.note("both %q and %q could be the %s; choose by position, with --column %[3]s=%d or --column %[3]s=%[5]d", h.names[a], h.names[b], role, a+1, b+1)
	}
	h.byName = h.byName || position(given) != columns[0]+1
	return columns[0]
}

// timeText joins the date to the time, unless that has a date of its own.
func (h *header) timeText(cells []string) string {
	switch {
	case h.time < 0:
		return cells[h.date]
	case h.date < 0 || !isTimeOfDay(cells[h.time]) && len(cells[h.time]) >= len("1782900001") && looksLikeTime(cells[h.time]):
		return cells[h.time]
	}
	return withoutMidnight(cells[h.date]) + " " + cells[h.time]
}

func (h *header) used() []int {
	columns := []int{h.meter, h.time, h.date, h.field}
	for _, c := range h.fields {
		columns = append(columns, c.index)
	}
	return slices.DeleteFunc(columns, func(i int) bool { return i < 0 })
}

// unused lists the spare columns that have a name.
func (h *header) unused() []int {
	return slices.DeleteFunc(h.spare(len(h.names)), func(i int) bool { return h.names[i] == "" })
}

func (h *header) ignores(column int) bool { return slices.Contains(h.ignored, column) }

// unexplained lists the spare columns that are not ignored.
func (h *header) unexplained(width int) []int { return slices.DeleteFunc(h.spare(width), h.ignores) }

// spare lists the columns of a row of some width that are not imported.
func (h *header) spare(width int) (columns []int) {
	used := h.used()
	for i := range width {
		if !slices.Contains(used, i) {
			columns = append(columns, i)
		}
	}
	return columns
}
