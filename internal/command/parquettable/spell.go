package parquettable

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// A speller appends the text of a value that is not null.
type speller func(dst []byte, v parquet.Value) []byte

const (
	day = 24 * time.Hour
	// localLayout is for a time that has no zone, as pandas and DuckDB write by default.
	localLayout = "2006-01-02T15:04:05.999999999"
	// unixJulianDay is the number of 1 January 1970 in the days that a 96-bit timestamp counts.
	unixJulianDay = 2_440_588
)

// spellerOf returns the speller for a type, and whether that is text. A 96-bit time is spelt as a local one.
func spellerOf(t parquet.Type) (_ speller, isText bool) {
	if logical := t.LogicalType(); logical != nil {
		if spell := logicalSpeller(logical); spell != nil {
			return spell, false
		}
	}
	switch t.Kind() {
	case parquet.Int32, parquet.Int64:
		return func(dst []byte, v parquet.Value) []byte { return strconv.AppendInt(dst, integerOf(v), 10) }, false
	case parquet.Int96:
		return func(dst []byte, v parquet.Value) []byte {
			words := v.Int96()
			midnight := (int64(int32(words[2])) - unixJulianDay) * int64(day/time.Second)
			return time.Unix(midnight, int64(words[1])<<32|int64(words[0])).UTC().AppendFormat(dst, localLayout)
		}, false
	case parquet.Float:
		return func(dst []byte, v parquet.Value) []byte {
			return appendFloat(dst, float64(v.Float()), 1<<24, 32)
		}, false
	case parquet.Double:
		return func(dst []byte, v parquet.Value) []byte { return appendFloat(dst, v.Double(), 1<<53, 64) }, false
	case parquet.Boolean:
		return func(dst []byte, v parquet.Value) []byte { return strconv.AppendBool(dst, v.Boolean()) }, false
	default:
		return func(dst []byte, v parquet.Value) []byte { return append(dst, v.ByteArray()...) }, true
	}
}

// inUTC marks the times of a speller as UTC.
func inUTC(local speller) speller {
	return func(dst []byte, v parquet.Value) []byte { return append(local(dst, v), 'Z') }
}

// logicalSpeller returns nil for a type that is spelt as it is stored.
func logicalSpeller(logical *format.LogicalType) speller {
	switch t := logical.Value.(type) {
	case *format.TimestampType:
		if t.IsAdjustedToUTC {
			return timeSpeller(unitOf(t.Unit), time.RFC3339Nano)
		}
		return timeSpeller(unitOf(t.Unit), localLayout)
	case *format.TimeType:
		return clockSpeller(unitOf(t.Unit))
	case *format.DateType:
		return func(dst []byte, v parquet.Value) []byte {
			return time.Unix(integerOf(v)*int64(day/time.Second), 0).UTC().AppendFormat(dst, time.DateOnly)
		}
	case *format.DecimalType:
		return func(dst []byte, v parquet.Value) []byte { return appendDecimal(dst, v, t.Scale) }
	case *format.UUIDType:
		return func(dst []byte, v parquet.Value) []byte {
			id := v.ByteArray()
			return fmt.Appendf(dst, "%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
		}
	case *format.IntType:
		if t.IsSigned {
			return nil
		}
		return func(dst []byte, v parquet.Value) []byte {
			if v.Kind() == parquet.Int32 {
				return strconv.AppendUint(dst, uint64(v.Uint32()), 10)
			}
			return strconv.AppendUint(dst, v.Uint64(), 10)
		}
	}
	return nil
}

func integerOf(v parquet.Value) int64 {
	if v.Kind() == parquet.Int32 {
		return int64(v.Int32())
	}
	return v.Int64()
}

func unitOf(unit format.TimeUnit) time.Duration {
	switch unit.Value.(type) {
	case *format.MilliSeconds:
		return time.Millisecond
	case *format.MicroSeconds:
		return time.Microsecond
	}
	return time.Nanosecond
}

// clockSpeller spells a time of day, which may be the day's end.
func clockSpeller(unit time.Duration) speller {
	within := timeSpeller(unit, "15:04:05.999999999")
	return func(dst []byte, v parquet.Value) []byte {
		switch count := integerOf(v); {
		case count == int64(day/unit):
			return append(dst, "24:00:00"...)
		case count < 0 || count > int64(day/unit):
			return fmt.Appendf(dst, "%d times %v", count, unit)
		}
		return within(dst, v)
	}
}

// timeSpeller takes a layout with a time of day. Among whole seconds of one day, it changes only the digits of that.
func timeSpeller(unit time.Duration, layout string) speller {
	perSecond := int64(time.Second / unit)
	var last, lastMidnight int64
	var text, clock []byte // clock is a part of the text, or nil if that has a fraction
	return func(dst []byte, v parquet.Value) []byte {
		count := integerOf(v)
		if count == last && text != nil {
			return append(dst, text...)
		}
		seconds, fraction := count/perSecond, count%perSecond
		if ofDay := seconds - lastMidnight; clock != nil && fraction == 0 && seconds >= lastMidnight && ofDay < int64(day/time.Second) {
			for i, n := range [...]int64{ofDay / 3600, ofDay / 60 % 60, ofDay % 60} {
				clock[3*i], clock[3*i+1] = '0'+byte(n/10), '0'+byte(n%10)
			}
		} else if text, clock = time.Unix(seconds, fraction*int64(unit)).UTC().AppendFormat(text[:0], layout), nil; fraction == 0 && count >= 0 {
			clock, lastMidnight = text[bytes.IndexByte(text, ':')-2:], seconds-seconds%int64(day/time.Second)
		}
		last = count
		return append(dst, text...)
	}
}

// appendDecimal spells an integer, or the bytes of one in two's complement, as a count of 10^-scale. It writes no exponent and no
// zeros at the end of a fraction, since the number may be an id or a time.
func appendDecimal(dst []byte, v parquet.Value, scale int32) []byte {
	const mostPlaces = 100
	start := len(dst)
	if v.Kind() == parquet.Int32 || v.Kind() == parquet.Int64 {
		dst = strconv.AppendInt(dst, integerOf(v), 10)
	} else {
		stored := v.ByteArray()
		n := new(big.Int).SetBytes(stored)
		if n.BitLen() == 8*len(stored) && len(stored) > 0 {
			n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(stored))))
		}
		dst = n.Append(dst, 10)
	}
	if scale == 0 {
		return dst
	}
	if scale < 0 || scale > mostPlaces {
		return fmt.Appendf(dst, " with a scale of %d", scale)
	}
	if dst[start] == '-' {
		start++
	}
	for len(dst)-start <= int(scale) {
		dst = slices.Insert(dst, start, '0')
	}
	dst = slices.Insert(dst, len(dst)-int(scale), '.')
	return bytes.TrimSuffix(bytes.TrimRight(dst, "0"), []byte("."))
}

// appendHalf spells a float of 16 bits: a sign, 5 bits of exponent and 10 of fraction.
func appendHalf(dst []byte, v parquet.Value) []byte {
	bits := binary.LittleEndian.Uint16(v.ByteArray())
	exponent, fraction := int(bits>>10&31), float64(bits&1023)
	f := math.Ldexp(1024+fraction, exponent-25)
	switch {
	case exponent == 0:
		f = math.Ldexp(fraction, -24)
	case exponent == 31 && fraction == 0:
		f = math.Inf(1)
	case exponent == 31:
		f = math.NaN()
	}
	if bits>>15 == 1 {
		f = -f
	}
	return appendFloat(dst, f, 1<<11, 64)
}

// appendFloat spells a float with an exponent only beyond the whole numbers that it holds exactly. An id that was rounded then shows that.
func appendFloat(dst []byte, f, exactBelow float64, bits int) []byte {
	if math.Abs(f) < exactBelow {
		return strconv.AppendFloat(dst, f, 'f', -1, bits)
	}
	return strconv.AppendFloat(dst, f, 'e', -1, bits)
}
