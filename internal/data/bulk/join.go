package bulk

import (
	"encoding/binary"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// fourAt returns four members that the caller knows to be in bounds.
func fourAt[T any](list []T, i int) *[4]T {
	return (*[4]T)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(list)), i*int(unsafe.Sizeof(list[0]))))
}

// Join sets each number to its byte of highs, followed by the next width bits from a bit of packed on. There must be a multiple of
// four numbers, and the width is at most a quarter of MaxWidth. Eight bytes must follow the last bits.
func Join(numbers []uint64, highs, packed []byte, bit, width uint) {
	_, _ = packed[(bit+uint(len(numbers))*width)/8+7], highs[:len(numbers)]
	width %= 64
	mask := uint64(1)<<width - 1
	for i, end := 0, len(numbers)-3; i < end; i, bit = i+4, bit+4*width {
		word := binary.LittleEndian.Uint64(wordAt(packed, bit/8)) >> (bit % 8)
		fourAt(numbers, i)[0], word = uint64(fourAt(highs, i)[0])<<width|word&mask, word>>width
		fourAt(numbers, i)[1], word = uint64(fourAt(highs, i)[1])<<width|word&mask, word>>width
		fourAt(numbers, i)[2], word = uint64(fourAt(highs, i)[2])<<width|word&mask, word>>width
		fourAt(numbers, i)[3] = uint64(fourAt(highs, i)[3])<<width | word&mask
	}
}

// unzigzagged spares JoinSteps the arithmetic for the low bits.
var unzigzagged = func() (table [1 << (MaxWidth / 4)]int16) {
	for i := range table {
		table[i] = int16(varint.Unzigzag(uint64(i)))
	}
	return table
}()

// JoinSteps takes the numbers that Join would give for the zigzags of steps. It sets the walk to where each leads from n, and
// returns the last.
func JoinSteps(walk []int64, highs, packed []byte, bit, width uint, n int64) int64 {
	if width == 0 {
		for i, high := range highs[:len(walk)] {
			n += int64(unzigzagged[high])
			walk[i] = n
		}
		return n
	}
	_, _ = packed[(bit+uint(len(walk))*width)/8+7], highs[:len(walk)]
	// The sign lies in the low bits, and inverts the high ones if it is set.
	width %= 64
	mask, unit := (uint64(1)<<width-1)%uint64(len(unzigzagged)), int64(1)<<width>>1
	for i, end := 0, len(walk)-3; i < end; i, bit = i+4, bit+4*width {
		word := binary.LittleEndian.Uint64(wordAt(packed, bit/8)) >> (bit % 8)
		n, word = n+(int64(fourAt(highs, i)[0])*unit^int64(unzigzagged[word&mask])), word>>width
		fourAt(walk, i)[0] = n
		n, word = n+(int64(fourAt(highs, i)[1])*unit^int64(unzigzagged[word&mask])), word>>width
		fourAt(walk, i)[1] = n
		n, word = n+(int64(fourAt(highs, i)[2])*unit^int64(unzigzagged[word&mask])), word>>width
		fourAt(walk, i)[2] = n
		n += int64(fourAt(highs, i)[3])*unit ^ int64(unzigzagged[word&mask])
		fourAt(walk, i)[3] = n
	}
	return n
}
