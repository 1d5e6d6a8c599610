package csvimport

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A bare row is the commonest kind of plain row: it has no quotes, no spaces around its cells, and a short decimal for every field. In a file
// with a simple header it is read in one pass, without a list of its cells. Any other row is left to split and readRow.

// A bareRole says what one cell of a bare row is.
type bareRole uint8

const (
	bareUnused bareRole = iota
	bareMeter
	bareTime
	bareValue // plus the place of its field among the header's
)

// bareLayout describes the bare rows of a file. It has no roles if the file can have none.
type bareLayout struct {
	roles  []bareRole
	fields point.FieldSet
}

// bareLayout returns the layout for all that the Reader has learnt so far.
func (p *plainReader) bareLayout() bareLayout {
	h, last := &p.header, len(p.cells)-1
	simple := h.time >= 0 && h.time != h.meter && max(h.date, h.field, h.unit, h.end) < 0 &&
		len(p.watches)+len(p.numbers.missing)+len(p.timeHints.halves)+len(p.timeHints.offsets) == 0
	if !simple || p.shape.rowNames > 0 || p.named != len(p.cells) || p.widths.lastNumber < last {
		return bareLayout{}
	}
	layout := bareLayout{roles: make([]bareRole, len(p.cells))}
	if layout.roles[h.time] = bareTime; h.meter >= 0 {
		layout.roles[h.meter] = bareMeter
	}
	for i, column := range h.fields {
		if layout.roles[column.index] != bareUnused {
			return bareLayout{}
		}
		layout.roles[column.index], layout.fields = bareValue+bareRole(i), layout.fields|p.ownFields[i]
	}
	return layout
}

// readBare reads the first line of a text into a row, and returns its length with its end. It returns 0 unless the line is a bare row.
func (p *plainReader) readBare(row *plainRow, text string) (length int) {
	roles, delimiter, mark := p.bare.roles, p.header.delimiter, p.numbers.mark
	values := slices.Grow(p.values, len(p.ownFields))[:len(p.values)+len(p.ownFields)]
	own := values[len(p.values):]
	for i, role := range roles {
		rest, end := text[length:], 0
		if role >= bareValue {
			own[role-bareValue], end = shortDecimal(rest, mark)
		} else if end = cellEnd(rest, delimiter); !p.takeBareText(row, role, rest[:end]) {
			return 0
		}
		if i == len(roles)-1 {
			delimiter = '\n'
		}
		if length += end + 1; end == 0 || rest[end] != delimiter {
			return 0
		}
	}
	row.meterFrom, row.meterTo, row.fields = int32(p.lastMeter), int32(len(p.meters)), p.bare.fields
	p.values, row.plain = values, row.meterTo-row.meterFrom <= point.MaxMeterLen
	return length
}

// takeBareText reads a cell that is no value, and reports whether a bare row may have it.
func (p *plainReader) takeBareText(row *plainRow, role bareRole, cell string) (ok bool) {
	switch {
	case cell == "" || unusual[cell[0]] || unusual[cell[len(cell)-1]] || cell == p.timeName:
		return false
	case role == bareTime:
		row.time, ok = p.clock.read(cell)
		return ok
	}
	return role == bareUnused || p.takeMeter(cell)
}
