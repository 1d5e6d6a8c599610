package batch

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Encoder turns points into segments. What it returns depends on no other bytes, so the output of
// several Encoders can be joined end to end. The zero Encoder is ready for use.
type Encoder struct {
	data []byte
	open Points // the rows of the next segment
}

// Reset empties e and keeps its memory.
func (e *Encoder) Reset() {
	e.data = e.data[:0]
	e.open.Reset(0)
}

// Size returns the length of the finished segments, and of the ids in the open one.
func (e *Encoder) Size() int { return len(e.data) + len(e.open.IDs) }

// Bytes ends the open segment, and returns the points added so far. The slice is valid until e next changes.
func (e *Encoder) Bytes() []byte {
	if e.open.Len() > 0 {
		e.data = appendSegment(e.data, &e.open)
		e.open.Reset(0)
	}
	return e.data
}

// Join appends the points of other. Those of its open segment go into e's, so a few points need no segment of their own.
func (e *Encoder) Join(other *Encoder) {
	if len(other.data) > 0 {
		e.data = append(e.Bytes(), other.data...)
	}
	rows := &other.open
	for i, time := range rows.Times {
		e.Add(rows.Partitions[i], rows.Meter(i), time, rows.ValuesOf(i))
	}
}

// Add appends one point, which must be valid: Decode refuses the whole batch otherwise. All points must
// have the same number of values.
func (e *Encoder) Add(partition uint32, meter []byte, time int64, values []point.Value) {
	e.open.Fields = len(values)
	if e.open.Add(partition, meter, time, values); e.open.Len() == maxSegmentPoints {
		e.Bytes()
	}
}

func appendSegment(dst []byte, p *Points) []byte {
	var buffer [maxSegmentPoints]int64
	numbers, prefix := buffer[:p.Len()], p.Meter(0)
	for i := 1; i < len(numbers) && len(prefix) > 0; i++ {
		prefix = prefix[:point.SharedPrefix(prefix, p.Meter(i))]
	}
	dst = append(dst, version, byte(p.Fields), byte(len(numbers)-1), byte(len(prefix)))

	for i, partition := range p.Partitions {
		numbers[i] = int64(partition)
	}
	dst = appendTimes(appendColumn(dst, numbers, false), p.Times, numbers)
	for field := range p.Fields {
		dst = appendValues(dst, p.Values[field:], p.Fields, numbers)
	}
	start := uint32(0)
	for i, end := range p.IDEnds {
		numbers[i], start = int64(end-start), end
	}
	flagAt := len(dst)
	dst = append(appendColumn(dst, numbers, false), prefix...)
	textAt := len(dst)
	if len(prefix) == 0 {
		dst = append(dst, p.IDs...)
	} else {
		for i := range numbers {
			dst = appendShort(dst, p.Meter(i)[len(prefix):])
		}
	}
	if text := dst[textAt:]; pack(text) {
		dst = dst[:textAt+packedLen(len(text))]
		dst[flagAt] |= flagBit
	}
	return append(dst, make([]byte, padLen)...)
}

func appendTimes(dst []byte, times, numbers []int64) []byte {
	for i, time := range times {
		if numbers[i] = time / millisecond; numbers[i]*millisecond != time {
			return appendColumn(dst, times, false)
		}
	}
	return appendColumn(dst, numbers, true)
}

// appendValues appends the column of every stride-th value.
func appendValues(dst []byte, values []point.Value, stride int, numbers []int64) []byte {
	for i := range numbers {
		mantissa, scale, decimal := values[i*stride].Decimal()
		switch {
		case decimal && scale < missingScale:
			numbers[i] = mantissa<<scaleBits | int64(scale)
		case values[i*stride] == point.Missing:
			numbers[i] = missingScale
		default:
			for i := range numbers {
				numbers[i] = int64(values[i*stride])
			}
			return appendColumn(dst, numbers, false)
		}
	}
	return appendColumn(dst, numbers, true)
}

// Encode appends the encoding of all of p to dst.
func (p *Points) Encode(dst []byte) []byte {
	e := Encoder{data: dst}
	for i, time := range p.Times {
		e.Add(p.Partitions[i], p.Meter(i), time, p.ValuesOf(i))
	}
	return e.Bytes()
}
