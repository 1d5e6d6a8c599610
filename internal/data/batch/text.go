package batch

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// What an id does not share with the one before is usually a serial number. So text is cut into blocks of 16 bytes, and a block
// of decimal or hexadecimal digits takes half of that. Byte i of such a word has the digits i and i+8.

const (
	textBlock  = 16
	lowNibbles = 0x0f0f0f0f0f0f0f0f
	eachNibble = 0x1111111111111111
	// These are what the high nibble of a letter has more than that of a digit.
	lowerCase, upperCase = 'a'>>4 - '0'>>4, 'A'>>4 - '0'>>4
)

// lettersIn returns the lowest bit of each nibble that is 10 or more.
func lettersIn(digits uint64) uint64 { return digits >> 3 & (digits>>2 | digits>>1) & eachNibble }

// toDigits returns the digits of a block, and whether fromDigits would give it back.
func toDigits(first, second, letterCase uint64) (digits uint64, ok bool) {
	swapped := (first>>4 ^ second) & lowNibbles
	lows, highs := first^swapped<<4, second^swapped
	digits = lows + 9*(highs>>2&eachNibble)
	return digits, highs == 3*eachNibble+letterCase*lettersIn(digits)
}

func fromDigits(digits, letterCase uint64) (first, second uint64) {
	letters := lettersIn(digits)
	lows, highs := digits-9*letters, 3*eachNibble+letterCase*letters
	swapped := (lows>>4 ^ highs) & lowNibbles
	return lows ^ swapped<<4, highs ^ swapped
}

// appendText appends the number of blocks, the case of their letters, a bit for each that is not digits, and the blocks. It may write
// to the spare capacity of the text.
func appendText(dst, text []byte) []byte {
	blocks := (len(text) + textBlock - 1) / textBlock
	from, letterCase := unsafe.Pointer(unsafe.SliceData(append(text, "000000000000000"...))), uint64(lowerCase)
	for at := 0; at < min(len(text), 4*textBlock); at += textBlock {
		if digits, ok := toDigits(wordAt(from, at), wordAt(from, at+8), upperCase); ok && lettersIn(digits) != 0 {
			letterCase = upperCase
		}
	}
	dst = append(binary.AppendUvarint(dst, uint64(blocks)), byte(letterCase))
	flagsAt := len(dst)
	dst = slices.Grow(append(dst, make([]byte, (blocks+7)/8)...), blocks*textBlock+1)
	return dst[:len(dst)+packBlocks(unsafe.Pointer(&dst[:len(dst)+1][len(dst)]), dst[flagsAt:], from, blocks, letterCase)]
}

// packBlocks returns how many bytes it has written.
//
//go:noinline
func packBlocks(to unsafe.Pointer, flags []byte, from unsafe.Pointer, blocks int, letterCase uint64) (at int) {
	for block := range uint(blocks) {
		first, second := wordAt(from, int(block*textBlock)), wordAt(from, int(block*textBlock+8))
		digits, ok := toDigits(first, second, letterCase)
		if !ok {
			binary.LittleEndian.PutUint64((*[8]byte)(unsafe.Add(to, at))[:], first)
			flags[block/8] |= 1 << (block % 8)
			digits, at = second, at+8
		}
		binary.LittleEndian.PutUint64((*[8]byte)(unsafe.Add(to, at))[:], digits)
		at += 8
	}
	return at
}

// codedText is what appendText wrote.
type codedText struct {
	blocks       int
	letterCase   uint64
	flags, words []byte
}

func (c *codedText) read(d *varint.Reader) {
	c.blocks, c.letterCase = d.Below(len(d.Rest)), d.Uint()
	c.flags = d.Take((c.blocks + 7) / 8)
	words := c.blocks
	for _, flags := range c.flags {
		words += bits.OnesCount8(flags)
	}
	c.words = d.Take(8 * words)
}

// appendTo appends the text, with the filling of its last block.
func (c *codedText) appendTo(text []byte) []byte {
	start := len(text)
	text = extend(text, c.blocks*textBlock)
	unpackBlocks(text[start:], c.flags, unsafe.Pointer(unsafe.SliceData(c.words)), c.letterCase)
	return text
}

//go:noinline
func unpackBlocks(text, flags []byte, words unsafe.Pointer, letterCase uint64) {
	to, at := unsafe.Pointer(unsafe.SliceData(text)), 0
	for block := range uint(len(text)) / textBlock {
		first, second := wordAt(words, at), uint64(0)
		if at += 8; flags[block/8]>>(block%8)&1 != 0 {
			second, at = wordAt(words, at), at+8
		} else {
			first, second = fromDigits(first, letterCase)
		}
		putWord(to, int(block*textBlock), first)
		putWord(to, int(block*textBlock+8), second)
	}
}
