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

// factors has, for each scale, what turns a mantissa of each smaller one into its units.
var factors = func() (all [point.MaxScale + 1][16]int64) {
	for scale := range all {
		for own := range scale + 1 {
			all[scale][own] = point.Pow10[scale-own]
		}
	}
	return all
}()

// Figures describes a list of integers.
type Figures struct {
	Least, Greatest int64
	// Scale is the largest that their values had, and above point.MaxScale if one was no decimal.
	Scale uint64
}

// Integers sets the list, of at least one, to the values in units of 10^-scale. All but the Scale of the Figures is right only
// if that is at most the given one, and nothing overflows.
func Integers(list []int64, values []point.Value, scale int) (f Figures) {
	factors := &factors[scale]
	list = list[:len(values)]
	least, greatest, largest := int64(math.MaxInt64), int64(math.MinInt64), uint64(0)
	for i, value := range values {
		mantissa, own := value.Parts()
		n := mantissa * factors[own%16]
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
