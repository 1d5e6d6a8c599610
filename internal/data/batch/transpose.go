package batch

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// MaxTransposed is the most records that are turned into columns at a time. So many stay in the processor's first cache.
const MaxTransposed = 256

// Shape is what records have in common whose values can share columns.
type Shape struct {
	Fields uint64
	Coded  bool
}

// Transposed is some records as columns. Its Points have no values.
type Transposed struct {
	Points
	// Shapes lists each shape once. ShapeOf has, for each point, the place of its own.
	Shapes  []Shape
	ShapeOf [MaxTransposed]uint8

	data   []byte
	starts []uint32 // of the records in data
	// shortAt is where each record has its values, if those are all codes of shortWidth at one place. Otherwise it is 0.
	shortAt int
}

// Set replaces the contents of t with the records from one place up to another, at most MaxTransposed.
func (t *Transposed) Set(records *Records, from, to int) {
	t.Reset(0)
	t.Extend(to-from, 0)
	t.IDs = slices.Grow(t.IDs, MaxTransposed*point.MaxMeterLen+shortLen)
	t.data, t.starts, t.Shapes, t.shortAt = records.data, records.starts[from:to+1], t.Shapes[:0], maskAt+records.At(from).maskLen()
	for i := 0; i < to-from; {
		r := records.At(from + i)
		shape := Shape{r.Fields(), r.Coded()}
		place := slices.Index(t.Shapes, shape)
		if place < 0 {
			place, t.Shapes = len(t.Shapes), append(t.Shapes, shape)
		}
		if r.width() != shortWidth || maskAt+r.maskLen() != t.shortAt {
			t.shortAt = 0
		}
		t.IDs = append(t.IDs, r.Meter()...)
		t.Partitions[i], t.Times[i], t.IDEnds[i] = r.Partition(), r.Time(), uint32(len(t.IDs))
		end := t.setAlike(i+1, r)
		if place == 0 {
			clear(t.ShapeOf[i:end])
		}
		for ; place > 0 && i < end; i++ {
			t.ShapeOf[i] = uint8(place)
		}
		i, t.IDs = end, t.IDs[:t.IDEnds[end-1]]
	}
}

// setAlike takes the records from a place on for as long as they have the form of the one before, and returns where it stopped.
//
//go:noinline
func (t *Transposed) setAlike(i int, before Record) int {
	data, ids := unsafe.Pointer(unsafe.SliceData(t.data)), unsafe.Pointer(unsafe.SliceData(t.IDs))
	form, fields, mask, at := before[formAt], before.Fields(), uint64(math.MaxUint64)>>(-8*before.maskLen()&63), len(t.IDs)
	// An id is moved in whole blocks, which must not reach beyond the last record.
	count := t.Len()
	for count > 0 && int(t.starts[count])+shortLen > cap(t.data) {
		count--
	}
	for starts, partitions, times, ends := t.starts[:count], t.Partitions[:count], t.Times[:count], t.IDEnds[:count]; uint(i) < uint(count); i++ {
		record := unsafe.Add(data, starts[i])
		head := wordAt(record, 0)
		if uint8(head>>(8*formAt)) != form || wordAt(record, maskAt)&mask != fields {
			break
		}
		length := int(uint8(head >> (8 * meterLenAt)))
		id := int(uint16(head>>(8*sizeAt))&^opensParcel) - length
		moveShort(ids, at, record, id)
		for moved := shortLen; moved < length; moved += shortLen {
			moveShort(ids, at+moved, record, id+moved)
		}
		at += length
		partitions[i], times[i], ends[i] = uint32(head), int64(wordAt(record, timeAt)), uint32(at)
	}
	return i
}

// Codes sets, for the points at some places, what Record.Code returns for their kth values.
func (t *Transposed) Codes(codes []int64, places []uint8, k int) {
	for i, place := range places {
		codes[i] = Record(t.data[t.starts[place]:]).Code(k)
	}
}

// Short reports whether all the values are codes of shortWidth that begin at one place in their records, as they nearly always are.
func (t *Transposed) Short() bool { return t.shortAt > 0 }

// ShortIntegers sets, for the points at some places, their kth mantissas times the factors of their scales, and returns the extremes.
// The values must be Short.
//
//go:noinline
func (t *Transposed) ShortIntegers(integers []int64, places []uint8, k int, factors *[16]int64) (least, greatest int64) {
	data, starts := unsafe.Add(unsafe.Pointer(unsafe.SliceData(t.data)), t.shortAt+k*shortWidth), t.starts
	integers, least, greatest = integers[:len(places)], math.MaxInt64, math.MinInt64
	_ = factors[0]
	for i, place := range places {
		code := int64(int32(binary.LittleEndian.Uint32((*[shortWidth]byte)(unsafe.Add(data, starts[place]))[:])))
		n := Mantissa(code) * factors[Scale(code)]
		integers[i], least, greatest = n, min(least, n), max(greatest, n)
	}
	return least, greatest
}
