package csvimport

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// The header must come within maxTitleLines, and no line up to it may pass maxHeaderBytes.
const (
	maxTitleLines  = 100
	maxHeaderBytes = 256 << 10
	delimiters     = ",;\t|"
)

// usualNames are tried for a column that the options do not name.
var usualNames = map[string][]string{
	"meter": {"meter", "meter_id"},
	"time":  {"time", "timestamp", "date_time", "ts"},
	"date":  {"date"},
}

type fieldColumn struct {
	field string
	index int
}

// header says where each part of a point is. An index is -1 if there is no such column.
type header struct {
	line      int
	delimiter rune
	names     []string

	meter, time, date int
	fields            []fieldColumn
	// end is the column that marks a summary in Wattshed's own CSV.
	end int
}

// findHeader takes the first line that names a time and a value, with whichever delimiter makes it do so.
func findHeader(lines *bufio.Reader, options Options) (header, error) {
	for role := range options.Columns {
		if usualNames[role] == nil && !slices.Contains(options.Fields, role) {
			return header{}, fmt.Errorf("--column %s is not meter, time, date or one of the --fields %s", role, strings.Join(options.Fields, ","))
		}
	}
	var widest []string
	for number := 1; number <= maxTitleLines; number++ {
		line, err := lines.ReadSlice('\n')
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
			return header{}, err
		}
		if text := strings.TrimRight(string(line), "\r\n"); strings.ContainsAny(text, "\r\x00") {
			return header{}, fmt.Errorf("line %d is not text with LF or CRLF line ends; save the file as CSV in UTF-8", number)
		}
		for _, delimiter := range delimiters {
			names, _ := newCSV(strings.NewReader(string(line)), delimiter).Read()
			h := header{line: number, delimiter: delimiter, names: names}
			if isHeader, err := h.match(options); isHeader {
				return h, err
			}
			if filled(names) > max(1, filled(widest)) && (widest == nil || !looksLikeData(names)) {
				widest = names
			}
		}
	}
	if widest == nil {
		return header{}, errors.New("it is empty, or has no header of columns separated by commas, semicolons, tabs or bars")
	}
	return header{}, fmt.Errorf("no header names both a time and one of the fields %s; the columns seem to be %.40q, so name them with --column time=NAME,%s=NAME",
		strings.Join(options.Fields, ", "), widest[:min(len(widest), 20)], options.Fields[0])
}

func looksLikeData(cells []string) bool { return slices.ContainsFunc(cells, looksLikeTime) }

var nameSeparators = strings.NewReplacer(" ", "", "_", "", "-", "", "\u00a0", "")

func sameName(a, b string) bool {
	return strings.EqualFold(nameSeparators.Replace(a), nameSeparators.Replace(b))
}

// match reports whether the line is the header and, if so, what is wrong with it.
func (h *header) match(options Options) (bool, error) {
	for i := range h.names {
		h.names[i] = strings.TrimSpace(h.names[i])
	}
	var problems []error
	find := func(role string) int {
		index, err := h.find(role, options)
		problems = append(problems, err)
		return index
	}
	h.meter, h.time, h.date = find("meter"), find("time"), find("date")
	if h.end = slices.Index(h.names, "end"); !slices.Contains(h.names, "count") {
		h.end = -1
	}
	for _, field := range options.Fields {
		if index := find(field); index >= 0 {
			h.fields = append(h.fields, fieldColumn{field, index})
		}
	}
	if h.meter >= 0 && options.Meter != "" {
		problems = append(problems, fmt.Errorf("the column %s already gives each row's meter, so leave out --meter", h.names[h.meter]))
	} else if h.meter < 0 && options.Meter == "" {
		problems = append(problems, fmt.Errorf("none of the columns %q is called meter; give --meter ID, or --column meter=NAME", h.names))
	}
	if err := cmp.Or(problems...); err != nil {
		return h.hasTimeAndValue(), fmt.Errorf("line %d: %w", h.line, err)
	}
	return h.hasTimeAndValue(), nil
}

func (h *header) hasTimeAndValue() bool { return max(h.time, h.date) >= 0 && len(h.fields) > 0 }

func (h *header) find(role string, options Options) (int, error) {
	given, isGiven := options.Columns[role]
	wanted := usualNames[role]
	if isGiven {
		wanted = []string{given}
	} else if wanted == nil {
		wanted = []string{role}
	}
	claimed := slices.Collect(maps.Values(options.Columns))
	found := -1
	for i, name := range h.names {
		is := func(other string) bool { return sameName(name, other) }
		if !slices.ContainsFunc(wanted, is) || !isGiven && slices.ContainsFunc(claimed, is) {
			continue
		}
		if found >= 0 {
			return found, fmt.Errorf("both %q and %q could be the %s; rename one, or choose with --column %s=NAME", h.names[found], name, role, role)
		}
		found = i
	}
	if found < 0 && isGiven {
		return found, fmt.Errorf("there is no column %q for the %s, only %q", given, role, h.names)
	}
	return found, nil
}

// timeText joins the date to the time, unless that has a date of its own.
func (h *header) timeText(cells []string) string {
	switch {
	case h.time < 0:
		return cells[h.date]
	case h.date < 0 || !isTimeOfDay(cells[h.time]):
		return cells[h.time]
	}
	return cells[h.date] + " " + cells[h.time]
}

func (h *header) unused() (names []string) {
	for i, name := range h.names {
		isField := slices.ContainsFunc(h.fields, func(c fieldColumn) bool { return c.index == i })
		if name != "" && !isField && i != h.meter && i != h.time && i != h.date {
			names = append(names, name)
		}
	}
	return names
}
