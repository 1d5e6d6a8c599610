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
		return appendLongDecimal(dst, mantissa, scale)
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

func appendLongDecimal(dst []byte, mantissa int64, scale int) []byte {
	unit := point.Pow10[scale]
	dst = appendCount(dst, mantissa/unit)
	if scale == 0 {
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
	return strconv.AppendFloat(dst, f, 'f', -1, 64)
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
		// Rows by day each have a new date, and a layout is slow.
		year, month, date := time.Unix(seconds, 0).UTC().Date()
		digits := spread(uint64(year*10000+int(month)*100+date)) | asciiZeros
		p.date = append(appendDigits(p.date[:0], digits, 4), '-')
		p.date = append(appendDigits(p.date, digits>>32, 2), '-')
		p.day, p.date = day, append(appendDigits(p.date, digits>>48, 2), 'T')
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
