package run

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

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

// page is a parsed page.
type page struct {
	pieces              int
	ranks               [pageRows]uint32     // by piece
	starts              [pageRows + 1]uint16 // the first row of each piece, and the number of rows
	partitions          column
	times               columnPair
	timeBase            uint64
	firstUnit, stepUnit uint64
	values              []valueColumns
}

type columnPair struct{ firsts, steps column }

type valueColumns struct {
	columnPair
	scale          int
	exceptions     []byte
	firstException uint64 // its code
}

// scratch is the space for decoding, which any number of pages may share.
type scratch struct {
	layout  layout
	numbers [pageRows]uint64
}

// parse reports whether data, which must have slack after it, is a page with the given number of fields.
func (p *page) parse(data []byte, fields int, rank uint32, s *scratch) bool {
	d := varint.Reader{Rest: data}
	p.pieces = d.Below(pageRows) + 1
	steps := d.Below(pageRows - p.pieces + 1)
	var gaps, lengths column
	gaps.parse(&d, p.pieces)
	lengths.parse(&d, p.pieces)
	p.partitions.parse(&d, p.pieces)
	p.timeBase, p.firstUnit = d.Uint(), d.Uint()
	p.times.firsts.parse(&d, p.pieces)
	p.stepUnit = d.Uint()
	p.times.steps.parse(&d, steps)
	p.values = slices.Grow(p.values[:0], fields)[:fields]
	for field := range p.values {
		p.values[field].parse(&d, p.pieces, steps)
	}
	if d.Bad || len(d.Rest) > 0 {
		return false
	}
	for piece, gap := range gaps.unpack(s.numbers[:p.pieces], 0) {
		rank += uint32(gap)
		p.ranks[piece] = rank
	}
	rows := uint64(0)
	for piece, length := range lengths.unpack(s.numbers[:p.pieces], 0) {
		if length-1 >= pageRows {
			return false
		}
		rows += length
		p.starts[piece+1] = uint16(rows)
	}
	return rows == uint64(p.pieces+steps)
}

func (c *valueColumns) parse(d *varint.Reader, pieces, steps int) {
	c.scale, c.exceptions = d.Below(point.MaxScale+1), nil
	if count := d.Below(pageRows + 1); count > 0 {
		c.firstException = uint64(d.Int())
		c.exceptions = d.Take(8 * count)
	}
	c.firsts.parse(d, pieces)
	c.steps.parse(d, steps)
}

// decode appends the rows of the pieces [from, to) to dst.
func (p *page) decode(dst *Rows, from, to int, s *scratch) {
	s.layout.set(p.starts[from : to+1])
	rows, firstStep := len(s.layout.places), int(p.starts[from])-from
	cells, width := dst.extend(rows), dst.width
	firsts, steps := s.numbers[:to-from], s.numbers[to-from:rows]

	p.partitions.unpack(firsts, from)
	clear(steps)
	s.join(cells[partitionCell:], width)

	for i, first := range p.times.firsts.unpack(firsts, from) {
		firsts[i] = p.timeBase + first*p.firstUnit
	}
	for i, step := range p.times.steps.unpack(steps, firstStep) {
		steps[i] = step * p.stepUnit
	}
	s.join(cells[timeCell:], width)

	for field := range width - valueCells {
		c := &p.values[field]
		c.firsts.unpack(firsts, from)
		for i, step := range c.steps.unpack(steps, firstStep) {
			steps[i] = uint64(varint.Unzigzag(step))
		}
		s.join(cells[valueCells+field:], width)
		c.convert(cells[valueCells+field:], width)
	}
}

// join adds up the first numbers and the steps, into every width-th of the cells.
func (s *scratch) join(cells []point.Value, width int) {
	hasStep, sum := s.layout.steps[:len(s.layout.places)], uint64(0)
	for row, place := range s.layout.places {
		sum = sum&uint64(hasStep[row]) + s.numbers[place%pageRows]
		cells[row*width] = point.Value(sum)
	}
}

// convert turns every width-th of the cells from a code into its value.
func (c *valueColumns) convert(cells []point.Value, width int) {
	first, listed, common := c.firstException, uint64(len(c.exceptions)/8), commonValues()[c.scale]
	for at := 0; at < len(cells); at += width {
		switch code := uint64(cells[at]); {
		case code-first < listed:
			cells[at] = point.Value(binary.LittleEndian.Uint64(c.exceptions[8*(code-first):]))
		case code < uint64(len(common)):
			cells[at] = common[code]
		default:
			cells[at] = point.FromDecimal(int64(code), c.scale)
		}
	}
}
