// Package point holds the vocabulary that every layer shares: values, a meter's series, the outcome of a
// write and the choice of meters in a read. All timestamps are nanoseconds since the Unix epoch, and all
// ranges are half-open.
package point

import (
	"math"
	"math/bits"
)

// Limits on a point.
const (
	MaxMeterLen = 128
	MaxFields   = 64
)

// Value is one field's value, or Missing. Meters report short decimals, so those are kept as a mantissa and
// a scale in the bit patterns that a float64 uses for NaN, and every other value as its own bits. Each
// float64 has exactly one Value: two Values are == when their floats are the same bit for bit.
type Value uint64

// Bounds of the decimal form. A mantissa has at most 14 digits, so distinct decimals are distinct floats.
const (
	MaxScale      = 9
	MantissaLimit = 1 << 46
)

const (
	// Missing stands for a field that a point does not have.
	Missing Value = 1<<64 - 1
	// Zero and NegativeZero are the only two Values that are the same number.
	Zero, NegativeZero Value = decimalTag, 1 << 63

	decimalTag   = 0x7ff8 << 48
	mantissaBits = 47
	mantissaMask = 1<<mantissaBits - 1
)

// Pow10 holds 10^scale for each scale of the decimal form.
var Pow10 = [MaxScale + 1]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9}

// FromDecimal returns the Value of mantissa/10^scale. The mantissa's magnitude must be below MantissaLimit,
// and the scale at most MaxScale.
func FromDecimal(mantissa int64, scale int) Value {
	for scale > 0 && mantissa%10 == 0 {
		mantissa /= 10
		scale--
	}
	return FromReduced(mantissa, scale)
}

// FromReduced is FromDecimal for a caller that knows that the scale is 0 or the mantissa does not end in 0.
func FromReduced(mantissa int64, scale int) Value {
	return Value(decimalTag | uint64(scale)<<mantissaBits | uint64(mantissa)&mantissaMask)
}

// FromFloat returns the Value of f, which must not be NaN.
func FromFloat(f float64) Value {
	// The largest scale that fits holds every decimal of a smaller one, so one trial decides.
	scale := MaxScale
	for scale >= 0 && math.Abs(f)*float64(Pow10[scale]) >= MantissaLimit-0.5 {
		scale--
	}
	if scale >= 0 {
		mantissa := int64(math.RoundToEven(f * float64(Pow10[scale])))
		if math.Float64bits(float64(mantissa)/float64(Pow10[scale])) == math.Float64bits(f) {
			return FromDecimal(mantissa, scale)
		}
	}
	return Value(math.Float64bits(f))
}

// Decimal returns v as mantissa/10^scale with the smallest scale, if v has the decimal form.
func (v Value) Decimal() (mantissa int64, scale int, ok bool) {
	mantissa, bits := v.Parts()
	return mantissa, int(bits & 15), bits < 16
}

// Parts is Decimal for a loop that tests the scale anyway. It is far above MaxScale if v lacks the decimal form.
func (v Value) Parts() (mantissa int64, scale uint64) {
	return int64(v<<(64-mantissaBits)) >> (64 - mantissaBits), uint64(v>>mantissaBits) - decimalTag>>mantissaBits
}

// Integer returns v in units of 10^-scale, if it is a whole number of them and has at most 62 bits.
func (v Value) Integer(scale int) (int64, bool) {
	mantissa, places, ok := v.Decimal()
	if !ok || places > scale || bits.Len64(uint64(max(mantissa, -mantissa)))+bits.Len64(uint64(Pow10[scale-places])) > 62 {
		return 0, false
	}
	return mantissa * Pow10[scale-places], true
}

// Float returns v as a float64; Missing gives NaN.
func (v Value) Float() float64 {
	if mantissa, scale, ok := v.Decimal(); ok {
		return float64(mantissa) / float64(Pow10[scale])
	}
	return math.Float64frombits(uint64(v))
}

// IsZero reports whether v is 0 or -0.
func (v Value) IsZero() bool { return v == Zero || v == NegativeZero }

// Canonical reports whether v is finite, and the one Value that stands for its float.
func (v Value) Canonical() bool {
	if mantissa, scale, ok := v.Decimal(); ok {
		return scale <= MaxScale && mantissa > -MantissaLimit && FromDecimal(mantissa, scale) == v
	}
	f := math.Float64frombits(uint64(v))
	return math.Abs(f) <= math.MaxFloat64 && FromFloat(f) == v
}
