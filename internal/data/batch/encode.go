package batch

import (
	"encoding/binary"
	"math/bits"
	"sync"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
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

// Bytes ends the open segment, and returns the points added so far. The slice is valid until e next changes.
func (e *Encoder) Bytes() []byte {
	if e.open.Len() > 0 {
		e.data = appendSegment(e.data, &e.open)
		e.open.Reset(0)
	}
	return e.data
}

// Add appends one point, which must be valid: Decode refuses the whole batch otherwise. All points must
// have the same number of values.
func (e *Encoder) Add(partition uint32, meter []byte, time int64, values []point.Value) {
	e.open.Fields = len(values)
	e.open.Add(partition, meter, time, values)
	if e.open.Len() == maxSegmentPoints {
		e.Bytes()
	}
}

// scratches holds the space in which segments are worked out.
var scratches = sync.Pool{New: func() any { return new(scratch) }}

func appendSegment(dst []byte, p *Points) []byte {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	numbers := s.numbers[:p.Len()]
	dst = append(dst, version, byte(p.Fields), byte(len(numbers)-1), 0)
	prefixLenAt := len(dst) - 1
	for i, partition := range p.Partitions[:len(numbers)] {
		numbers[i] = int64(partition)
	}
	dst = appendTimes(appendColumn(dst, numbers, false), p.Times, numbers)
	for field := range p.Fields {
		dst = appendValues(dst, p.Values[field:], p.Fields, numbers)
	}
	start := uint32(0)
	for i, end := range p.IDEnds[:len(numbers)] {
		numbers[i], start = int64(end-start), end
	}
	shortest, longest := bulk.Extremes(numbers)
	prefixLen, flagAt, text := p.sharedPrefix(int(shortest)), len(dst), p.IDs
	dst[prefixLenAt] = byte(prefixLen)
	if prefixLen > 0 {
		s.text = p.appendRests(s.text[:0], prefixLen, int(longest))
		text = s.text
	}
	dst, packed := appendText(append(appendColumn(dst, numbers, false), p.IDs[:prefixLen]...), text)
	dst[flagAt] |= byte(bit(packed)) * flagBit
	return append(dst, make([]byte, padLen)...)
}

// sharedPrefix returns how many bytes all the ids begin with, given the length of the shortest. It compares a word of each at a time.
func (p *Points) sharedPrefix(shortest int) int {
	ids, last := withSlack(&p.IDs), len(p.IDEnds)-1
	shared := min(shortest, point.SharedPrefix(p.Meter(0), p.Meter(last)))
	for depth := 0; depth < shared; depth += 8 {
		lead, differing := wordAt(ids, depth), uint64(0)
		for _, start := range p.IDEnds[:last] {
			differing |= wordAt(ids, int(start)+depth) ^ lead
		}
		if differing != 0 {
			return min(shared, depth+bits.TrailingZeros64(differing)/8)
		}
	}
	return shared
}

// wordAt returns eight bytes that the caller knows to be in bounds.
func wordAt(base unsafe.Pointer, offset int) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(base, offset))[:])
}

// appendRests appends what each id has after the prefix.
func (p *Points) appendRests(dst []byte, prefixLen, longest int) []byte {
	at, start := len(dst), prefixLen
	dst = extend(dst, len(p.IDs)-p.Len()*prefixLen)
	if longest-prefixLen > shortLen {
		for _, end := range p.IDEnds {
			at, start = at+copy(dst[at:], p.IDs[start:end]), int(end)+prefixLen
		}
		return dst
	}
	to, from := withSlack(&dst), withSlack(&p.IDs)
	for _, end := range p.IDEnds {
		moveShort(to, at, from, start)
		at, start = at+int(end)-start, int(end)+prefixLen
	}
	return dst
}

func appendTimes(dst []byte, times, numbers []int64) []byte {
	for i, time := range times[:len(numbers)] {
		n := time / millisecond
		if n*millisecond != time {
			return appendColumn(dst, times, false)
		}
		numbers[i] = n
	}
	return appendColumn(dst, numbers, true)
}

// appendValues appends the column of every stride-th value.
func appendValues(dst []byte, values []point.Value, stride int, numbers []int64) []byte {
	if bulk.Codes(numbers, values, stride) {
		return appendColumn(dst, numbers, true)
	}
	for i := range numbers {
		numbers[i] = int64(values[i*stride])
	}
	return appendColumn(dst, numbers, false)
}

// Encode appends the encoding of all of p to dst.
func (p *Points) Encode(dst []byte) []byte {
	e := Encoder{data: dst}
	for i, time := range p.Times {
		e.Add(p.Partitions[i], p.Meter(i), time, p.ValuesOf(i))
	}
	return e.Bytes()
}
