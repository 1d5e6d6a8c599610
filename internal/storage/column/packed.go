package column

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// A chunk of a few minutes is coded again by the first merge, so it is only packed: each column is its least member and
// every member's excess in a fixed width. That takes half as many bytes again as Rice codes, and a fraction of the time.

const (
	packedRows = 128
	packedSpan = int64(10 * time.Minute)
	// packedMark follows the count of rows. In any other chunk those bits would be a 0 with trailing zeros.
	packedMark = 3
	// A column's first byte holds its scale or unit above its width. A field that no row has takes noWidth.
	widthBits = 6
	noWidth   = 1<<widthBits - 1
	// packedColumnBytes is the most that a column takes, with the slack for storing a word.
	packedColumnBytes = 1 + binary.MaxVarintLen64 + packedRows*wordBits/8 + 8
)

func isPacked(chunk []byte) bool {
	return len(chunk) >= 2 && chunk[1]>>(rowBits-8) == packedMark && Rows(chunk) > 1
}

// Sums returns the figures of the columns that AppendPoints has just taken, or nil if it has not worked them all out.
func (c *Codec) Sums(p *Points) []bulk.Sum {
	if len(c.sums) < len(p.Columns) {
		return nil
	}
	return c.sums
}

// appendPacked reports false if the rows are too many to pack, or have a column of other than short decimals.
func (c *Codec) appendPacked(dst []byte, p *Points) ([]byte, bool) {
	rows := len(p.Times)
	c.sums = c.sums[:0]
	if rows < 2 || rows > packedRows || uint64(p.Times[rows-1]-p.Times[0]) >= uint64(packedSpan) {
		return dst, false
	}
	out := slices.Grow(dst, 2+(1+len(p.Columns))*packedColumnBytes)
	out, ok := c.packTimes(binary.LittleEndian.AppendUint16(out, packedMark<<rowBits|uint16(rows-1)), p.Times)
	for i := 0; ok && i < len(p.Columns); i++ {
		if column := &p.Columns[i]; column.Scale == AsValues {
			out, ok = append(out, noWidth), column.empty()
		} else {
			sum := bulk.SumOf(column.Integers)
			out, ok = pack(out, column.Integers, sum.Least, sum.Greatest, column.Scale)
			c.sums = append(c.sums, sum)
		}
	}
	return out, ok
}

func (c *Codec) packTimes(out []byte, times []int64) ([]byte, bool) {
	if isEven(times) {
		times = times[:2]
	}
	// The first step mostly has the unit of them all.
	steps, unit := c.lists[0][:len(times)-1], 0
	for step := times[1] - times[0]; unit < len(thousands)-1 && step%1000 == 0; step /= 1000 {
		unit++
	}
	for ; unit >= 0; unit-- {
		// This gives the quotient of a multiple of the unit, and more than its limit for any other step.
		by, least, greatest := &thousandths[unit], uint64(math.MaxUint64), uint64(0)
		for i := range steps {
			step := bits.RotateLeft64(uint64(times[i+1]-times[i])*by.inverse, -by.shift)
			steps[i], least, greatest = int64(step), min(least, step), max(greatest, step)
		}
		if greatest < by.limit {
			return pack(out, steps, int64(least), int64(greatest), unit)
		}
	}
	return out, false
}

// thousandths divide exactly by each of the thousands. The limit is packedSpan in that unit.
var thousandths = func() (all [len(thousands)]struct {
	shift          int
	inverse, limit uint64
}) {
	for i, unit := range thousands {
		all[i].shift, all[i].inverse = exactDivisor(uint64(unit))
		all[i].limit = uint64(packedSpan / unit)
	}
	return all
}()

// pack appends a column, for which out has room.
func pack(out []byte, list []int64, least, greatest int64, scale int) ([]byte, bool) {
	width := uint(bits.Len64(uint64(greatest - least)))
	out = binary.AppendUvarint(append(out, byte(scale<<widthBits)|byte(width)), varint.Zigzag(least))
	if width == 0 || width > wordBits {
		return out, width == 0
	}
	bulk.Pack(out[len(out):cap(out)], list, width, least)
	return out[:len(out)+(len(list)*int(width)+7)/8], true
}

// packedColumn is where the members of a column lie.
type packedColumn struct {
	least     int64
	at, width uint // in bits
	scale     int
}

// packedColumn passes a column of n members. After a failure it returns one of zeros.
func (r *bitReader) packedColumn(n int) packedColumn {
	word := binary.LittleEndian.Uint64(r.in[r.at/8:])
	least, size := varint.Short(uint32(word >> 8))
	width, at := uint(word&noWidth), r.at+8+8*uint(size)
	end := (at + uint(n)*width + 7) &^ 7
	if size > 4 || width > wordBits || end > r.size {
		return r.unusualColumn(n)
	}
	r.at = end
	return packedColumn{varint.Unzigzag(uint64(least)), at, width, int(byte(word) >> widthBits)}
}

// skipColumn is packedColumn for a reader that wants none of the members.
func (r *bitReader) skipColumn(n int) {
	word := binary.LittleEndian.Uint64(r.in[r.at/8:])
	width, head := uint(word&noWidth), uint(bits.TrailingZeros64(^word&0x8080808080808000))+1
	if end := (r.at + head + uint(n)*width + 7) &^ 7; head <= 64 && width <= wordBits && end <= r.size {
		r.at = end
	} else {
		r.unusualColumn(n)
	}
}

// unusualColumn is packedColumn for one that has no members or a long least one, or is malformed.
func (r *bitReader) unusualColumn(n int) packedColumn {
	if !r.has(8) {
		return packedColumn{}
	}
	head := r.in[r.at/8]
	r.at += 8
	p := packedColumn{width: uint(head & noWidth), scale: int(head >> widthBits)}
	if p.width == noWidth {
		return p
	}
	least, size := binary.Uvarint(r.in[r.at/8:])
	p.least, p.at = varint.Unzigzag(least), r.at+8*uint(size)
	r.at = (p.at + uint(n)*p.width + 7) &^ 7
	if size <= 0 || p.width > wordBits || r.at > r.size {
		r.bad, r.at = true, r.size
		return packedColumn{}
	}
	return p
}

func (p *packedColumn) member(in []byte, i int) int64 {
	return p.least + int64(load(in, p.at+uint(i)*p.width)&mask(p.width))
}

func (p *packedColumn) unpack(list []int64, in []byte) {
	bulk.Unpack(list, in, p.at, p.width, p.least)
}

// unpackTimes fills all but the first of the times.
func (r *bitReader) unpackTimes(times []int64) {
	p := r.packedColumn(len(times) - 1)
	t, unit, steps := times[0], thousands[p.scale], times[1:]
	switch p.width {
	case noWidth:
		r.bad = true
	case 0:
		for i, step := 0, p.least*unit; i < len(steps); i++ {
			t += step
			steps[i] = t
		}
	default:
		p.unpack(steps, r.in)
		for i, step := range steps {
			t += step * unit
			steps[i] = t
		}
	}
}
