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

// parseLone undoes loneWord, given at least wordBits from the column's start. The width is 0 if loneWord has not made them.
func parseLone(word uint64) (integer int64, scale int, width uint) {
	length, width := uint(word>>(1+plainScaleBits)&mask(lengthBits)), uint(loneHeadBits)
	if uint64(length) == mask(lengthBits) {
		length, width = uint(word>>loneHeadBits&mask(escapeBits)), width+escapeBits
	}
	rest := (max(length, 1) - 1) % 64
	if word&1 == 0 || length > loneLength || word>>((width+rest)%64)&1 != 0 {
		return 0, 0, 0
	}
	return varint.Unzigzag(word>>(width%64)&(1<<rest-1) | 1<<(length%64)>>1), int(word >> 1 & plainScale), width + rest + 1
}

// lone reads a column of one row, and reports false, having read nothing, unless the writer's lone has written it.
func (r *bitReader) lone(column *Scaled) bool {
	integer, scale, width := parseLone(load(r.in, r.at))
	if width == 0 || r.at+width > r.size {
		return false
	}
	r.at += width
	column.Scale, column.Integers[0] = scale, integer
	return true
}

// ReadRow undoes AppendRow, given room for exactly the chunk's columns. It reports false for any other chunk.
func (c *Codec) ReadRow(values []point.Value, chunk []byte) bool {
	if Rows(chunk) > 1 {
		return false
	}
	c.reader.begin(chunk)
	in, at, size := c.reader.in, uint(rowBits), c.reader.size
	for i := range values {
		integer, scale, width := parseLone(load(in, at))
		if at += width; width == 0 || at > size {
			return false
		}
		values[i] = point.FromReduced(integer, scale)
	}
	return (at+7)/8 == size/8
}

// SetRows sets the columns of p, given a row of their values for each of its times.
func (p *Points) SetRows(values []point.Value) {
	width := len(values) / len(p.Times)
	p.Columns = Resized(p.Columns, width)
	for i := range p.Columns {
		var scale uint64
		for at := i; at < len(values); at += width {
			_, own := values[at].Parts()
			scale = max(scale, own)
		}
		c := &p.Columns[i]
		c.Integers, c.Scale = Resized(c.Integers, len(p.Times)), int(scale)
		integers := c.Integers
		if scale > plainScale {
			for row := range integers {
				integers[row], c.Scale = int64(values[i+row*width]), AsValues
			}
			continue
		}
		for row := range integers {
			integer, own := values[i+row*width].Parts()
			integers[row] = integer * point.Pow10[(scale-own)&plainScale]
		}
	}
}
