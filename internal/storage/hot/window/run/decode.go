package run

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/data/vector"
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

// scratch is the space for decoding, which any number of pages may share.
type scratch struct {
	// These describe the pieces that are being decoded.
	from, pieces, rows int
	starts             startBits

	numbers, steps [pageRows]uint64
}

// choose prepares to decode a page's pieces [from, to), at least one.
func (s *scratch) choose(p *page, from, to int) {
	s.from, s.pieces, s.rows = from, to-from, int(p.starts[to]-p.starts[from])
	s.starts.set(p.starts[from:to])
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
	s.choose(p, from, to)
	start := dst.Len()
	dst.Resize(start + s.rows)
	p.decodePartitions(dst.Partitions[start:], s)
	p.decodeTimes(dst.Times[start:], s)
	p.decodeValues(dst, start, skip, s)
}

func (p *page) decodePartitions(rows []uint32, s *scratch) {
	partitions, done := p.partitions.unpack(s.numbers[:s.pieces], s.from), 0
	for piece, partition := range partitions {
		if piece+1 < len(partitions) && partitions[piece+1] == partition {
			continue
		}
		for end := int(p.starts[s.from+piece+1] - p.starts[s.from]); done < end; done++ {
			rows[done] = uint32(partition)
		}
	}
}

// unpack sets the scratch's numbers and steps to those of the chosen pieces.
func (p *page) unpack(c *columnPair, s *scratch) (firsts, steps []uint64) {
	return c.firsts.unpack(s.numbers[:s.pieces], s.from), c.steps.unpack(s.steps[:s.rows-s.pieces], int(p.starts[s.from])-s.from)
}

func (p *page) decodeTimes(times []int64, s *scratch) {
	firsts, steps := p.unpack(&p.times, s)
	base, firstUnit, stepUnit := p.timeBase, p.firstUnit, p.stepUnit
	for i, first := range firsts {
		firsts[i] = base + first*firstUnit
	}
	for i, step := range steps {
		steps[i] = varint.Zigzag(int64(step * stepUnit))
	}
	vector.Join(times, s.numbers[:], s.steps[:], s.starts[:], 0, -1)
}

func (p *page) decodeValues(dst *Rows, start int, skip point.FieldSet, s *scratch) {
	for field := range p.values {
		if skip.Has(field) {
			continue
		}
		c := &p.values[field]
		p.unpack(&c.columnPair, s)
		values, zero := dst.Values[field][start:], point.FromReduced(0, c.scale)
		if len(c.exceptions) == 0 {
			vector.Join(values, s.numbers[:], s.steps[:], s.starts[:], zero, mantissaMask)
			continue
		}
		vector.Join(values, s.numbers[:], s.steps[:], s.starts[:], 0, math.MaxUint64)
		listed := uint64(len(c.exceptions) / 8)
		for row, code := range values {
			values[row] = zero | code&mantissaMask
			if place := uint64(code) - c.firstException; place < listed {
				values[row] = point.Value(binary.LittleEndian.Uint64(c.exceptions[8*place:]))
			}
		}
	}
}
