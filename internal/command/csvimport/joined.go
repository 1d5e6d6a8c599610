package csvimport

import (
	"errors"
	"slices"
	"strings"
)

// Files that are joined end to end have a header each. This file tells those from rows.

var errOtherHeader = errors.New("this is another header, whose columns differ from those above; import the rest as a file of its own")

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

// isOtherHeader reports whether a line that is no row names columns. The rows after it cannot be trusted to follow
// the first header.
func (r *Reader) isOtherHeader(text string, cells []string) bool {
	names := r.header.names
	// A file that has no line end at its end runs into the next one's header.
	if extra := len(cells) - len(names); extra > 0 && strings.HasSuffix(cells[extra], names[0]) && slices.Equal(cells[extra+1:], names[1:]) && !r.header.absent {
		return false
	}
	if len(cells) > r.lastUsed && !r.holdsTime(cells) && !slices.ContainsFunc(cells, clockAlone.MatchString) {
		// Columns may be named by numbers.
		numbersColumn := func(cell string) bool {
			return !r.header.absent && looksLikeNumber(cell) && slices.Contains(names, cell)
		}
		if r.namesTime(cells) && slices.ContainsFunc(cells, numbersColumn) {
			return true
		}
		// One name is enough, except in what follows a header, such as a row of units, or in a row that has lost its time.
		over := cells[max(r.header.time, r.header.date)]
		namesValue := slices.ContainsFunc(r.header.fields, func(c fieldColumn) bool {
			names := r.namesFor(c.field, c.index)
			return r.countNames(cells[c.index:c.index+1]) > 0 || slices.ContainsFunc(cells, func(cell string) bool { return isNamed(cell, names) })
		})
		if r.amidRows && (over != "" || namesValue) && (r.namesTime([]string{over}) || r.countNames(cells) > 0 && !slices.ContainsFunc(cells, looksLikeNumber)) {
			return true
		}
	}
	return slices.ContainsFunc([]byte(delimiters), func(delimiter byte) bool {
		row, _ := split(text, delimiter, nil)
		return r.countNames(row.cells) >= 2
	})
}
