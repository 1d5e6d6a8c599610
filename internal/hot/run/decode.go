package run

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/veltra-grid/wattshed/internal/point"
)

// column reads what appendColumn wrote.
type column struct {
	packed []byte
	least  int64
	width  uint
}

func (c *column) parse(d *decoder, rows int) {
	zigzag := d.number()
	c.least, c.width = int64(zigzag>>1)^-int64(zigzag&1), uint(d.below(65))
	if c.packed = d.take((rows*int(c.width) + 7) / 8); !d.bad {
		c.packed = c.packed[:len(c.packed)+slack]
	}
}

// unpack sets excesses to those of the rows from first on.
func (c *column) unpack(excesses []uint64, first int) []uint64 {
	if c.width == 0 {
		clear(excesses)
		return excesses
	}
	packed, width, mask := c.packed, c.width, uint64(1)<<c.width-1
	for i, bit := 0, uint(first)*width; i < len(excesses); i, bit = i+1, bit+width {
		excesses[i] = binary.LittleEndian.Uint64(packed[bit/8:bit/8+8]) >> (bit & 7) & mask
	}
	return excesses
}

type valueColumn struct {
	column
	scale      int
	exceptions []byte
}

// commonValues holds the Values of small mantissas by scale. Working one out takes a branch on whether it ends
// in a zero, which is often mispredicted.
var commonValues = sync.OnceValue(func() *[point.MaxScale + 1][]point.Value {
	var values [point.MaxScale + 1][]point.Value
	for scale := range values[:4] {
		values[scale] = make([]point.Value, 1<<14)
		for mantissa := range values[scale] {
			values[scale][mantissa] = point.FromDecimal(int64(mantissa), scale)
		}
	}
	return &values
})

// convert sets every width-th of the cells to the value of an excess.
func (c *valueColumn) convert(cells []point.Value, width int, excesses []uint64) {
	listed, least, common := uint64(len(c.exceptions)/8), uint64(c.least), commonValues()[c.scale]
	for i, excess := range excesses {
		switch mantissa := least + excess; {
		case excess < listed:
			cells[i*width] = point.Value(binary.LittleEndian.Uint64(c.exceptions[8*excess:]))
		case mantissa < uint64(len(common)):
			cells[i*width] = common[mantissa]
		default:
			cells[i*width] = point.FromDecimal(int64(mantissa), c.scale)
		}
	}
}

// page is a parsed page.
type page struct {
	rows                    int
	gaps, partitions, times column
	timeBase, timeUnit      int64
	values                  []valueColumn
	scratch                 [pageRows]uint64
}

// parse reports whether data, which must have slack after it, is a page with the given number of fields.
func (p *page) parse(data []byte, fields int) bool {
	if len(data) == 0 {
		return false
	}
	d := decoder{rest: data[1:]}
	p.rows = int(data[0]) + 1
	p.gaps.parse(&d, p.rows)
	p.partitions.parse(&d, p.rows)
	p.timeBase, p.timeUnit = int64(d.number()), timeUnits[d.below(len(timeUnits))]
	p.times.parse(&d, p.rows)
	p.values = slices.Grow(p.values[:0], fields)[:fields]
	for field := range p.values {
		c := &p.values[field]
		c.scale = d.below(point.MaxScale + 1)
		c.exceptions = d.take(8 * d.below(pageRows+1))
		c.parse(&d, p.rows)
	}
	return !d.bad && len(d.rest) == 0
}

// decodeRanks sets the rank of each row, given the first.
func (p *page) decodeRanks(ranks *[pageRows]uint32, rank uint32) {
	for i, gap := range p.gaps.unpack(p.scratch[:p.rows], 0) {
		rank += uint32(gap)
		ranks[uint8(i)] = rank
	}
}

// decode appends the rows [from, to) to dst.
func (p *page) decode(dst *Rows, from, to int) {
	cells, width, scratch := dst.extend(to-from), dst.width, p.scratch[:to-from]
	base, unit := p.timeBase+p.times.least*p.timeUnit, p.timeUnit
	for i, excess := range p.times.unpack(scratch, from) {
		cells[i*width+timeCell] = point.Value(base + int64(excess)*unit)
	}
	least := uint64(p.partitions.least)
	for i, excess := range p.partitions.unpack(scratch, from) {
		cells[i*width+partitionCell] = point.Value(least + excess)
	}
	for field := range p.values {
		c := &p.values[field]
		c.convert(cells[valueCells+field:], width, c.unpack(scratch, from))
	}
}
