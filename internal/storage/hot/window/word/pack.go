package word

import (
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Join gives a point the fields of a row.
func (l *Layout) Join(p *point.Sparse, row []uint64) {
	for i := range l.Lanes {
		p.Set(int(l.Lanes[i].Field), l.Lanes[i].Value(row))
	}
}

// Packer packs some points into the rows of one frame, a column at a time. Every lane must be set.
type Packer struct {
	Frame
	Rows []uint64
	// Misfit is set for the points that the frame cannot hold. Their rows are arbitrary.
	Misfit []bool
	values []point.Value
}

// Begin starts the rows of points with the given times.
func (p *Packer) Begin(f Frame, times []int64) {
	p.Frame, p.Rows, p.Misfit = f, column.Resized(p.Rows, len(times)*f.Words), column.Resized(p.Misfit, len(times))
	if f.Words > 1 {
		clear(p.Rows)
	}
	p.packTimes(times)
}

// The loops over a column have functions of their own, which keeps their variables in registers.

//go:noinline
func (p *Packer) packTimes(times []int64) {
	unit := DivisorOf(uint64(p.Unit))
	rows, misfit, base, mask, words := p.Rows, p.Misfit[:len(times)], p.Base, p.TimeMask, p.Words
	for i, time := range times {
		code := unit.Divide(uint64(time - base))
		rows[i*words], misfit[i] = code, code > mask
	}
}

// Integers sets a lane from integers in units of 10^-scale, which must be mantissas.
func (p *Packer) Integers(lane *Lane, integers []int64, scale int) {
	if int(lane.Scale) != scale {
		p.values = column.Resized(p.values, len(integers))
		for i, n := range integers {
			p.values[i] = point.FromDecimal(n, scale)
		}
		p.Values(lane, p.values)
		return
	}
	if insert(p.Rows[lane.Word:], p.Words, integers, lane.Base, lane.Shift) <= lane.mask() {
		return
	}
	for i, n := range integers {
		p.Misfit[i] = p.Misfit[i] || uint64(n-lane.Base-1) >= lane.mask()
	}
}

// insert returns the bits that any code, or the number before it, has.
//
//go:noinline
func insert(rows []uint64, words int, integers []int64, base int64, shift uint8) (used uint64) {
	at := 0
	for _, n := range integers {
		code := uint64(n - base)
		rows[at] |= code << (shift % 64)
		used, at = used|code|(code-1), at+words
	}
	return used
}

// Values sets a lane from values.
func (p *Packer) Values(lane *Lane, values []point.Value) {
	if lane.Scale != Whole {
		field := lane.inRowsOf(p.Words)
		field.Insert(p.Rows[lane.Word:], p.Misfit, values, 1)
		return
	}
	rows, words := p.Rows[lane.Word:], p.Words
	for i, value := range values {
		rows[i*words] = uint64(value)
	}
}

// Lack leaves a lane's field missing.
func (p *Packer) Lack(lane *Lane) {
	for at := int(lane.Word); lane.Scale == Whole && at < len(p.Rows); at += p.Words {
		p.Rows[at] = uint64(point.Missing)
	}
}

// One packs a single point, and reports whether the frame can hold it.
func (p *Packer) One(f Frame, time int64, values *point.Sparse) bool {
	p.Begin(f, []int64{time})
	for i := range f.Lanes {
		if lane := &f.Lanes[i]; values.Fields.Has(int(lane.Field)) {
			p.Values(lane, values.Values[lane.Field:][:1])
		} else {
			p.Lack(lane)
		}
	}
	return !p.Misfit[0] && values.Fields&^f.Fields == 0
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

// Divide returns the quotient of a multiple. For any other number, the result times the divisor is 2^64 or more.
func (d Divisor) Divide(multiple uint64) uint64 {
	return bits.RotateLeft64(multiple*d.inverse, -d.shift)
}
