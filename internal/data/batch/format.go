package batch

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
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

	millisecond = 1_000_000

	// Ids, and parts of them, of up to shortLen bytes are moved as one block of that size.
	shortLen = 32
)

// appendColumn appends numbers as their lowest, and each one's distance from it in as few bytes as the greatest needs.
func appendColumn(dst []byte, numbers []int64, flag bool) []byte {
	lowest, highest := bulk.Extremes(numbers)
	width := (bits.Len64(uint64(highest-lowest)) + 7) >> 3
	dst = binary.AppendVarint(append(dst, byte(width<<1|bit(flag))), lowest)
	if width == 0 {
		return dst
	}
	start := len(dst)
	dst = extend(dst, len(numbers)*width+8)
	bulk.Pack(dst[start:], numbers, uint(8*width), lowest)
	return dst[:len(dst)-8]
}

// readColumn sets numbers to the column that data starts with. The rest is nil if that is malformed, or is not followed by
// at least the padding.
func readColumn(numbers []int64, data []byte) (flag bool, rest []byte) {
	if len(data) == 0 {
		return false, nil
	}
	width, flag := int(data[0]>>1), data[0]&flagBit != 0
	lowest, n := binary.Varint(data[1:])
	if n <= 0 || width > 8 || len(data) < 1+n+len(numbers)*width+padLen {
		return false, nil
	}
	// Numbers that take no bytes are read from one byte earlier, so that a whole word lies there.
	bulk.Unpack(numbers, data[n+min(width, 1):], 0, uint(8*width), lowest)
	return flag, data[1+n+len(numbers)*width:]
}

func extend[T any](s []T, n int) []T { return slices.Grow(s, n)[:len(s)+n] }

// appendShort is append for bytes that are usually few, and spares those a call. It may read and write past
// their ends, within the capacity of each slice.
func appendShort(dst, src []byte) []byte {
	if len(src) > shortLen || cap(src) < shortLen || cap(dst)-len(dst) < shortLen {
		return append(dst, src...)
	}
	moveShort(unsafe.Pointer(&dst[:cap(dst)][len(dst)]), 0, unsafe.Pointer(unsafe.SliceData(src)), 0)
	return dst[:len(dst)+len(src)]
}

// moveShort copies shortLen bytes, which the caller knows to be in bounds. Checking each move would cost more than it does.
// Halves need no call, where a whole that may overlap does.
func moveShort(dst unsafe.Pointer, to int, src unsafe.Pointer, from int) {
	halves, source := (*[2][shortLen / 2]byte)(unsafe.Add(dst, to)), (*[2][shortLen / 2]byte)(unsafe.Add(src, from))
	halves[0] = source[0]
	halves[1] = source[1]
}

// withSlack returns where bytes start, once shortLen more can be moved after them.
func withSlack(bytes *[]byte) unsafe.Pointer {
	*bytes = slices.Grow(*bytes, shortLen)
	return unsafe.Pointer(unsafe.SliceData(*bytes))
}

// bit turns a condition into a number without a branch.
func bit(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
