package batch

import (
	"encoding/binary"
	"slices"
	"unsafe"
)

// Ids, and parts of them, of up to shortLen bytes are moved as one block of that size.
const shortLen = 32

// wordAt returns eight bytes that the caller knows to be in bounds.
func wordAt(base unsafe.Pointer, offset int) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(base, offset))[:])
}

// putWord sets eight bytes that the caller knows to be in bounds.
func putWord(base unsafe.Pointer, offset int, word uint64) {
	binary.LittleEndian.PutUint64((*[8]byte)(unsafe.Add(base, offset))[:], word)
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
