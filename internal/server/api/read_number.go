package api

import (
	"encoding/binary"
	"math"
	"math/bits"
	"strconv"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Most of a large answer's cost is printing numbers, so short ones are printed without a loop.

const (
	eightDigits = 100_000_000
	asciiZeros  = 0x3030303030303030
)

// spread returns the eight decimal digits of n, one a byte, with the first in the lowest byte.
func spread(n uint64) uint64 {
	halves := n/10000 | n%10000<<32
	hundreds := halves * 10486 >> 20 & 0x7f0000007f
	pairs := (halves-100*hundreds)<<16 | hundreds
	tens := pairs * 103 >> 10 & 0x000f000f000f000f
	return (pairs-10*tens)<<8 | tens
}

// appendDigits appends the first n bytes of a word.
func appendDigits(dst []byte, word uint64, n int) []byte {
	return binary.LittleEndian.AppendUint64(dst, word)[:len(dst)+n]
}

func appendCount(dst []byte, n int64) []byte {
	if n < 0 {
		return strconv.AppendInt(dst, n, 10)
	}
	if n >= eightDigits {
		return appendDigits(appendCount(dst, n/eightDigits), spread(uint64(n%eightDigits))|asciiZeros, 8)
	}
	digits := spread(uint64(n))
	zeros := bits.TrailingZeros64(digits|1<<56) / 8
	return appendDigits(dst, (digits|asciiZeros)>>(8*zeros), 8-zeros)
}

// appendValue appends the shortest text that reads back as the same float64. Only a sum can be infinite, and
// it is spelt as overflow.
func appendValue(dst []byte, v point.Value, overflow string) []byte {
	mantissa, scale, ok := v.Decimal()
	if !ok {
		return appendFloat(dst, v.Float(), overflow)
	}
	if mantissa < 0 {
		dst, mantissa = append(dst, '-'), -mantissa
	}
	if mantissa >= eightDigits || scale >= 8 {
		return appendLongDecimal(dst, mantissa, point.Pow10[scale])
	}
	digits := spread(uint64(mantissa))
	zeros := min(bits.TrailingZeros64(digits)/8, 7-scale)
	digits |= asciiZeros
	dst = appendDigits(dst, digits>>(8*zeros&63), 8-zeros-scale)
	if scale == 0 {
		return dst
	}
	return appendDigits(dst, digits>>(8*(7-scale)&63)&^0xff|'.', scale+1)
}

// appendLongDecimal appends the mantissa divided by a power of ten.
func appendLongDecimal(dst []byte, mantissa, unit int64) []byte {
	dst = appendCount(dst, mantissa/unit)
	if unit == 1 {
		return dst
	}
	// Adding the unit keeps the fraction's leading zeros, behind a 1 that the point replaces.
	at := len(dst)
	dst = appendCount(dst, unit+mantissa%unit)
	dst[at] = '.'
	return dst
}

func appendFloat(dst []byte, f float64, overflow string) []byte {
	switch size := math.Abs(f); {
	case math.IsInf(f, 0):
		return append(dst, overflow...)
	case f == 0:
		// Some readers take -0 for an integer, and lose the sign.
		return strconv.AppendFloat(dst, f, 'f', 1, 64)
	case size < 1e-6 || size >= 1e15:
		return strconv.AppendFloat(dst, f, 'e', -1, 64)
	}
	digits, places, ok := shortestDecimal(math.Abs(f))
	if !ok {
		return strconv.AppendFloat(dst, f, 'f', -1, 64)
	}
	if f < 0 {
		dst = append(dst, '-')
	}
	return appendLongDecimal(dst, digits, powersOfTen[places])
}

// appendMean is appendValue for a number that is seldom a short decimal.
func appendMean(dst []byte, mean float64) []byte {
	if size := math.Abs(mean); leastQuick <= size && size < eightDigits {
		return appendFloat(dst, mean, "")
	}
	return appendValue(dst, point.FromFloat(mean), "")
}

// leastQuick is the least number whose 17 significant digits end within 18 places.
const leastQuick = 1.0 / 64

var powersOfTen = [...]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18}

// shortestDecimal returns the digits that strconv would print, and how many follow the point. It takes only numbers of a usual
// size, for which 128 bits are exact, and is then several times as quick.
func shortestDecimal(f float64) (digits int64, places int, ok bool) {
	const fractionBits, bias = 52, 1023
	mantissa, exponent := math.Float64bits(f)&(1<<fractionBits-1)|1<<fractionBits, int(math.Float64bits(f)>>fractionBits)-bias
	if f < leastQuick || f >= eightDigits {
		return 0, 0, false
	}
	// The product is the exponent in base ten, rounded down, so this gives 17 or 18 digits.
	places = 16 - exponent*1233>>12
	scaled := func(halves uint64, shift int) uint64 {
		high, low := bits.Mul64(halves, uint64(powersOfTen[places]))
		return high<<(64-shift) | low>>shift
	}
	// All that lies above low, up to high, reads back as f. Neither end is a whole number before it is cut. The lower half is
	// narrower for a power of two, but those are short decimals.
	shift := fractionBits + 1 - exponent
	low, high, twice := scaled(2*mantissa-1, shift), scaled(2*mantissa+1, shift), scaled(2*mantissa, shift-1)
	if places >= 8 && low/eightDigits < high/eightDigits {
		low, high, twice, places = low/eightDigits, high/eightDigits, twice/eightDigits, places-8
	}
	for places > 0 && low/10 < high/10 {
		low, high, twice, places = low/10, high/10, twice/10, places-1
	}
	// A number that lies half-way between two candidates has few bits after its point.
	tied := twice%2 == 1 && bits.TrailingZeros64(mantissa) >= fractionBits-exponent-places-1
	return int64((twice + 1) / 2), places, !tied
}

// timePrinter spells times as precision.appendBareTime does, but works out each date only once.
type timePrinter struct {
	precision precision
	day       int64
	date      []byte // of that day, up to and including the T
}

func (p *timePrinter) append(dst []byte, nanos int64) []byte {
	const daySeconds = 24 * 60 * 60
	switch {
	case nanos < 0:
		return p.precision.appendBareTime(dst, nanos)
	case p.precision == precision(time.Nanosecond):
		return appendCount(dst, nanos)
	case p.precision != rfc3339:
		return appendCount(dst, nanos/int64(p.precision))
	}
	seconds := nanos / 1e9
	if day := seconds / daySeconds; day != p.day || p.date == nil {
		p.day, p.date = day, time.Unix(seconds, 0).UTC().AppendFormat(p.date[:0], "2006-01-02T")
	}
	// The clock is printed as the number HH0MM0SS, whose two zeros then become colons.
	const colons = (':'-'0')<<16 | (':'-'0')<<40
	clock := uint64(seconds % daySeconds)
	dst = appendDigits(append(dst, p.date...), spread(clock/3600*1_000_000+clock/60%60*1000+clock%60)+asciiZeros+colons, 8)
	if fraction := nanos % 1e9; fraction != 0 {
		at := len(dst)
		dst = appendCount(dst, 1e9+fraction)
		dst[at] = '.'
		for dst[len(dst)-1] == '0' {
			dst = dst[:len(dst)-1]
		}
	}
	return append(dst, 'Z')
}
