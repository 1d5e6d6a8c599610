package lineproto

import (
	"errors"
	"math"
	"math/bits"
	"strconv"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// safeDigits is how many digits always fit in a uint64, and exactDigits how many of an integer fit in a float64.
const safeDigits, exactDigits = 19, 15

var pow10 = func() (powers [safeDigits + 1]uint64) {
	powers[0] = 1
	for i := range safeDigits {
		powers[i+1] = 10 * powers[i]
	}
	return powers
}()

// parseNumber reads any spelling of a number.
func parseNumber(text []byte) (point.Value, Fault) {
	if len(text) == 0 {
		return 0, NotANumber
	}
	if value, ok := plainDecimal(text); ok {
		return value, 0
	}
	if suffix := text[len(text)-1]; suffix == 'i' || suffix == 'u' {
		return parseInteger(text[:len(text)-1], suffix == 'i')
	}
	f, err := strconv.ParseFloat(string(text), 64)
	if math.IsInf(f, 0) || math.IsNaN(f) {
		return 0, NotFinite
	}
	if err != nil || text[0] == '+' {
		return 0, NotANumber
	}
	for _, c := range text {
		// Go also reads hexadecimal numbers and underscores.
		if c > '9' && c != 'e' && c != 'E' {
			return 0, NotANumber
		}
	}
	return point.FromFloat(f), 0
}

// plainDecimal reads up to 19 digits with an optional sign and point, faster than strconv does.
func plainDecimal(text []byte) (_ point.Value, ok bool) {
	negative := text[0] == '-'
	if negative {
		text = text[1:]
	}
	var mantissa uint64
	digits := 0
	for ; digits < len(text) && isDigit(text[digits]); digits++ {
		mantissa = 10*mantissa + uint64(text[digits]-'0')
	}
	scale := 0
	if digits < len(text) {
		if text[digits] != '.' {
			return 0, false
		}
		for _, c := range text[digits+1:] {
			if !isDigit(c) {
				return 0, false
			}
			mantissa, scale = 10*mantissa+uint64(c-'0'), scale+1
		}
		digits = len(text) - 1
	}
	if digits == 0 || digits > safeDigits {
		return 0, false
	}
	return plainValue(mantissa, scale, negative), true
}

// plainValue returns the Value of the float that is nearest to mantissa/10^scale, or to its negative.
func plainValue(mantissa uint64, scale int, negative bool) point.Value {
	sign := int64(1)
	if negative {
		sign = -1
	}
	if mantissa < point.MantissaLimit && scale <= point.MaxScale && (mantissa != 0 || !negative) {
		return point.FromDecimal(sign*int64(mantissa), scale)
	}
	return point.FromFloat(float64(sign) * quotient(mantissa, pow10[scale]))
}

// quotient returns a/b, correctly rounded. It divides to at least 62 bits and sets the lowest if anything
// remains, so that the conversion to 53 bits rounds as the exact result would.
func quotient(a, b uint64) float64 {
	shiftA, shiftB := bits.LeadingZeros64(a|1), bits.LeadingZeros64(b)
	a, b = a<<shiftA, b<<shiftB
	q, remainder := bits.Div64(a>>2, a<<62, b)
	const exponentBias, fractionBits = 1023, 52
	return float64(int64(q|min(remainder, 1))) * math.Float64frombits(uint64(exponentBias+shiftB-shiftA-62)<<fractionBits)
}

func parseInteger(text []byte, signed bool) (point.Value, Fault) {
	negative := signed && len(text) > 0 && text[0] == '-'
	if negative {
		text = text[1:]
	}
	magnitude, err := strconv.ParseUint(string(text), 10, 64)
	const significandBits = 53
	switch {
	case errors.Is(err, strconv.ErrSyntax):
		return 0, NotANumber
	case err != nil || bits.Len64(magnitude)-bits.TrailingZeros64(magnitude) > significandBits:
		return 0, InexactInteger
	case negative && magnitude > 0:
		return point.FromFloat(-float64(magnitude)), 0
	}
	return point.FromFloat(float64(magnitude)), 0
}
