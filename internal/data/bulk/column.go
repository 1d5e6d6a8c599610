package bulk

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// Slack is how many bytes of capacity must follow a Column that is read.
const Slack = 8

// Loadable returns the least width that holds so many bits, and that Unpack takes.
func Loadable(width int) uint {
	if width > MaxWidth {
		return 64
	}
	return uint(width)
}

// AppendColumn appends some numbers, at least one, as the least of them and each one's excess over that, in as few bits as the greatest needs.
func AppendColumn[T ~int64 | ~uint64](dst []byte, numbers []T) []byte {
	least, greatest := Extremes(numbers)
	return AppendAbove(dst, numbers, T(least), bits.Len64(uint64(greatest-least)))
}

// AppendAbove is AppendColumn for numbers whose excesses over a base are known to have at most so many bits.
func AppendAbove[T ~int64 | ~uint64](dst []byte, numbers []T, base T, needed int) []byte {
	width := Loadable(needed)
	dst = append(binary.AppendVarint(dst, int64(base)), byte(width))
	if width == 0 {
		return dst
	}
	start, length := len(dst), (len(numbers)*int(width)+7)/8
	dst = slices.Grow(dst, length+Slack)
	Pack(dst[start:start+length+Slack], numbers, width, base)
	return dst[:start+length]
}

// Column reads what AppendColumn wrote, in place.
type Column struct {
	Least  int64
	Width  uint
	packed []byte // with its slack
}

// Read takes a column of so many numbers from a reader.
func (c *Column) Read(d *varint.Reader, count int) {
	c.Least, c.Width = d.Int(), uint(d.Below(65))
	c.packed = d.Take((count*int(c.Width) + 7) / 8)
	if cap(c.packed)-len(c.packed) < Slack || Loadable(int(c.Width)) != c.Width {
		d.Fail()
		return
	}
	c.packed = c.packed[:len(c.packed)+Slack]
}

// Within reports whether every number that the column has room for lies between two bounds, which are included.
func (c *Column) Within(least, greatest int64) bool {
	return least <= c.Least && c.Least <= greatest && uint64(greatest-c.Least) >= 1<<c.Width-1
}

// At returns one of the numbers.
func (c *Column) At(place int) int64 {
	bit := uint(place) * c.Width
	return c.Least + int64(binary.LittleEndian.Uint64(c.packed[bit/8:])>>(bit%8)&(1<<c.Width-1))
}

// Pass adds up a column's first numbers, at most so many, while their sum stays below a limit. It returns how many it has taken.
// The column must have no negative number.
func (c *Column) Pass(count int, limit uint64) (taken int, sum uint64) {
	if c.Width == 0 && limit > 0 && uint64(c.Least)*uint64(count) < limit {
		return count, uint64(c.Least) * uint64(count)
	}
	// Narrow numbers are added a word at a time, by counting the ones in each of their places.
	if c.Width < uint(len(lowestBits)) {
		lowest := lowestBits[c.Width]
		for each := bits.OnesCount64(lowest); each > 0 && taken+each <= count; taken += each {
			bit, next := uint(taken)*c.Width, sum+uint64(c.Least)*uint64(each)
			word := binary.LittleEndian.Uint64(c.packed[bit/8:]) >> (bit % 8)
			for place := range c.Width {
				next += uint64(bits.OnesCount64(word>>place&lowest)) << place
			}
			if next >= limit {
				break
			}
			sum = next
		}
	}
	for ; taken < count && sum+uint64(c.At(taken)) < limit; taken++ {
		sum += uint64(c.At(taken))
	}
	return taken, sum
}

// lowestBits has, by width, the lowest bit of each of the numbers that Pass takes at once.
var lowestBits = [...]uint64{1: 0xffff, 2: 0x55555555, 3: 0x249249249249, 4: 0x111111111111}

// UnpackColumn sets numbers to those of a column from a place on.
func UnpackColumn[T ~int64 | ~uint64 | ~uint32](numbers []T, c *Column, first int) {
	Unpack(numbers, c.packed, uint(first)*c.Width, c.Width, T(c.Least))
}

// Multiples sets some products, at least one, to the column's first numbers times a factor. It returns the greatest, or 0 if that is less.
//
//go:noinline
func (c *Column) Multiples(products []int64, factor int64) (greatest int64) {
	packed, width, mask, least, bit := c.packed, c.Width, uint64(1)<<c.Width-1, c.Least, uint(0)
	_ = packed[uint(len(products)-1)*width/8+7]
	for i := range products {
		product := (least + int64(binary.LittleEndian.Uint64(wordAt(packed, bit/8))>>(bit%8)&mask)) * factor
		products[i], greatest, bit = product, max(greatest, product), bit+width
	}
	return greatest
}

// AddExcesses adds to every stride-th of some words, so many in all, a base and a multiple of a number's excess over the least.
func (c *Column) AddExcesses(words []uint64, stride, count int, factor, base uint64) {
	packed, width, mask, bit, i := c.packed, c.Width, uint64(1)<<c.Width-1, uint(0), 0
	_ = packed[uint(count-1)*width/8+7]
	if stride == 1 && width <= MaxWidth/4 {
		for words = words[:count]; i < count-3; i, bit = i+4, bit+4*width {
			four, word := (*[4]uint64)(unsafe.Pointer(&words[i])), binary.LittleEndian.Uint64(wordAt(packed, bit/8))>>(bit%8)
			four[0], word = four[0]+base+word&mask*factor, word>>(width%64)
			four[1], word = four[1]+base+word&mask*factor, word>>(width%64)
			four[2], word = four[2]+base+word&mask*factor, word>>(width%64)
			four[3] += base + word&mask*factor
		}
	}
	for ; i < count; i, bit = i+1, bit+width {
		words[i*stride] += base + binary.LittleEndian.Uint64(wordAt(packed, bit/8))>>(bit%8)&mask*factor
	}
}
