// Package bulk holds the tight loops over columns of numbers that batches, runs and blocks share.
package bulk

import (
	"encoding/binary"
	"unsafe"
)

// MaxWidth is the most bits that lie within one load of 8 bytes wherever they start.
const MaxWidth = 56

// wordAt returns eight bytes that the caller knows to be in bounds. Checking each costs a third of a loop's time.
func wordAt(bytes []byte, offset uint) []byte {
	return (*[8]byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(bytes)), offset))[:]
}

// Extremes returns the least and the greatest of some signed numbers, at least one.
func Extremes[T ~int64 | ~uint64](numbers []T) (least, greatest int64) {
	least, greatest = int64(numbers[0]), int64(numbers[0])
	for _, n := range numbers {
		least, greatest = min(least, int64(n)), max(greatest, int64(n))
	}
	return least, greatest
}

// Unpack sets each number to base plus the next width bits, lowest first, from a bit of packed on. The width is at most
// MaxWidth, or 64 from the start of a byte. Eight bytes must follow the start of the last number.
func Unpack[T ~int64 | ~uint64 | ~uint32](numbers []T, packed []byte, bit, width uint, base T) {
	if len(numbers) == 0 {
		return
	}
	packed, bit = packed[bit/8:], bit%8
	_ = packed[(bit+uint(len(numbers)-1)*width)/8+7]
	mask := uint64(1)<<width - 1
	switch {
	case width == 0:
		for i := range numbers {
			numbers[i] = base
		}
	case width <= narrowWidth:
		unpackNarrow(numbers, packed, bit, width, base)
	case (width|bit)%8 == 0:
		for i, at := 0, uint(0); i < len(numbers); i, at = i+1, at+width/8 {
			numbers[i] = base + T(binary.LittleEndian.Uint64(wordAt(packed, at))&mask)
		}
	default:
		for i := range numbers {
			numbers[i], bit = base+T(binary.LittleEndian.Uint64(wordAt(packed, bit/8))>>(bit%8)&mask), bit+width
		}
	}
}

// narrowWidth is the most bits of which four numbers share one load or store.
const narrowWidth = MaxWidth / 4

func unpackNarrow[T ~int64 | ~uint64 | ~uint32](numbers []T, packed []byte, bit, width uint, base T) {
	mask, i := uint64(1)<<(width%64)-1, 0
	for ; i < len(numbers)-3; i, bit = i+4, bit+4*width {
		four, word := (*[4]T)(unsafe.Pointer(&numbers[i])), binary.LittleEndian.Uint64(wordAt(packed, bit/8))>>(bit%8)
		four[0], word = base+T(word&mask), word>>(width%64)
		four[1], word = base+T(word&mask), word>>(width%64)
		four[2], word = base+T(word&mask), word>>(width%64)
		four[3] = base + T(word&mask)
	}
	for ; i < len(numbers); i, bit = i+1, bit+width {
		numbers[i] = base + T(binary.LittleEndian.Uint64(wordAt(packed, bit/8))>>(bit%8)&mask)
	}
}

// Spill is how many numbers RunningSums may write beyond the end of its slice.
const Spill = 3

// RunningSums sets each of the sums to that of all the numbers so far that Unpack would give. The slice must have a spare capacity of Spill.
func RunningSums(sums []int64, packed []byte, bit, width uint, base int64) {
	var sum int64
	if width > narrowWidth || len(sums) == 0 {
		Unpack(sums, packed, bit, width, base)
		for i, n := range sums {
			sum += n
			sums[i] = sum
		}
		return
	}
	_, _ = packed[(bit+uint(len(sums)-1)*width)/8+7], sums[:len(sums)+Spill]
	mask := int64(1)<<(width%64) - 1
	for i := 0; i < len(sums); i, bit = i+4, bit+4*width {
		four, word := (*[4]int64)(unsafe.Pointer(&sums[i])), int64(binary.LittleEndian.Uint64(wordAt(packed, bit/8))>>(bit%8))
		sum, word = sum+base+word&mask, word>>(width%64)
		four[0] = sum
		sum, word = sum+base+word&mask, word>>(width%64)
		four[1] = sum
		sum, word = sum+base+word&mask, word>>(width%64)
		four[2] = sum
		sum += base + word&mask
		four[3] = sum
	}
}

// Pack writes the low width bits of each number's excess over base, as Unpack reads them, and fills the last byte with
// zeros. It may write anything to the 8 bytes after that, which packed must have.
func Pack[T ~int64 | ~uint64](packed []byte, numbers []T, width uint, base T) {
	_ = packed[(uint(len(numbers))*width+7)/8+7]
	if width <= narrowWidth {
		packNarrow(packed, numbers, width, base)
		return
	}
	if width%8 == 0 {
		for i, n := range numbers {
			binary.LittleEndian.PutUint64(wordAt(packed, uint(i)*(width/8)), uint64(n-base))
		}
		return
	}
	mask, pending, bit := uint64(1)<<(width%64)-1, uint64(0), uint(0)
	for _, n := range numbers {
		pending |= uint64(n-base) & mask << (bit % 8)
		binary.LittleEndian.PutUint64(wordAt(packed, bit/8), pending)
		pending, bit = pending>>((bit%8+width)&MaxWidth), bit+width
	}
}

// packNarrow multiplies where it would shift by a variable, which takes fewer instructions.
func packNarrow[T ~int64 | ~uint64](packed []byte, numbers []T, width uint, base T) {
	unit := uint64(1) << (width % 64)
	mask, pending, bit, i := unit-1, uint64(0), uint(0), 0
	for ; i < len(numbers)-3; i, bit = i+4, bit+4*width {
		four := (*[4]T)(unsafe.Pointer(&numbers[i]))
		word := ((uint64(four[3]-base)&mask*unit+uint64(four[2]-base)&mask)*unit+uint64(four[1]-base)&mask)*unit + uint64(four[0]-base)&mask
		pending |= word << (bit % 8)
		binary.LittleEndian.PutUint64(wordAt(packed, bit/8), pending)
		pending >>= (bit%8 + 4*width) & MaxWidth
	}
	for place := uint64(1) << (bit % 8); i < len(numbers); i, place = i+1, place*unit {
		pending += uint64(numbers[i]-base) & mask * place
	}
	binary.LittleEndian.PutUint64(wordAt(packed, bit/8), pending)
}
