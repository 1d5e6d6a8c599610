package column

import (
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// Late points mostly come as chunks of one row. A column of one short decimal fits in a word: a set flag, the scale, the number, and a
// clear flag for no residuals. The functions here write and read that word at once, with the same bits as the general code.

const (
	loneHeadBits = 1 + plainScaleBits + lengthBits
	// loneLength is the longest number, in bits, that they take.
	loneLength = wordBits - loneHeadBits - escapeBits
)

// loneWord returns the bits of a column of one row, whose scale is at most plainScale. Their width is 0 if the number is too long.
func loneWord(integer int64, scale uint64) (word uint64, width uint) {
	code := varint.Zigzag(integer)
	length := uint(bits.Len64(code))
	if length > loneLength {
		return 0, 0
	}
	word, width = 1|scale<<1|min(uint64(length), mask(lengthBits))<<(1+plainScaleBits), loneHeadBits
	if uint64(length) >= mask(lengthBits) {
		word, width = word|uint64(length)<<loneHeadBits, width+escapeBits
	}
	rest := (max(length, 1) - 1) % 64
	return word | code&mask(rest)<<(width%64), width + rest + 1
}

// lone writes a column of one row, and reports false, having written nothing, if that is no short decimal.
func (w *bitWriter) lone(column *Scaled) bool {
	word, width := loneWord(column.Integers[0], uint64(column.Scale))
	if column.Scale == AsValues || width == 0 {
		return false
	}
	w.reserve(wordBits)
	w.at, w.pending = store(w.out, w.at, w.pending, word, width)
	return true
}

// AppendRow is AppendPoints for one row, given the value of each of its columns. It reports false unless all are short decimals.
func AppendRow(dst []byte, values []point.Value) (_ []byte, ok bool) {
	var w bitWriter
	w.begin(dst)
	w.reserve(rowBits + uint(len(values))*wordBits)
	out := w.out
	at, pending := store(out, w.at, 0, 0, rowBits)
	for _, value := range values {
		integer, scale := value.Parts()
		word, width := loneWord(integer, scale)
		if scale > plainScale || width == 0 {
			return dst, false
		}
		at, pending = store(out, at, pending, word, width)
	}
	return out[:(at+7)/8], true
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
