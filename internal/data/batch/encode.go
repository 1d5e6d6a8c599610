package batch

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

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

// Pick is Add for the points of rows at some places.
func (e *Encoder) Pick(rows *Points, places []uint16) {
	for len(places) > 0 {
		count := min(len(places), maxSegmentPoints-e.open.Len())
		if e.open.Pick(rows, places[:count]); e.open.Len() == maxSegmentPoints {
			e.Bytes()
		}
		places = places[count:]
	}
}

// columns holds the space in which a column is worked out.
var columns = sync.Pool{New: func() any { return new([maxSegmentPoints]int64) }}

func appendSegment(dst []byte, p *Points) []byte {
	buffer := columns.Get().(*[maxSegmentPoints]int64)
	defer columns.Put(buffer)
	numbers, prefix := buffer[:p.Len()], p.sharedPrefix()
	dst = append(dst, version, byte(p.Fields), byte(len(numbers)-1), byte(len(prefix)))

	for i, partition := range p.Partitions[:len(numbers)] {
		numbers[i] = int64(partition)
	}
	dst = appendTimes(appendColumn(dst, numbers), p.Times, numbers)
	for field := range p.Fields {
		dst = appendValues(dst, p.Values[field:], p.Fields, numbers)
	}
	start := uint32(0)
	for i, end := range p.IDEnds[:len(numbers)] {
		numbers[i], start = int64(end-start), end
	}
	flagAt := len(dst)
	dst = append(appendColumn(dst, numbers), prefix...)
	textAt := len(dst)
	dst = p.appendRests(dst, len(prefix))
	if text := dst[textAt:]; pack(text) {
		dst = dst[:textAt+packedLen(len(text))]
		dst[flagAt] |= flagBit
	}
	return append(dst, make([]byte, padLen)...)
}

// sharedPrefix returns what all the ids begin with. Most ids only have to be seen to begin with it too.
func (p *Points) sharedPrefix() []byte {
	const known = 16
	p.IDs = slices.Grow(p.IDs, shortLen)
	ids, prefix := p.IDs[:cap(p.IDs)], p.Meter(0)
	low, high := binary.LittleEndian.Uint64(ids), binary.LittleEndian.Uint64(ids[8:])
	var lowMask, highMask uint64
	for i := 1; i < len(p.IDEnds) && len(prefix) > 0; i++ {
		start, end := p.IDEnds[i-1], p.IDEnds[i]
		id := (*[known]byte)(ids[start:])
		differs := (binary.LittleEndian.Uint64(id[:])^low)&lowMask | (binary.LittleEndian.Uint64(id[8:])^high)&highMask
		if differs != 0 || int(end-start) < len(prefix) || len(prefix) > known || i == 1 {
			prefix = prefix[:point.SharedPrefix(prefix, ids[start:end])]
			lowMask, highMask = 1<<(8*len(prefix))-1, 1<<(8*max(len(prefix)-8, 0))-1
		}
	}
	return prefix
}

// appendRests appends what each id has after the prefix. The ids must have shortLen of spare capacity.
func (p *Points) appendRests(dst []byte, prefixLen int) []byte {
	if prefixLen == 0 {
		return append(dst, p.IDs...)
	}
	at, ids, start := len(dst), p.IDs[:cap(p.IDs)], 0
	dst = extend(dst, len(p.IDs)+shortLen)
	for _, end := range p.IDEnds {
		n := int(end) - start - prefixLen
		if n <= shortLen {
			moveShort(dst[at:], ids[start+prefixLen:])
		} else {
			copy(dst[at:], ids[start+prefixLen:end])
		}
		at, start = at+n, int(end)
	}
	return dst[:at]
}

func appendTimes(dst []byte, times, numbers []int64) []byte {
	lowest, highest := int64(math.MaxInt64), int64(math.MinInt64)
	for i, time := range times[:len(numbers)] {
		n := time / millisecond
		if n*millisecond != time {
			return appendColumn(dst, times)
		}
		numbers[i], lowest, highest = n, min(lowest, n), max(highest, n)
	}
	return appendBounded(dst, numbers, lowest, highest, true)
}

// appendValues appends the column of every stride-th value.
func appendValues(dst []byte, values []point.Value, stride int, numbers []int64) []byte {
	if lowest, highest, ok := decimals(values, stride, numbers); ok {
		return appendBounded(dst, numbers, lowest, highest, true)
	}
	for i := range numbers {
		numbers[i] = int64(values[i*stride])
	}
	return appendColumn(dst, numbers)
}

// decimals fills numbers from every stride-th value, unless one is neither a decimal nor missing.
func decimals(values []point.Value, stride int, numbers []int64) (lowest, highest int64, ok bool) {
	lowest, highest = math.MaxInt64, math.MinInt64
	for i := range numbers {
		mantissa, scale := values[i*stride].Parts()
		n := mantissa<<scaleBits | int64(scale)
		if scale >= missingScale {
			if values[i*stride] != point.Missing {
				return 0, 0, false
			}
			n = missingScale
		}
		numbers[i], lowest, highest = n, min(lowest, n), max(highest, n)
	}
	return lowest, highest, true
}

// Encode appends the encoding of all of p to dst.
func (p *Points) Encode(dst []byte) []byte {
	e := Encoder{data: dst}
	for i, time := range p.Times {
		e.Add(p.Partitions[i], p.Meter(i), time, p.ValuesOf(i))
	}
	return e.Bytes()
}
