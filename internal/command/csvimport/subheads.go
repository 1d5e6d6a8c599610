package csvimport

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// A header may have several rows: loggers add units, descriptions, serial numbers and how each
// value is sampled. But the first header may also belong to an export with no rows, and the next
// line may then be the header of another.

// A verdict says whether a line between the header and the first row belongs to the header.
type verdict int

const (
	belongs verdict = iota
	// empty means that the line says nothing of the imported columns.
	empty
	// unsure means that the line belongs to the header only if one after it does.
	unsure
	foreign
)

// skipSubheads passes over the header's further rows, and counts them as titles.
func (r *Reader) skipSubheads() {
	var rows [][]string
	taken, length, pending := 0, 0, false
	for at := 0; at < maxTitleLines; {
		row, n := r.text.peekRecord(at, nil, r.header.delimiter, r.standsAlone)
		v := r.judgeSubhead(r.text.peek(at).text, row)
		// Once the header has come again, any further units belong to another export.
		if v == foreign || taken > 0 && r.repeatsHeader(row.cells) {
			break
		}
		rows, at = append(rows, row.cells), at+n
		if pending = v == unsure || v == empty && pending; !pending {
			taken, length = len(rows), at
		}
	}
	for _, cells := range rows[:taken] {
		r.addTitle(cells, belowHeader)
	}
	r.text.skip(length)
}

func (r *Reader) judgeSubhead(text string, row record) verdict {
	h := &r.header
	if row.err != nil || r.hasTime(row.cells) || r.showsRowNames(row.cells) {
		return foreign
	}
	cells := slices.Concat(row.cells, make([]string, max(0, len(h.names)-len(row.cells))))
	overTime := cells[max(h.time, h.date)]
	trusted := !h.byName || r.options.OneHeader
	switch {
	case filled(cells) == 0 || r.repeatsHeader(row.cells):
		return empty
	case filled(cells) > len(h.names) && slices.ContainsFunc(cells, looksLikeNumber), looksLikeTime(overTime), isNumeric(overTime) && !r.givesUnits(cells):
		return foreign
	case h.holdsValue(cells) || len(row.cells) <= r.lastUsed && slices.ContainsFunc(cells, isNumeric):
		// These may be serial numbers, or the values of a row that has lost its time.
		return unsure
	case !trusted && (r.isOtherHeader(text, row.cells) || r.belies(cells)):
		return foreign
	case !slices.ContainsFunc(h.fields, func(c fieldColumn) bool { return !r.isBlank(cells[c.index]) }):
		if trusted || r.givesUnits(cells) {
			return empty
		}
		return unsure
	case trusted || r.givesUnits(cells) || r.isBlank(overTime) || slices.ContainsFunc(h.fields, func(c fieldColumn) bool { return isUnit(cells[c.index]) }):
		return belongs
	}
	return unsure
}

func isNumeric(cell string) bool { return cell != "" && isDigit(cell[0]) }

func (r *Reader) isBlank(cell string) bool {
	return r.kindOf(cell) == missing || !strings.ContainsFunc(cell, func(c rune) bool {
		return unicode.IsLetter(c) || unicode.IsDigit(c) || strings.ContainsRune("℃℉%°", c)
	})
}

// belies reports whether a line puts another column's name or unit under an imported
// column.
func (r *Reader) belies(cells []string) bool {
	h := &r.header
	return slices.ContainsFunc(h.fields, func(c fieldColumn) bool {
		cell := cells[c.index]
		isOwnName := sameName(cell, c.field) || sameName(cell, h.names[c.index])
		return !r.isBlank(cell) && !isOwnName && (isNamed(cell, h.names) || isNamed(cell, r.options.Fields) || isUnit(cell) && !h.suits(c, cell))
	})
}

// A place says where a line lay before the first row. The zero value is that of any other line.
type place int

const (
	aboveHeader place = iota + 1
	atHeader
	belowHeader
)

// titleKey is what a title has in common with its repeats. Of an annotation such as #datatype, that is the first cell and any units.
func titleKey(cells []string) string {
	if strings.HasPrefix(cells[0], "#") && len(cells) > 1 {
		key := []string{cells[0]}
		for i, cell := range cells {
			if isUnit(cell) || slices.ContainsFunc(strings.FieldsFunc(cell, func(c rune) bool { return !unicode.IsLetter(c) }), sureUnit.MatchString) {
				key = append(key, strconv.Itoa(i), cell)
			}
		}
		return strings.Join(key, "\x00")
	}
	return strings.Join(cells[:filled(cells)], "\x00")
}

// addTitle counts a line that comes before the first row, and lets it come again.
func (r *Reader) addTitle(cells []string, at place) {
	if filled(cells) > 0 {
		r.Titles, r.titles[titleKey(cells)] = r.Titles+1, at
		r.titledUnit = cmp.Or(r.titledUnit, unitInTitle(cells))
		if at == belowHeader || strings.HasPrefix(cells[0], "#") {
			r.subheads = append(r.subheads, cells)
		}
	}
}

// stackedNames gives each empty cell of a line the name above it, or else one below. A header of several rows may
// name the time in one row and the values in another.
func (r *Reader) stackedNames(at int, names []string, delimiter byte) []string {
	const maxRows = 8
	stacked := slices.Clone(names)
	for i := max(0, at-1); i < at+maxRows && slices.Contains(stacked, ""); i++ {
		row, _ := r.text.peekRecord(i, nil, delimiter, r.holdsTime)
		if own := matchHeader(row.cells, delimiter, r.options); own.byName && own.hasTimeAndValue() {
			return names
		}
		if row.err != nil || r.holdsTime(row.cells) || i < at && len(row.cells) != len(names) {
			continue
		}
		for column, cell := range row.cells[:min(len(row.cells), len(names))] {
			stacked[column] = cmp.Or(stacked[column], cell)
		}
	}
	return stacked
}
