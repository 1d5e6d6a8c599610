package word

import (
	"math"
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Join gives a point the fields of a row.
func (l *Layout) Join(p *point.Sparse, row []uint64) {
	for i := range l.BitFields {
		p.Set(int(l.BitFields[i].Field), l.BitFields[i].Value(row))
	}
}

// Packer packs some points into the rows of one frame, a column at a time.
type Packer struct {
	Frame
	Rows []uint64
	// Misfit is set for the points that the frame cannot hold. Their rows are arbitrary. It may be empty if there are none.
	Misfit   []bool
	integers []int64
	values   []point.Value
}

// begin starts the rows of points with the given times.
func (p *Packer) begin(f Frame, times []int64) {
	p.Frame, p.Rows, p.Misfit = f, column.Resized(p.Rows, len(times)*f.Words), column.Resized(p.Misfit, len(times))
	if f.Words > 1 {
		clear(p.Rows)
	}
	p.packTimes(times)
}

// The loops over a column have functions of their own, which keeps their variables in registers.

//go:noinline
func (p *Packer) packTimes(times []int64) {
	unit := p.perUnit
	rows, misfit, base, mask, words := p.Rows, p.Misfit[:len(times)], p.Base, p.TimeMask, p.Words
	for i, time := range times {
		code := unit.Divide(uint64(time - base))
		rows[i*words], misfit[i] = code, code > mask
	}
}

// Shape packs the points of one shape of a sheet, which have the given times, into a frame that has all their fields.
func (p *Packer) Shape(f Frame, s *sheet.Sheet, shape *sheet.Shape, times []int64) {
	if f.holdsAll(s, shape) {
		p.copyShape(f, shape, times)
		return
	}
	p.begin(f, times)
	p.integers, p.values = column.Resized(p.integers, len(times)), column.Resized(p.values, len(times))
	columns := shape.Columns
	for i := range f.BitFields {
		bitField := &f.BitFields[i]
		if len(columns) == 0 || columns[0].Field != int(bitField.Field) {
			p.lack(bitField)
			continue
		}
		c := &columns[0]
		if columns = columns[1:]; c.Scale == sheet.Whole {
			bulk.UnpackColumn(p.values, &c.Column, 0)
		} else {
			bulk.UnpackColumn(p.integers, &c.Column, 0)
			for row, n := range p.integers {
				p.values[row] = point.FromReduced(n, c.Scale)
			}
			if int(bitField.Scale) < c.Scale || bitField.Scale == Whole {
				bulk.Reduce(p.values)
			}
		}
		p.set(bitField, p.values)
	}
}

// holdsAll reports whether the ranges of a shape's columns show that the frame holds all its points.
func (f Frame) holdsAll(s *sheet.Sheet, shape *sheet.Shape) bool {
	if f.Fields != shape.Fields || s.Unit%f.Unit != 0 || !f.Covers(s.Oldest, s.Newest) {
		return false
	}
	for i := range f.BitFields {
		bitField, c := &f.BitFields[i], &shape.Columns[i]
		switch {
		case bitField.Scale == Whole && c.Scale == sheet.Whole:
		case bitField.Scale == Whole || int(bitField.Scale) < c.Scale || c.Width > maxFieldWidth:
			return false
		default:
			least, greatest, factor := c.Least, c.Least+1<<c.Width-1, point.Pow10[int(bitField.Scale)-c.Scale]
			if factor > 1 && (least < math.MinInt32 || least > math.MaxInt32 || c.Width > 31) ||
				uint64(least*factor-bitField.Base-1) >= bitField.mask() || uint64(greatest*factor-bitField.Base-1) >= bitField.mask() {
				return false
			}
		}
	}
	return true
}

// copyShape is Shape if the frame holds all the points. Each number then only has to move to its bit field.
func (p *Packer) copyShape(f Frame, shape *sheet.Shape, times []int64) {
	p.Frame, p.Rows, p.Misfit = f, column.Resized(p.Rows, len(times)*f.Words), p.Misfit[:0]
	if f.Words > 1 {
		clear(p.Rows)
	}
	copyTimes(p.Rows, f.Words, times, f.Base, f.perUnit)
	for i := range f.BitFields {
		bitField, c, factor := &f.BitFields[i], &shape.Columns[i], int64(1)
		if bitField.Scale != Whole {
			factor = point.Pow10[int(bitField.Scale)-c.Scale]
		}
		c.AddExcesses(p.Rows[bitField.Word:], f.Words, len(times), uint64(factor)<<bitField.Shift, uint64(c.Least*factor-bitField.Base)<<bitField.Shift)
	}
}

//go:noinline
func copyTimes(rows []uint64, words int, times []int64, base int64, unit Divisor) {
	at := 0
	for _, time := range times {
		rows[at], at = unit.Divide(uint64(time-base)), at+words
	}
}

// set sets a bit field from values.
func (p *Packer) set(bitField *BitField, values []point.Value) {
	for i, value := range values {
		bits, fits := bitField.bitsOf(value)
		p.Rows[i*p.Words+int(bitField.Word)] |= bits
		p.Misfit[i] = p.Misfit[i] || !fits
	}
}

// lack marks the values of a bit field as missing.
func (p *Packer) lack(bitField *BitField) {
	for at := int(bitField.Word); bitField.Scale == Whole && at < len(p.Rows); at += p.Words {
		p.Rows[at] = uint64(point.Missing)
	}
}

// Series packs the rows of a series, and reports whether the frame can hold them all.
func (p *Packer) Series(f Frame, s *point.Series) bool {
	p.begin(f, s.Times)
	present := func(v point.Value) bool { return v != point.Missing }
	for field, values := range s.Values {
		if bitField := f.bitField(field); bitField != nil {
			p.set(bitField, values)
		} else if slices.ContainsFunc(values, present) {
			return false
		}
	}
	return f.Fields&^point.FirstFields(len(s.Values)) == 0 && !slices.Contains(p.Misfit, true)
}

// One packs a single point, and reports whether the frame can hold it.
func (p *Packer) One(f Frame, time int64, values *point.Sparse) bool {
	p.Frame, p.Rows = f, column.Resized(p.Rows, f.Words)
	row := p.Rows
	for w := 1; w < len(row); w++ {
		row[w] = 0
	}
	row[0] = f.perUnit.Divide(uint64(time - f.Base))
	fits := row[0] <= f.TimeMask && values.Fields&^f.Fields == 0
	for i := 0; fits && i < len(f.BitFields); i++ {
		var bits uint64
		bitField, value := &f.BitFields[i], point.Missing
		if values.Fields.Has(int(bitField.Field)) {
			value = values.Values[bitField.Field]
		}
		bits, fits = bitField.bitsOf(value)
		row[bitField.Word] |= bits
	}
	return fits
}

// Divisor divides by a number with one multiplication.
type Divisor struct {
	shift   int    // the power of two in the number
	inverse uint64 // of the rest, modulo 2^64
}

// DivisorOf returns the Divisor of a number above 0.
func DivisorOf(number uint64) Divisor {
	shift := bits.TrailingZeros64(number)
	odd := number >> shift
	inverse := odd
	for odd*inverse != 1 {
		inverse *= 2 - odd*inverse
	}
	return Divisor{shift, inverse}
}

// Divide returns the quotient of an exact multiple of the divisor. For any other number, the result times the divisor
// is 2^64 or more.
func (d Divisor) Divide(multiple uint64) uint64 {
	return bits.RotateLeft64(multiple*d.inverse, -d.shift)
}
