package column

import (
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// The methods in this file read a chunk of points a field at a time, so that a reader pays only for what it needs.
// Begin comes first, then one call for each field in order, as far as the last that is wanted, and then Err.

// Begin returns the chunk's times, in the memory of times.
func (c *Codec) Begin(times []int64, chunk []byte, first int64) []int64 {
	c.unpacking = isPacked(chunk)
	if c.unpacking {
		c.reader.begin(chunk)
		c.reader.at = 16
		times = Resized(times, Rows(chunk))
		times[0] = first
		c.reader.unpackTimes(times)
	} else {
		times = c.readTimes(times, chunk, first)
	}
	c.rows = len(times)
	return times
}

// Err fails unless what was read made sense.
func (c *Codec) Err() error {
	if c.reader.failed() {
		return ErrMalformed
	}
	return nil
}

// SkipField passes a field.
func (c *Codec) SkipField() {
	switch r := &c.reader; {
	case c.unpacking:
		r.skipColumn(c.rows)
	case !r.flag():
		c.readMixed(c.mixed[:c.rows])
	default:
		r.bits(plainScaleBits)
		r.number()
		c.skipResiduals(c.rows - 1)
	}
}

// ReadField fills values, which has a place for each row.
func (c *Codec) ReadField(values []point.Value) {
	if !c.unpacking {
		c.readValues(values)
		return
	}
	if scaled, _ := c.ReadScaled(); len(scaled.Integers) > 0 {
		scaleDown(values, scaled.Integers, scaled.Scale)
	} else {
		fill(values, point.Missing)
	}
}

// ReadScaled returns a field of short decimals as integers, and any other as values. It may return neither if no row
// has the field. They are valid until the next call.
func (c *Codec) ReadScaled() (Scaled, []point.Value) { return c.ReadScaledInto(c.lists[0][:]) }

// ReadScaledInto is ReadScaled, and puts any integers at the start of room, which must have a place for each row.
func (c *Codec) ReadScaledInto(room []int64) (Scaled, []point.Value) {
	r, list := &c.reader, room[:c.rows]
	switch {
	case c.unpacking:
		p := r.packedColumn(c.rows)
		if p.width == noWidth {
			return Scaled{}, nil
		}
		p.unpack(list, r.in)
		return Scaled{list, p.scale}, nil
	case !r.flag():
		c.readMixed(c.mixed[:c.rows])
		return Scaled{}, c.mixed[:c.rows]
	}
	scale := int(r.bits(plainScaleBits))
	c.readWalk(list)
	return Scaled{list, scale}, nil
}

// ReadOne returns the field's value in one row.
func (c *Codec) ReadOne(row int) point.Value {
	if c.unpacking {
		p := c.reader.packedColumn(c.rows)
		if p.width == noWidth {
			return point.Missing
		}
		return scaledDown(&usualValues()[p.scale], p.member(c.reader.in, row), p.scale)
	}
	r := &c.reader
	if !r.flag() {
		c.readMixed(c.mixed[:c.rows])
		return c.mixed[row]
	}
	scale, first := int(r.bits(plainScaleBits)), r.number()
	codes, factor := c.readCodes(c.rows - 1)
	var steps int64
	if factor != 0 {
		for _, code := range codes[:row] {
			steps += varint.Unzigzag(code)
		}
	}
	return scaledDown(&usualValues()[scale], first+steps*factor, scale)
}

func (c *Codec) skipResiduals(n int) {
	r := &c.reader
	factor, sparse := r.readForm(n)
	if sparse {
		n = int(min(uint64(r.number()), uint64(n)))
		r.skipRice(n)
	}
	if sparse || factor != 0 {
		r.skipRice(n)
	}
}

// skipRice passes n codes by counting the ones among their quotients, and those of them that follow capQuotient zeros.
func (r *bitReader) skipRice(n int) {
	low := r.count(3, wordBits)
	excess := r.count(4, 64-low)
	escapes := 0
	for left := n; left > 0 && r.has(1); {
		word := load(r.in, r.at) & mask(wordBits)
		ones := bits.OnesCount64(word)
		if ones > left {
			word, ones = word&mask(throughOnes(word, uint(left))), left
		}
		// The next word begins after this one's last code, so no run of zeros is cut.
		zeros := ^word & (^word << 1)
		escapes += bits.OnesCount64(word & (zeros << 1) & (zeros << 3))
		r.at, left, r.bad = r.at+uint(bits.Len64(word)), left-ones, word == 0
	}
	r.at = min(r.at, r.size+1)
	if rest := uint(escapes)*excess + uint(n)*low; r.has(rest) {
		r.at += rest
	}
}
