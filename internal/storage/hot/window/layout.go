package window

import (
	"math"
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

// layout says how a point is packed into an entry: a fixed number of words, which is one for a usual meter. The lowest
// bit of the first is set, and the time follows it. A layout suits most of the points that it was learnt from, and the
// others take the plain one, which suits all.
type layout struct {
	words  int
	time   place
	unit   int64 // of the time
	fields []place
}

// place is where a number lies in an entry. A time's has no scale, and a field's may have wholeValue.
type place struct {
	word int
	bulk.Field
}

// wholeValue is the scale of a field that takes a word, and is kept as it is.
const wholeValue = -1

func plainLayout(fields int) *layout {
	l := &layout{words: 1 + fields, time: place{Field: bulk.Field{Shift: 1, Mask: math.MaxInt64}}, unit: 1}
	for field := range fields {
		l.fields = append(l.fields, place{1 + field, bulk.Field{Scale: wholeValue}})
	}
	return l
}

// pack sets the entries of some points, and sets misfit for those that do not suit the layout. It works a column at a time.
func (l *layout) pack(entries []uint64, misfit []bool, times []int64, values []point.Value) {
	entries, misfit = entries[:l.words*len(times)], misfit[:len(times)]
	if l.words > 1 {
		clear(entries)
	}
	l.packTimes(entries, misfit, times)
	for field := range l.fields {
		p := &l.fields[field]
		if p.Scale != wholeValue {
			p.Insert(entries[p.word:], misfit, values[field:], len(l.fields))
			continue
		}
		for i := range times {
			entries[i*l.words+p.word] = uint64(values[i*len(l.fields)+field])
		}
	}
}

// The loops over a column have functions of their own, which keeps their variables in registers.

//go:noinline
func (l *layout) packTimes(entries []uint64, misfit []bool, times []int64) {
	// This divides a multiple of the unit exactly, and turns any other number into one that is too large.
	shift, inverse := exactDivisor(uint64(l.unit))
	base, mask, words := l.time.Base, l.time.Mask, l.words
	misfit = misfit[:len(times)]
	for i, time := range times {
		code := bits.RotateLeft64(uint64(time-base)*inverse, -shift)
		entries[i*words], misfit[i] = code<<1|1, code > mask
	}
}

// exactDivisor returns the power of two in a divisor, and the inverse of the rest modulo 2^64.
func exactDivisor(divisor uint64) (shift int, inverse uint64) {
	shift = bits.TrailingZeros64(divisor)
	odd := divisor >> shift
	for inverse = odd; odd*inverse != 1; {
		inverse *= 2 - odd*inverse
	}
	return shift, inverse
}

func (l *layout) timeOf(firstWord uint64) int64 {
	return l.time.Base + int64(firstWord>>1&l.time.Mask)*l.unit
}

// value returns a field's loose value, given its word.
func (p *place) value(word uint64) point.Value {
	if p.Scale == wholeValue {
		return point.Value(word)
	}
	if code := word >> (p.Shift & 63) & p.Mask; code != 0 {
		return point.FromReduced(int64(code)+p.Base, p.Scale)
	}
	return point.Missing
}

// unpack sets the times and values of the rows [from, to) to those of the entries.
func (l *layout) unpack(rows *run.Rows, from, to int, entries []uint64, skip point.FieldSet) {
	unpackTimes(rows.Times[from:to], entries, l.words, l.time.Base, l.time.Mask, l.unit)
	for field := range l.fields {
		switch p, values := &l.fields[field], rows.Values[field][from:to]; {
		case skip.Has(field) || from == to:
		case p.Scale == wholeValue:
			for i := range values {
				values[i] = point.Value(entries[i*l.words+p.word])
			}
		default:
			p.Extract(values, entries[p.word:])
		}
	}
}

//go:noinline
func unpackTimes(times []int64, entries []uint64, words int, base int64, mask uint64, unit int64) {
	at := 0
	for i := range times {
		times[i], at = base+int64(entries[at]>>1&mask)*unit, at+words
	}
}
