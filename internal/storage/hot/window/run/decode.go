package run

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// page is a parsed page.
type page struct {
	pieces, steps       int
	firstRank           uint32
	gaps, lengths       column
	partitions          column
	times               columnPair
	timeBase            uint64
	firstUnit, stepUnit uint64
	values              []valueColumns

	listed bool                 // all of these are set
	ranks  [pageRows]uint32     // by piece
	starts [pageRows + 1]uint16 // the first row of each piece, and the number of rows
}

type columnPair struct{ firsts, steps column }

type valueColumns struct {
	columnPair
	scale          int
	exceptions     []byte
	firstException uint64 // its code
}

// layout maps the rows of some pieces to an array of the pieces' first numbers followed by their steps.
type layout struct {
	pieces int
	places []uint16 // by row
	steps  []int8   // by row: -1 if it has a step, and 0 if it is the first of its piece
}

// set lays out the pieces that start at the given rows. One more row is where the last one ends.
func (l *layout) set(starts []uint16) {
	l.pieces = len(starts) - 1
	rows := int(starts[l.pieces] - starts[0])
	// A piece gets four rows whatever its length, and the next overwrites what is too much.
	places, steps := resized(l.places, rows+3), resized(l.steps, rows+3)
	row, next := 0, uint16(l.pieces) // the place of the next step
	for piece := range l.pieces {
		length := int(starts[piece+1] - starts[piece])
		*(*[4]uint16)(places[row:]), *(*[4]int8)(steps[row:]) = [4]uint16{uint16(piece), next, next + 1, next + 2}, [4]int8{0, -1, -1, -1}
		for i := 4; i < length; i++ {
			places[row+i], steps[row+i] = next+uint16(i-1), -1
		}
		row, next = row+length, next+uint16(length-1)
	}
	l.places, l.steps = places[:rows], steps[:rows]
}

// scratch is the space for decoding, which any number of pages may share.
type scratch struct {
	layout  layout
	numbers [pageRows]uint64
}

// parse reports whether data, which must have slack after it, is a page with the given number of fields.
func (p *page) parse(data []byte, fields int, rank uint32) bool {
	d := varint.Reader{Rest: data}
	p.pieces = d.Below(pageRows) + 1
	steps := d.Below(pageRows - p.pieces + 1)
	p.steps, p.firstRank, p.listed = steps, rank, false
	p.gaps.parse(&d, p.pieces)
	p.lengths.parse(&d, p.pieces)
	p.partitions.parse(&d, p.pieces)
	p.timeBase, p.firstUnit = d.Uint(), d.Uint()
	p.times.firsts.parse(&d, p.pieces)
	p.stepUnit = d.Uint()
	p.times.steps.parse(&d, steps)
	p.values = slices.Grow(p.values[:0], fields)[:fields]
	for field := range p.values {
		p.values[field].parse(&d, p.pieces, steps)
	}
	return !d.Bad && len(d.Rest) == 0
}

// list sets the ranks and the starts of all the pieces, and reports whether they make sense.
func (p *page) list(s *scratch) bool {
	if p.listed {
		return true
	}
	rank := p.firstRank
	for piece, gap := range p.gaps.unpack(s.numbers[:p.pieces], 0) {
		if gap >= uint64(End-rank) {
			return false
		}
		rank += uint32(gap)
		p.ranks[piece] = rank
	}
	rows := uint64(0)
	for piece, length := range p.lengths.unpack(s.numbers[:p.pieces], 0) {
		if length-1 >= pageRows {
			return false
		}
		rows += length
		p.starts[piece+1] = uint16(rows)
	}
	p.starts[0], p.listed = 0, rows == uint64(p.pieces+p.steps)
	return p.listed
}

// within returns the pieces whose ranks are in [low, high). They must have been listed.
func (p *page) within(low, high uint32) (from, to int) {
	from, _ = slices.BinarySearch(p.ranks[:p.pieces], low)
	to, _ = slices.BinarySearch(p.ranks[from:p.pieces], high)
	return from, from + to
}

// locate returns the pieces of one rank, sets their starts, and reports whether they make sense. In a page that has nearly
// every meter, it adds up the columns before them by counting bits, which is far quicker than listing them.
func (p *page) locate(rank uint32, s *scratch) (from, to int, sound bool) {
	if p.listed || max(p.gaps.lows.width, p.lengths.lows.width) > maxSummedWidth || p.gaps.patches > maxSummedPatches {
		if !p.list(s) {
			return 0, 0, false
		}
		from, to = p.within(rank, rank+1)
		return from, to, true
	}
	rankOf := func(piece int) uint64 { return uint64(p.firstRank) + p.gaps.sum(piece+1) }
	from = sort.Search(p.pieces, func(piece int) bool { return rankOf(piece) >= uint64(rank) })
	for to = from; to < p.pieces && rankOf(to) == uint64(rank); {
		to++
	}
	if from == to {
		return from, to, true
	}
	start := p.lengths.sum(from)
	for i, length := range p.lengths.unpack(s.numbers[:to-from], from) {
		piece := from + i
		if start < uint64(piece) || start >= pageRows || length-1 >= pageRows || start+length > uint64(piece+1+p.steps) {
			return 0, 0, false
		}
		p.starts[piece], p.starts[piece+1], start = uint16(start), uint16(start+length), start+length
	}
	return from, to, true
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
func (p *page) decode(dst *Rows, from, to int, skip point.FieldSet, s *scratch) {
	if from == to {
		return
	}
	s.layout.set(p.starts[from : to+1])
	start := dst.Len()
	dst.Resize(start + len(s.layout.places))
	partitions, piece := p.partitions.unpack(s.numbers[:to-from], from), -1
	for row, step := range s.layout.steps {
		piece += 1 + int(step)
		dst.Partitions[start+row] = uint32(partitions[piece])
	}
	p.decodeTimes(dst.Times[start:], from, s)
	p.decodeValues(dst, start, from, skip, s)
}

// unpack sets the scratch's numbers to the firsts and the steps of the pieces in its layout, which begin with from.
func (p *page) unpack(c *columnPair, from int, s *scratch) (firsts, steps []uint64) {
	pieces := s.layout.pieces
	return c.firsts.unpack(s.numbers[:pieces], from), c.steps.unpack(s.numbers[pieces:len(s.layout.places)], int(p.starts[from])-from)
}

func (p *page) decodeTimes(times []int64, from int, s *scratch) {
	firsts, steps := p.unpack(&p.times, from, s)
	for i, first := range firsts {
		firsts[i] = p.timeBase + first*p.firstUnit
	}
	for i, step := range steps {
		steps[i] = step * p.stepUnit
	}
	places := s.layout.places
	hasStep, sum := s.layout.steps[:len(places)], uint64(0)
	times = times[:len(places)]
	for row, place := range places {
		sum = sum&uint64(hasStep[row]) + s.numbers[place%pageRows]
		times[row] = int64(sum)
	}
}

func (p *page) decodeValues(dst *Rows, start, from int, skip point.FieldSet, s *scratch) {
	for field := range p.values {
		if skip.Has(field) {
			continue
		}
		c := &p.values[field]
		firsts, _ := p.unpack(&c.columnPair, from, s)
		for i, first := range firsts {
			firsts[i] = varint.Zigzag(int64(first))
		}
		values, zero := dst.Values[field][start:], point.FromReduced(0, c.scale)
		if len(c.exceptions) == 0 {
			s.join(values, zero, mantissaMask)
			continue
		}
		s.join(values, 0, math.MaxUint64)
		listed := uint64(len(c.exceptions) / 8)
		for row, code := range values {
			values[row] = zero | code&mantissaMask
			if place := uint64(code) - c.firstException; place < listed {
				values[row] = point.Value(binary.LittleEndian.Uint64(c.exceptions[8*place:]))
			}
		}
	}
}

// join adds up the zigzag firsts and steps, and sets each value to zero with the masked bits of its sum.
func (s *scratch) join(values []point.Value, zero, mask point.Value) {
	places := s.layout.places
	hasStep, sum := s.layout.steps[:len(places)], int64(0)
	values = values[:len(places)]
	for row, place := range places {
		sum = sum&int64(hasStep[row]) + varint.Unzigzag(s.numbers[place%pageRows])
		values[row] = zero | point.Value(sum)&mask
	}
}
