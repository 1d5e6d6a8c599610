package batch

import (
	"bytes"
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

	data     []byte
	valuesAt [MaxTransposed]uint32 // in data
	widths   [MaxTransposed]uint8
	short    bool
}

// Set replaces the contents of t with the records from one place up to another, at most MaxTransposed.
func (t *Transposed) Set(records *Records, from, to int) {
	t.Reset(0)
	t.Extend(to-from, 0)
	t.data, t.Shapes = records.data, t.Shapes[:0]
	starts := records.starts[from : to+1]
	for i := 0; i < to-from; {
		r := records.At(from + i)
		shape := Shape{r.Fields(), r.Coded()}
		place := slices.Index(t.Shapes, shape)
		if place < 0 {
			place, t.Shapes = len(t.Shapes), append(t.Shapes, shape)
		}
		i = t.setAlike(starts[:to-from], i, r, uint8(place))
	}
	t.setMeters(starts)
	t.short = bytes.Count(t.widths[:to-from], []byte{shortWidth}) == to-from
}

// setAlike takes the records from a place on for as long as they have the shape of the first, and returns where it stopped.
func (t *Transposed) setAlike(starts []uint32, i int, first Record, shape uint8) int {
	data, partitions, times := unsafe.Pointer(unsafe.SliceData(t.data)), t.Partitions[:len(starts)], t.Times[:len(starts)]
	// The length of the mask, and the bit that only valueWidth has.
	const shapeBits = (0xf0 | valueWidth) << (8 * formAt)
	valuesAt, fields, head := maskAt+first.maskLen(), first.Fields(), wordAt(data, int(starts[i]))
	for ; i < len(starts); i++ {
		at := int(starts[i])
		own := wordAt(data, at)
		if (own^head)&shapeBits != 0 || wordAt(data, at+valuesAt-8)>>(-8*valuesAt&63) != fields {
			break
		}
		partitions[i], times[i] = uint32(own), int64(wordAt(data, at+timeAt))
		t.valuesAt[uint8(i)], t.widths[uint8(i)], t.ShapeOf[uint8(i)] = uint32(at+valuesAt), uint8(own>>(8*formAt))&15, shape
	}
	return i
}

func (t *Transposed) setMeters(starts []uint32) {
	ids := slices.Grow(t.IDs, MaxTransposed*point.MaxMeterLen+shortLen)[:MaxTransposed*point.MaxMeterLen]
	data, ends, at := t.data, t.IDEnds[:len(starts)-1], 0
	for i := range ends {
		length, end := int(data[starts[i]+meterLenAt]), int(starts[i+1])
		if length <= shortLen && end+shortLen <= len(data) {
			moveShort(unsafe.Pointer(unsafe.SliceData(ids)), at, unsafe.Pointer(unsafe.SliceData(data)), end-length)
		} else {
			copy(ids[at:], data[end-length:end])
		}
		at += length
		ends[i] = uint32(at)
	}
	t.IDs = ids[:at]
}

// Codes sets, for the points at some places, what Record.Code returns for their kth values.
func (t *Transposed) Codes(codes []int64, places []uint8, k int) {
	data := unsafe.Pointer(unsafe.SliceData(t.data))
	codes = codes[:len(places)]
	for i, place := range places {
		width := int(t.widths[place])
		codes[i] = int64(wordAt(data, int(t.valuesAt[place])+(k+1)*width-8)) >> (-8 * width & 63)
	}
}

// Short reports whether all the values are codes of shortWidth, as they nearly always are.
func (t *Transposed) Short() bool { return t.short }

// ShortIntegers sets, for the points at some places, their kth mantissas times the factors of their scales, and returns the extremes.
// The values must be Short.
//
//go:noinline
func (t *Transposed) ShortIntegers(integers []int64, places []uint8, k int, factors *[16]int64) (least, greatest int64) {
	data := unsafe.Add(unsafe.Pointer(unsafe.SliceData(t.data)), k*shortWidth)
	integers, least, greatest = integers[:len(places)], math.MaxInt64, math.MinInt64
	for i, place := range places {
		code := int64(int32(binary.LittleEndian.Uint32((*[shortWidth]byte)(unsafe.Add(data, t.valuesAt[place]))[:])))
		n := Mantissa(code) * factors[Scale(code)]
		integers[i], least, greatest = n, min(least, n), max(greatest, n)
	}
	return least, greatest
}
