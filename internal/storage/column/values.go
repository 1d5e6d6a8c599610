package column

import (
	"math/bits"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// How one value of a mixed column is kept.
const (
	asScaled  = iota // as an integer at the column's scale
	asMissing        // not at all
	asBits           // as its own 64 bits
)

const (
	// plainScale is the largest scale that a column takes without asking whether a few values forced it.
	// A mantissa has room for that many more digits.
	plainScale     = 1<<plainScaleBits - 1
	plainScaleBits = 2
	// digitBits and outlierBits are the rough costs of one more digit, and of a value kept asBits.
	digitBits   = 3
	outlierBits = 56
)

// commonScale returns the largest scale among the values, and whether all are decimals. Missing is not.
func commonScale(values []point.Value) (scale int, allDecimal bool) {
	var scales uint64
	for _, v := range values {
		_, scale, ok := v.Decimal()
		if !ok {
			return 0, false
		}
		scales |= 1 << (scale & 15)
	}
	return max(bits.Len64(scales), 1) - 1, true
}

// scaleUp turns decimals into integers at a scale of at least theirs, and at most plainScale.
func scaleUp(list []int64, values []point.Value, scale int) {
	var units [16]int64
	for own := range scale + 1 {
		units[own] = point.Pow10[scale-own]
	}
	list = list[:len(values)]
	for i, v := range values {
		mantissa, own, _ := v.Decimal()
		list[i] = mantissa * units[own&15]
	}
}

// Most readings have a mantissa in a small range, so their Values are looked up. Stripping the trailing zeros
// of each would cost as much as the rest of decoding.
const (
	lowestUsual = -1 << 12
	usualCount  = 1 << 15
)

var usualValues = sync.OnceValue(func() *[plainScale + 1][usualCount]point.Value {
	tables := new([plainScale + 1][usualCount]point.Value)
	for scale := range tables {
		for i := range usualCount {
			tables[scale][i] = point.FromDecimal(int64(i+lowestUsual), scale)
		}
	}
	return tables
})

// scaledDown undoes scaleUp for one integer. usual is the table of its scale.
func scaledDown(usual *[usualCount]point.Value, n int64, scale int) point.Value {
	if index := uint64(n - lowestUsual); index < usualCount {
		return usual[index]
	}
	return point.FromDecimal(n, scale)
}

func scaleDown(values []point.Value, list []int64, scale int) {
	usual := &usualValues()[scale]
	for i, n := range list[:len(values)] {
		values[i] = scaledDown(usual, n, scale)
	}
}

func (c *Codec) writeValues(values []point.Value) {
	scale, allDecimal := commonScale(values)
	if !c.writer.flag(allDecimal && scale <= plainScale) {
		c.writeMixed(values)
		return
	}
	list := c.lists[0][:len(values)]
	scaleUp(list, values, scale)
	c.writer.bits(uint64(scale), plainScaleBits)
	c.writeWalk(list)
}

func (c *Codec) readValues(values []point.Value) {
	if !c.reader.flag() {
		c.readMixed(values)
		return
	}
	// This is readWalk and scaleDown in one pass, since nearly every value that is read comes this way.
	scale := int(c.reader.bits(plainScaleBits))
	usual, n := &usualValues()[scale], c.reader.number()
	codes, factor := c.readCodes(len(values) - 1)
	values[0], values = scaledDown(usual, n, scale), values[1:]
	for i, code := range codes[:len(values)] {
		n += varint.Unzigzag(code) * factor
		values[i] = scaledDown(usual, n, scale)
	}
}

// cheapestScale weighs the digits that a scale adds to every decimal against the decimals that it leaves out.
func cheapestScale(values []point.Value) (best int) {
	var byScale [16]int
	decimals := 0
	for _, v := range values {
		if _, scale, ok := v.Decimal(); ok {
			byScale[scale]++
			decimals++
		}
	}
	least, held := decimals*outlierBits+1, 0
	for scale := range point.MaxScale + 1 {
		held += byScale[scale]
		if cost := held*scale*digitBits + (decimals-held)*outlierBits; cost < least {
			best, least = scale, cost
		}
	}
	return best
}

// writeMixed writes how each value is kept, then the scaled ones, then the others.
func (c *Codec) writeMixed(values []point.Value) {
	scale := cheapestScale(values)
	kinds, scaled, others := c.lists[0][:len(values)], c.lists[1][:0], c.lists[2][:0]
	for i, v := range values {
		mantissa, own, ok := v.Decimal()
		switch {
		case v == point.Missing:
			kinds[i] = asMissing
		case ok && own <= scale && fitsScaled(mantissa, scale-own):
			kinds[i], scaled = asScaled, append(scaled, mantissa*point.Pow10[scale-own])
		default:
			kinds[i], others = asBits, append(others, int64(v))
		}
	}
	c.writer.count(uint(scale), 3)
	c.writeLevel(kinds)
	c.writeWalk(scaled)
	c.writeWalk(others)
}

func fitsScaled(mantissa int64, digits int) bool {
	high, low := bits.Mul64(uint64(max(mantissa, -mantissa)), uint64(point.Pow10[digits]))
	return high == 0 && low < 1<<63
}

func (c *Codec) readMixed(values []point.Value) {
	scale, kinds := int(c.reader.count(3, point.MaxScale)), c.lists[0][:len(values)]
	c.readLevel(kinds)
	var counts [4]int
	for _, kind := range kinds {
		counts[kind&3]++
	}
	scaled, others := c.lists[1][:counts[asScaled]], c.lists[2][:counts[asBits]]
	c.readWalk(scaled)
	c.readWalk(others)
	for i, kind := range kinds {
		switch kind & 3 {
		case asScaled:
			values[i], scaled = point.FromDecimal(scaled[0], scale), scaled[1:]
		case asBits:
			values[i], others = point.Value(others[0]), others[1:]
			if _, own, ok := values[i].Decimal(); ok && own > point.MaxScale {
				c.reader.bad = true
			}
		default:
			values[i] = point.Missing
		}
	}
}
