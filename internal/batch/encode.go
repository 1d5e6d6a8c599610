package batch

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/point"
)

// Encoder turns points into segments. What it returns depends on no other bytes, so the output of
// several Encoders can be joined end to end. The zero Encoder is ready for use.
type Encoder struct {
	data   []byte
	header int // where the open segment starts
	rows   int // how many rows it has; 0 if none is open

	// The last row, which the next is told as a difference from.
	partition uint32
	time      int64
	meterLen  int
	meter     [point.MaxMeterLen]byte
}

// Reset empties e and keeps its memory.
func (e *Encoder) Reset() { e.data, e.rows = e.data[:0], 0 }

// Bytes returns the points added so far. The slice is valid until the next Add or Reset.
func (e *Encoder) Bytes() []byte { return e.data }

// Join appends whole segments.
func (e *Encoder) Join(segments []byte) { e.data, e.rows = append(e.data, segments...), 0 }

// Add appends one point, which must be valid: Decode refuses the whole batch otherwise. All points must
// have the same number of values.
func (e *Encoder) Add(partition uint32, meter []byte, time int64, values []point.Value) {
	if e.rows == 0 || e.rows == maxSegmentPoints {
		e.header, e.rows, e.partition, e.time, e.meterLen = len(e.data), 0, 0, 0, 0
		e.data = append(e.data, version, byte(len(values)), 0, 0)
	}
	start := len(e.data)
	if cap(e.data)-start < rowWindow {
		e.data = slices.Grow(e.data, start+rowWindow)
	}
	row := (*[rowWindow]byte)(e.data[start : start+rowWindow])

	shared := min(sharedPrefix(e.meter[:e.meterLen], meter), sharedMask)
	newLength := bit(len(meter) != e.meterLen)
	row[2] = byte(len(meter))
	n := 2 + newLength

	partitionLen := byteLen(uint64(partition|1)) * bit(partition != e.partition)
	binary.LittleEndian.PutUint32(row[n:], partition)
	n += partitionLen

	step, millis := time-e.time, 0
	if whole := step / millisecond; whole*millisecond == step {
		step, millis = whole, 1
	}
	zigzag := uint64(step<<1 ^ step>>63)
	timeLen := byteLen(zigzag)
	binary.LittleEndian.PutUint64(row[n:], zigzag)
	n += timeLen

	tag := shared | newLength<<newLengthShift | partitionLen<<partitionShift | timeLen<<timeShift | millis<<millisShift
	binary.LittleEndian.PutUint16(row[:], uint16(tag))
	n += copy(row[n:], meter[shared:])
	n = putValues(row, n, values)

	e.partition, e.time, e.meterLen = partition, time, copy(e.meter[:], meter)
	e.data = e.data[:start+n]
	e.rows++
	binary.LittleEndian.PutUint16(e.data[e.header+2:], uint16(e.rows))
}

// putValues writes values at row[n:], and returns where they end.
func putValues(row *[rowWindow]byte, n int, values []point.Value) int {
	for _, v := range values {
		mantissa, scale, decimal := v.Decimal()
		switch {
		case decimal && uint64(mantissa) < shortLimit && scale < 4:
			binary.LittleEndian.PutUint16(row[n:], uint16(mantissa<<3)|uint16(scale<<1))
			n += 2
		case decimal && uint64(mantissa+mediumLimit) < 2*mediumLimit && scale < 8:
			binary.LittleEndian.PutUint32(row[n:], uint32(mantissa<<5)|uint32(scale<<2)|mediumTag)
			n += 4
		case v == point.Missing:
			row[n] = missingTag
			n++
		default:
			row[n] = wideTag
			binary.LittleEndian.PutUint64(row[n+1:], uint64(v))
			n += 9
		}
	}
	return n
}

func byteLen(x uint64) int { return (bits.Len64(x) + 7) >> 3 }

// sharedPrefix returns how many leading bytes a and b have in common.
func sharedPrefix(a, b []byte) int {
	limit := min(len(a), len(b))
	if limit < 8 {
		n := 0
		for n < limit && a[n] == b[n] {
			n++
		}
		return n
	}
	for n := 0; ; n = min(n+8, limit-8) {
		difference := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:])
		if difference != 0 || n == limit-8 {
			return n + bits.TrailingZeros64(difference)>>3
		}
	}
}

// Encode appends the encoding of all of p to dst.
func (p *Points) Encode(dst []byte) []byte {
	e := Encoder{data: dst}
	for i, time := range p.Times {
		e.Add(p.Partitions[i], p.Meter(i), time, p.ValuesOf(i))
	}
	return e.data
}
