package summary

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// A meter that reports less often than once a bucket has a row for each point, whose figures are all that point's value.

// leastLone is how many such points must follow each other for addLone to pay.
const leastLone = 4

// addLone adds the rows of the points from an index on that are alone in their buckets, a column at a time, and returns how many those are.
// No bucket may be open. It leaves the last point, since the next piece may have more of its bucket.
func (s *summarizer) addLone(p *column.Points, from int) (added int) {
	times, t := p.Times[from:], &s.rows
	held, start := len(t.times), point.AlignDown(times[0], s.bucket)
	t.stamps = padded(t.stamps, held)
	// Regular times need no division, since their buckets are the same step apart.
	for step := s.bucket; added+1 < len(times) && times[added+1]-start >= s.bucket; added++ {
		part := block.Rest
		if times[added] == start {
			part = block.Edge
		}
		if uint64(times[added+1]-start-step) >= uint64(s.bucket) {
			step = point.AlignDown(times[added+1], s.bucket) - start
		}
		t.stamps = append(t.stamps, stamps{}.with(start, tickOf(s.bucket), times[added:added+1]))
		t.times, start = append(t.times, start+int64(part)), start+step
	}
	if added < leastLone {
		t.times, t.stamps = t.times[:held], t.stamps[:held]
		return 0
	}
	t.counts = appendOnes(t.counts, added)
	columns := p.Columns
	for field := range p.Fields.All() {
		c := column.Scaled{Integers: columns[0].Integers[from : from+added], Scale: columns[0].Scale}
		if columns = columns[1:]; s.setLone(field, times, c) {
			f := t.field(field)
			f.pad(held)
			f.extend(&s.lone, 0, added)
		}
	}
	return added
}

func appendOnes(list []int64, n int) []int64 {
	list = slices.Grow(list, n)[:len(list)+n]
	for i := len(list) - n; i < len(list); i++ {
		list[i] = 1
	}
	return list
}

// setLone makes s.lone the figures of a row for each value of a column, and reports whether it has any value.
func (s *summarizer) setLone(field int, times []int64, c column.Scaled) bool {
	f := &s.lone
	f.scale, f.counts, f.flows = c.Scale, appendOnes(f.counts[:0], len(c.Integers)), f.flows[:0]
	if c.Scale >= 0 && c.Scale <= maxScale && magnitude(c.Integers) < point.MantissaLimit {
		for i := range f.columns {
			f.columns[i] = append(f.columns[i][:0], c.Integers...)
		}
	} else {
		s.values = s.values[:0]
		for row := range c.Integers {
			if s.values = append(s.values, c.At(row)); s.values[row] == point.Missing {
				f.counts[row] = 0
			}
		}
		f.load(f.counts, [3][]point.Value{s.values, s.values, sumsOf(s.values)})
	}
	for row := 0; s.declared.Has(field) && row < len(c.Integers); row++ {
		s.flows[field].Add(times[row:row+1], column.Scaled{Integers: c.Integers[row : row+1], Scale: c.Scale})
		if flow := s.flows[field].Take(); flow.Known > 0 {
			f.flows = append(padded(f.flows, row), flow)
		}
	}
	return anyPoints(f.counts)
}

// sumsOf returns the sum of each value by itself. Only that of -0 differs from its value.
func sumsOf(values []point.Value) []point.Value {
	if !slices.Contains(values, point.NegativeZero) {
		return values
	}
	sums := slices.Clone(values)
	for i, v := range sums {
		if v == point.NegativeZero {
			sums[i] = point.Zero
		}
	}
	return sums
}
