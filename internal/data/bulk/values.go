package bulk

import (
	"math"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// These loops turn values into integers and back. One that takes a stride works on every stride-th value, from the first.

// A Code stands for a decimal as its mantissa above ScaleBits of scale, or else is MissingCode.
const (
	ScaleBits   = 4
	MissingCode = 1<<ScaleBits - 1
)

// Codes sets the codes of values, at least one, unless one is neither a decimal nor missing.
func Codes(codes []int64, values []point.Value, stride int) (ok bool) {
	for i := range codes {
		mantissa, scale := values[i*stride].Parts()
		codes[i] = mantissa<<ScaleBits | int64(scale)
		if scale >= MissingCode {
			codes[i] = MissingCode
			if values[i*stride] != point.Missing {
				return false
			}
		}
	}
	return true
}

// FromCodes undoes Codes.
func FromCodes(values []point.Value, stride int, codes []int64) {
	at := 0
	for _, code := range codes {
		value := point.FromReduced(code>>ScaleBits, int(code&MissingCode))
		if code == MissingCode {
			value = point.Missing
		}
		values[at], at = value, at+stride
	}
}

// A scaler turns decimals into integers in units of one scale.
type scaler struct {
	// These are by a decimal's own scale. A mantissa fits if its magnitude is below the limit.
	factors, limits [16]int64
}

// scalers has the scaler of each scale. An integer that one gives is a mantissa too.
var scalers = func() (all [point.MaxScale + 1]scaler) {
	for scale := range all {
		for own := range scale + 1 {
			factor := point.Pow10[scale-own]
			all[scale].factors[own], all[scale].limits[own] = factor, (point.MantissaLimit-1)/factor+1
		}
	}
	return all
}()

// Field is where a value lies in a word: as the excess of its integer over Base, which is 0 if it is missing.
type Field struct {
	Scale      int
	Base       int64
	Mask       uint64
	Shift      uint
	WordStride int
}

// Insert adds values to words, and sets misfit for those that the field cannot hold.
func (f *Field) Insert(words []uint64, misfit []bool, values []point.Value, stride int) {
	s := &scalers[f.Scale]
	for i := range misfit {
		mantissa, own := values[i*stride].Parts()
		excess := uint64(mantissa*s.factors[own%16] - f.Base)
		if own < 16 && max(mantissa, -mantissa) < s.limits[own%16] && excess-1 < f.Mask {
			words[i*f.WordStride] |= excess << (f.Shift % 64)
		} else if values[i*stride] != point.Missing {
			misfit[i] = true
		}
	}
}

// Extract sets values, at least one, from words. Each decimal gets the field's scale, though it may end in zeros.
func (f *Field) Extract(values []point.Value, words []uint64) {
	zero := point.FromReduced(0, f.Scale)
	const mantissaMask = 2*point.MantissaLimit - 1
	shift, mask, base, stride := f.Shift%64, f.Mask, uint64(f.Base), f.WordStride
	for i := range values {
		excess := words[i*stride] >> shift & mask
		missing := point.Value(int64(excess-1) >> 63) // all ones, as point.Missing is, if the excess is 0
		values[i] = zero | point.Value(excess+base)&mantissaMask | missing
	}
}

// Figures describes a list of integers.
type Figures struct {
	Least, Greatest int64
	// Scale is the largest that their values had, and above point.MaxScale if one was no decimal.
	Scale uint64
}

// Integers sets the list, of at least one, to the values in units of 10^-scale. All but the Scale of the Figures is right only
// if that is at most the given one, and nothing overflows.
func Integers(list []int64, values []point.Value, scale int) (f Figures) {
	s := &scalers[scale]
	list = list[:len(values)]
	least, greatest, largest := int64(math.MaxInt64), int64(math.MinInt64), uint64(0)
	for i, value := range values {
		mantissa, own := value.Parts()
		n := mantissa * s.factors[own%16]
		list[i], least, greatest, largest = n, min(least, n), max(greatest, n), max(largest, own)
	}
	return Figures{least, greatest, largest}
}

// Reduce drops the zeros at the end of each decimal, which makes it canonical.
func Reduce(values []point.Value) {
	usual := usualValues()
	for i, value := range values {
		mantissa, scale := value.Parts()
		if uint64(mantissa) < usualMantissas && scale < usualScales {
			values[i] = usual[scale][mantissa]
		} else if scale < 16 {
			values[i] = point.FromDecimal(mantissa, int(scale))
		}
	}
}

// Most readings have a small mantissa and scale, and are reduced by a table. Working one out takes a branch on whether
// it ends in a zero, which is often mispredicted.
const usualScales, usualMantissas = 4, 1 << 14

var usualValues = sync.OnceValue(func() *[usualScales][usualMantissas]point.Value {
	values := new([usualScales][usualMantissas]point.Value)
	for scale := range values {
		for mantissa := range usualMantissas {
			values[scale][mantissa] = point.FromDecimal(int64(mantissa), scale)
		}
	}
	return values
})
