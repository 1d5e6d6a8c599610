package column

import (
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// Late points mostly come as chunks of one row. A column of one short decimal fits in a word: a set flag, the scale, the number, and a
// clear flag for no residuals. The functions here write and read that word at once, with the same bits as the general code.

const (
	loneHeadBits = 1 + plainScaleBits + lengthBits
	// loneLength is the longest number, in bits, that they take.
	loneLength = wordBits - loneHeadBits - escapeBits
)

// lone writes a column of one row, and reports false, having written nothing, if that is no short decimal.
func (w *bitWriter) lone(column *Scaled) bool {
	code := varint.Zigzag(column.Integers[0])
	length := uint(bits.Len64(code))
	if column.Scale == AsValues || length > loneLength {
		return false
	}
	word, width := 1|uint64(column.Scale)<<1|min(uint64(length), mask(lengthBits))<<(1+plainScaleBits), uint(loneHeadBits)
	if uint64(length) >= mask(lengthBits) {
		word, width = word|uint64(length)<<loneHeadBits, width+escapeBits
	}
	rest := max(length, 1) - 1
	w.reserve(wordBits)
	w.at, w.pending = store(w.out, w.at, w.pending, word|code&mask(rest)<<width, width+rest+1)
	return true
}

// lone reads a column of one row, and reports false, having read nothing, unless the writer's lone has written it.
func (r *bitReader) lone(column *Scaled) bool {
	word, width := load(r.in, r.at), uint(loneHeadBits)
	length := uint(word >> (1 + plainScaleBits) & mask(lengthBits))
	if uint64(length) == mask(lengthBits) {
		length, width = uint(word>>loneHeadBits&mask(escapeBits)), width+escapeBits
	}
	rest := max(length, 1) - 1
	if word&1 == 0 || length > loneLength || word>>(width+rest)&1 != 0 || r.at+width+rest >= r.size {
		return false
	}
	r.at += width + rest + 1
	column.Scale, column.Integers[0] = int(word>>1&plainScale), varint.Unzigzag(word>>width&mask(rest)|1<<length>>1)
	return true
}
