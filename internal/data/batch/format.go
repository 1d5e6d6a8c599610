package batch

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/vector"
)

// The layout of a segment, which docs/formats/batch.md draws. Every column has one width, so no row depends on
// the one before it and decoding does not branch on the data.
const (
	// Version 2 differs only in that it never packs its ids.
	version, oldestVersion = 3, 2
	// maxSegmentPoints keeps a segment's columns in the processor's first cache.
	maxSegmentPoints = 256
	headerLen        = 4 // version, fields, rows less one, and the length of the ids' common prefix
	// padLen bytes end a segment, so that a whole word can be read at any number in it.
	padLen = 7

	// flagBit is the flag in a column's first byte.
	flagBit = 1
	// A column of values holds decimals as mantissa<<scaleBits | scale, or else the bits of each point.Value.
	scaleBits    = 4
	missingScale = 1<<scaleBits - 1

	millisecond = 1_000_000

	// Ids, and parts of them, of up to shortLen bytes are moved as one block of that size.
	shortLen = 32
)

// appendColumn appends numbers as their lowest, and each one's distance from it in as few bytes as the greatest
// needs. Its flag is not set.
func appendColumn(dst []byte, numbers []int64) []byte {
	lowest, highest := vector.Extremes(numbers)
	return appendBounded(dst, numbers, lowest, highest, false)
}

// appendBounded is appendColumn for a caller that has found the lowest and the highest, and chooses the flag.
func appendBounded(dst []byte, numbers []int64, lowest, highest int64, flag bool) []byte {
	width := (bits.Len64(uint64(highest-lowest)) + 7) >> 3
	dst = binary.AppendVarint(append(dst, byte(width<<1|bit(flag))), lowest)
	if width == 0 {
		return dst
	}
	start := len(dst)
	dst = extend(dst, len(numbers)*width+8)
	vector.Pack(dst[start:], numbers, uint(8*width), lowest)
	return dst[:len(dst)-8]
}

// wordAt returns eight bytes that the caller knows to be in bounds. Checking each costs a third of a column's time.
func wordAt(base unsafe.Pointer, offset int) []byte { return (*[8]byte)(unsafe.Add(base, offset))[:] }

// A column is a view of encoded numbers. Only openColumn makes one, which has checked that a word can be read at each.
type column struct {
	cells  unsafe.Pointer
	width  int
	mask   uint64
	lowest int64
}

// at returns the number in a row, which must be one of those that the column was opened with.
func (c column) at(row int) int64 {
	return c.lowest + int64(binary.LittleEndian.Uint64(wordAt(c.cells, row*c.width))&c.mask)
}

// noCells are those of a column whose numbers are all the same.
var noCells [8]byte

// openColumn returns the column that data starts with. The rest is nil if that is malformed, or is not followed by
// at least the padding. The column then holds zeros.
func openColumn(data []byte, rows int) (c column, flag bool, rest []byte) {
	c.cells = unsafe.Pointer(&noCells)
	if len(data) == 0 {
		return c, false, nil
	}
	width, flag := int(data[0]>>1), data[0]&flagBit != 0
	lowest, n := binary.Varint(data[1:])
	if n <= 0 || width > 8 || len(data) < 1+n+rows*width+padLen {
		return c, false, nil
	}
	data, c.lowest = data[1+n:], lowest
	if width > 0 {
		c.cells, c.width, c.mask = unsafe.Pointer(&data[0]), width, ^uint64(0)>>(64-8*width)
	}
	return c, flag, data[rows*width:]
}

func extend[T any](s []T, n int) []T { return slices.Grow(s, n)[:len(s)+n] }

// appendShort is append for bytes that are usually few, and spares those a call. It may read and write past
// their ends, within the capacity of each slice.
func appendShort(dst, src []byte) []byte {
	if len(src) > shortLen || cap(src) < shortLen || cap(dst)-len(dst) < shortLen {
		return append(dst, src...)
	}
	moveShort(dst[len(dst):cap(dst)], src[:shortLen])
	return dst[:len(dst)+len(src)]
}

// moveShort copies shortLen bytes. Halves need no call, where a whole that may overlap does.
func moveShort(dst, src []byte) {
	const half = shortLen / 2
	to, from := (*[shortLen]byte)(dst), (*[shortLen]byte)(src)
	*(*[half]byte)(to[:]), *(*[half]byte)(to[half:]) = [half]byte(from[:]), [half]byte(from[half:])
}

// bit turns a condition into a number without a branch.
func bit(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
