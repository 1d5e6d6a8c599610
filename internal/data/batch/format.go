package batch

import (
	"encoding/binary"
	"math/bits"
	"slices"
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
)

// appendColumn appends numbers as their lowest, and each one's distance from it in as few bytes as the greatest
// needs. The flag is one bit for the caller.
func appendColumn(dst []byte, numbers []int64, flag bool) []byte {
	lowest, highest := numbers[0], numbers[0]
	for _, n := range numbers {
		lowest, highest = min(lowest, n), max(highest, n)
	}
	width := (bits.Len64(uint64(highest-lowest)) + 7) >> 3
	dst = binary.AppendVarint(append(dst, byte(width<<1|bit(flag))), lowest)
	if width == 0 {
		return dst
	}
	at := len(dst)
	dst = extend(dst, len(numbers)*width+padLen)
	for _, n := range numbers {
		binary.LittleEndian.PutUint64(dst[at:], uint64(n-lowest))
		at += width
	}
	return dst[:at]
}

// readColumn fills numbers from the column that data starts with. It returns nil if that is malformed, or is not
// followed by at least the padding.
func readColumn(data []byte, numbers []int64) (rest []byte, flag bool) {
	if len(data) == 0 {
		return nil, false
	}
	width, flag := int(data[0]>>1), data[0]&flagBit != 0
	lowest, n := binary.Varint(data[1:])
	if n <= 0 || width > 8 || len(data) < 1+n+len(numbers)*width+padLen {
		return nil, false
	}
	data = data[1+n:]
	if width == 0 {
		for i := range numbers {
			numbers[i] = lowest
		}
		return data, flag
	}
	mask := ^uint64(0) >> (64 - 8*width)
	for i := range numbers {
		numbers[i] = lowest + int64(binary.LittleEndian.Uint64(data[i*width:])&mask)
	}
	return data[len(numbers)*width:], flag
}

func extend[T any](s []T, n int) []T { return slices.Grow(s, n)[:len(s)+n] }

// appendShort is append for bytes that are usually few, and spares those a call. It may read and write past
// their ends, within the capacity of each slice.
func appendShort(dst, src []byte) []byte {
	const half, whole = 16, 32
	if len(src) > whole || cap(src) < whole || cap(dst)-len(dst) < whole {
		return append(dst, src...)
	}
	from, to := src[:whole], dst[len(dst):][:whole]
	*(*[half]byte)(to), *(*[half]byte)(to[half:]) = [half]byte(from), [half]byte(from[half:])
	return dst[:len(dst)+len(src)]
}

// bit turns a condition into a number without a branch.
func bit(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
