package csvimport

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Files that are joined end to end have a header each, and those may use any names. So no row is
// read after a line that could be another header, unless the first header has come again since.

var (
	errOtherHeader = errors.New("this is another header, whose columns differ from those above; import the rest as a file of its own")
	errMayBeHeader = errors.New("could be another header, with other columns or units; import the rest as a file of its own, or give --one-header if it is none")
)

// namesFor lists what a header may call a role's column.
func (r *Reader) namesFor(role string, column int) []string {
	names := append([]string{role}, usualNames[role]...)
	if column >= 0 && !r.header.absent && r.header.names[column] != "" && !looksLikeNumber(r.header.names[column]) {
		names = append(names, r.header.names[column])
	}
	return names
}

// roles yields the meter, the time, the date and each field, with its column or -1.
func (r *Reader) roles(yield func(string, int) bool) {
	h := &r.header
	more := yield("meter", h.meter) && yield("time", h.time) && yield("date", h.date)
	if h.field >= 0 {
		more = more && yield("field", h.field) && yield("value", h.fields[0].index)
	}
	for _, field := range r.options.Fields {
		column := -1
		if i := slices.IndexFunc(h.fields, func(c fieldColumn) bool { return c.field == field }); i >= 0 {
			column = h.fields[i].index
		}
		more = more && yield(field, column)
	}
}

func isNamed(cell string, names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return sameName(cell, name) })
}

// countNames counts the roles that some cell names.
func (r *Reader) countNames(cells []string) (n int) {
	for role, column := range r.roles {
		names := r.namesFor(role, column)
		if slices.ContainsFunc(cells, func(cell string) bool { return isNamed(cell, names) }) {
			n++
		}
	}
	return n
}

func (r *Reader) namesTime(cells []string) bool {
	names := slices.Concat(r.namesFor("time", r.header.time), r.namesFor("date", r.header.date))
	return slices.ContainsFunc(cells, func(cell string) bool { return isNamed(cell, names) })
}

// repeatsHeader reports whether the cells name the columns as they are being read.
func (r *Reader) repeatsHeader(cells []string) bool {
	h := &r.header
	if !h.absent && slices.Equal(cells, h.names) {
		return true
	}
	if len(cells) <= r.lastUsed || !h.absent && filled(cells) != filled(h.names) {
		return false
	}
	for role, column := range r.roles {
		if column < 0 {
			continue
		}
		names := r.namesFor(role, column)
		if _, chosen := r.options.Columns[role]; chosen && !h.absent {
			// Another name may stand for another unit.
			names = h.names[column : column+1]
		}
		if !isNamed(cells[column], names) {
			return false
		}
	}
	return h.absent || !slices.ContainsFunc(h.unused(), func(i int) bool { return !sameName(cells[i], h.names[i]) })
}

// gluedHeaders returns the headers that may be joined to the end of a row, as happens when a file
// with no final line end is joined to another. The header's first name then shares a cell with the
// row's last value, or follows the separators that end each row.
func (r *Reader) gluedHeaders(cells []string) (headers [][]string) {
	h := &r.header
	last := r.shape.rowNames + len(h.names) - 1
	if r.showsRowNames(cells) {
		last++
	}
	endsInValue := slices.ContainsFunc(h.fields, func(c fieldColumn) bool { return c.index == len(h.names)-1 })
	if at := r.lastUsed; r.widths.short > 0 && at < last && at+1 < len(cells) && isNumeric(cells[at]) && isLetter(cells[at][len(cells[at])-1]) {
		// The row is a short one.
		last, endsInValue = at, true
	}
	if filled(cells) <= last+1 || r.endsInHeader(cells) {
		return nil
	}
	// Extra cells may just be text that holds separators. A header of another width can be ignored,
	// since the rows under it would be refused.
	add := func(glued []string, anyWidth bool) {
		if anyWidth || r.padded || len(glued) >= filled(h.names) && filled(glued) <= r.shape.rowNames+len(h.names) {
			headers = append(headers, glued)
		}
	}
	add(slices.Concat([]string{strings.TrimLeft(cells[last], "0123456789.,-")}, cells[last+1:]), endsInValue && r.kindOf(cells[last]) == word)
	for at := last + 1; (r.padded || !r.begun) && (at == last+1 || cells[at-1] == ""); at++ {
		add(cells[at:], false)
	}
	return headers
}

// showsRowNames reports whether a line is a row that begins with a row name, before the survey has
// learnt that the file has those.
func (r *Reader) showsRowNames(cells []string) bool {
	return !r.shape.surveyed && len(cells) > len(r.header.names) && r.header.timeIsLate(cells)
}

// isOtherHeader reports whether a line names two columns, and is not a row with the first header
// joined to its end.
func (r *Reader) isOtherHeader(text string, cells []string) bool {
	return !r.endsInHeader(cells) && slices.ContainsFunc([]byte(delimiters), func(delimiter byte) bool {
		row, _ := split(text, delimiter, nil)
		return r.countNames(row.cells) >= 2
	})
}

func (r *Reader) endsInHeader(cells []string) bool {
	names := r.header.names
	extra := len(cells) - len(names)
	return !r.header.absent && extra > 0 && strings.HasSuffix(cells[extra], names[0]) && slices.Equal(cells[extra+1:], names[1:])
}

// A cellKind is how a cell looks, as far as that tells a name from a value.
type cellKind int

const (
	missing cellKind = iota
	wholeNumber
	otherNumber
	word
)

// obisCode matches the names of a meter's registers that could pass for a number or a date.
var obisCode = regexp.MustCompile(`^(?:\d{1,3}\.){2}(?:\d\d?|(?:\d{1,3}\.){3}255)$`)

func (r *Reader) kindOf(cell string) cellKind {
	switch {
	case r.numbers.isMissing(cell):
		return missing
	case strings.Trim(cell, "0123456789") == "":
		return wholeNumber
	case looksLikeNumber(cell) && !obisCode.MatchString(cell):
		return otherNumber
	}
	return word
}

// hasTimesName reports whether a cell, in any column, is the header's name for the time
// column.
func (r *Reader) hasTimesName(cells []string) bool {
	name := r.header.names[max(r.header.time, r.header.date)]
	return slices.Contains(cells, name) && r.kindOf(name) == word
}

// possibleName reports whether the cells could be a header, and returns a cell that may be a
// column's name. They could be one if they have no time, and are not plainly a row with values in
// their places and only the time missing.
func (r *Reader) possibleName(cells []string) (name string, could bool) {
	h := &r.header
	if len(cells) > len(h.names) {
		cells = cells[r.shape.rowNames:]
	}
	isTime := func(cell string) bool {
		return !slices.Contains(h.names, cell) && r.kindOf(cell) != wholeNumber && !obisCode.MatchString(cell) &&
			(r.holdsTime([]string{cell}) || clockAlone.MatchString(cell))
	}
	// A serial number may look like a Unix time.
	isSerial := func(cell string) bool { return r.kindOf(cell) == wholeNumber && looksLikeTime(cell) }
	if len(cells) <= r.lastUsed || slices.ContainsFunc(cells, isTime) {
		return "", false
	}
	if r.hasTimesName(cells) {
		return "", true
	}
	at := max(h.time, h.date)
	over, kind := cells[at], r.kindOf(cells[at])
	hasValue := slices.ContainsFunc(h.fields, func(c fieldColumn) bool {
		return r.kindOf(cells[c.index]) == wholeNumber || r.kindOf(cells[c.index]) == otherNumber
	})
	// Beside a value, a word that starts with a digit is a damaged time.
	if kind != missing && (kind != word || isDigit(over[0]) && hasValue) {
		return "", false
	}
	var suspects []int
	likeHeader := !h.absent && kind == r.kindOf(h.names[at])
	for _, c := range h.fields {
		suspects = append(suspects, c.index)
		likeHeader = likeHeader && cells[c.index] != over && r.kindOf(cells[c.index]) == r.kindOf(h.names[c.index])
	}
	if kind == word && !hasValue {
		suspects = append(suspects, h.unused()...)
	}
	for _, i := range suspects {
		// No header gives a value's column the same name as the time's.
		if i < len(cells) && (r.kindOf(cells[i]) == word || kind == word && isSerial(cells[i])) && cells[i] != over {
			return cells[i], true
		}
	}
	if kind == missing {
		return "", likeHeader
	}
	return over, likeHeader || r.namesTime([]string{over})
}

// weigh puts the rows that follow in doubt if a line could be a header. It returns an error if the
// line also has the time column's name.
func (r *Reader) weigh(line int, cells []string) error {
	name, could := r.possibleName(cells)
	switch {
	case !could || r.showsRowNames(cells):
	case r.hasTimesName(cells):
		return errOtherHeader
	case name == "" || !r.begun:
		r.doubtFrom(line, "")
	default:
		r.doubtFrom(line, fmt.Sprintf(", or --missing %.60q if it is a row with no reading", name))
	}
	return nil
}

// weighTitle judges a title line that has come again. A line from above the header may itself have
// been the header of an export with no rows.
func (r *Reader) weighTitle(line int, cells []string) {
	if r.titles[titleKey(cells)] != aboveHeader {
		return
	}
	if _, could := r.possibleName(cells); could {
		r.doubtFrom(line, "")
	}
	r.weighWidth(cells, false)
}

// weighGlued puts the rows that follow in doubt if a header may be joined to the
// end of a line.
func (r *Reader) weighGlued(line int, cells []string) {
	for _, glued := range r.gluedHeaders(cells) {
		if _, could := r.possibleName(glued); could {
			r.doubtFrom(line, "")
		}
	}
}

// weighWidth puts the short rows that follow in doubt if a line could be, or end in, a header of
// fewer columns.
func (r *Reader) weighWidth(cells []string, isRow bool) {
	tooFew := !isRow && filled(cells) >= 2 && len(cells) <= r.lastUsed && !r.holdsTime(cells)
	tooMany := r.widths.short == 0 && r.shape.surveyed && filled(cells) > r.shape.rowNames+len(r.header.names)
	r.mayBeNarrower = r.mayBeNarrower || (tooFew || tooMany) && !r.options.OneHeader
}

func (r *Reader) doubtFrom(line int, otherRemedy string) {
	if r.doubt == nil && !r.options.OneHeader {
		r.doubt = fmt.Errorf("line %d %w%s", line, errMayBeHeader, otherRemedy)
	}
}
