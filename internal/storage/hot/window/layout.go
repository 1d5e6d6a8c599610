package window

import (
	"math"
	"math/bits"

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

// place is where a number lies in an entry. It is kept as its excess over base. A field's is 0 if it is missing.
type place struct {
	word  int
	shift uint
	mask  uint64
	base  int64
	scale int // of a field, or wholeValue
	// forms says how to code a value, by the bits of its own scale and its sign.
	forms *[1 << formBits]form
}

const formBits, formShift = 5, 46

// form is a range of consecutive Values, and the bits of an entry that the first takes and each further one adds.
type form struct{ first, count, bits, step uint64 }

// setForms follows the choice of all else in a place.
func (p *place) setForms() {
	p.forms = new([1 << formBits]form)
	p.forms[len(p.forms)-1] = form{first: uint64(point.Missing), count: 1}
	least, most := max(p.base+1, 1-point.MantissaLimit), min(p.base+int64(p.mask), point.MantissaLimit-1)
	for own := range p.scale + 1 {
		factor := point.Pow10[p.scale-own]
		low, high := point.AlignDown(least+factor-1, factor)/factor, point.AlignDown(most, factor)/factor
		for _, ends := range [][2]int64{{low, min(high, -1)}, {max(low, 0), high}} {
			if first := uint64(point.FromReduced(ends[0], own)); ends[0] <= ends[1] {
				p.forms[first>>formShift%(1<<formBits)] = form{
					first, uint64(ends[1] - ends[0] + 1), uint64(ends[0]*factor-p.base) << p.shift, uint64(factor) << p.shift,
				}
			}
		}
	}
}

// wholeValue is the scale of a field that takes a word, and is kept as it is.
const wholeValue = -1

func plainLayout(fields int) *layout {
	l := &layout{words: 1 + fields, time: place{shift: 1, mask: math.MaxInt64}, unit: 1}
	for field := range fields {
		l.fields = append(l.fields, place{word: 1 + field, scale: wholeValue})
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
		if p.scale != wholeValue {
			packField(entries[p.word:], l.words, misfit, values[field:], len(l.fields), p.forms)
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
	base, mask, words := l.time.base, l.time.mask, l.words
	misfit = misfit[:len(times)]
	for i, time := range times {
		code := bits.RotateLeft64(uint64(time-base)*inverse, -shift)
		entries[i*words], misfit[i] = code<<1|1, code > mask
	}
}

//go:noinline
func packField(entries []uint64, words int, misfit []bool, values []point.Value, fields int, forms *[1 << formBits]form) {
	for from, to := uint(0), uint(0); from < uint(len(values)) && to < uint(len(entries)); from, to = from+uint(fields), to+uint(words) {
		value := uint64(values[from])
		f := &forms[value>>formShift%(1<<formBits)]
		if value -= f.first; value < f.count {
			entries[to] |= f.bits + value*f.step
		} else {
			misfit[to/uint(words)] = true
		}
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
	return l.time.base + int64(firstWord>>1&l.time.mask)*l.unit
}

// value returns a field's loose value, given its word.
func (p *place) value(word uint64) point.Value {
	if p.scale == wholeValue {
		return point.Value(word)
	}
	if code := word >> (p.shift & 63) & p.mask; code != 0 {
		return point.FromReduced(int64(code)+p.base, p.scale)
	}
	return point.Missing
}

// unpack sets the times and values of the rows [from, to) to those of the entries.
func (l *layout) unpack(rows *run.Rows, from, to int, entries []uint64, skip point.FieldSet) {
	unpackTimes(rows.Times[from:to], entries, l.words, l.time.base, l.time.mask, l.unit)
	for field := range l.fields {
		switch p, values := &l.fields[field], rows.Values[field][from:to]; {
		case skip.Has(field) || from == to:
		case p.scale == wholeValue:
			for i := range values {
				values[i] = point.Value(entries[i*l.words+p.word])
			}
		default:
			unpackField(values, entries[p.word:], l.words, p)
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

//go:noinline
func unpackField(values []point.Value, entries []uint64, words int, p *place) {
	const mantissaMask = 2*point.MantissaLimit - 1
	shift, mask, base, zero, at := p.shift&63, p.mask, uint64(p.base), point.FromReduced(0, p.scale), 0
	for i := range values {
		code := entries[at] >> shift & mask
		missing := point.Value(int64(code-1) >> 63) // all ones, as point.Missing is, if the code is 0
		values[i], at = zero|point.Value(code+base)&mantissaMask|missing, at+words
	}
}
