package energy

import (
	"slices"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Confined is an Integrator for a reader who may see only some of a meter's time. It passes over the readings of any
// other, since a share of a step would give them away. One at the very end of a span counts: it only says what was used within that.
type Confined struct {
	Integrator
	// Own has that time for the meter in hand, as whole cold buckets, in order and apart. It must be set before Begin.
	Own []point.Span
}

// spanAt returns the first of some spans that ends at a time or later, which is empty if there is none.
func spanAt(spans []point.Span, t int64) point.Span {
	if i := sort.Search(len(spans), func(i int) bool { return spans[i].To >= t }); i < len(spans) {
		return spans[i]
	}
	return point.Span{}
}

// leavesOwn reports whether some of the time between two readings is hidden. They then make no step.
func (f *Facts) leavesOwn(from, to int64) bool { return len(f.Own) > 1 && spanAt(f.Own, from).To < to }

// Begin implements Integrator.
func (c *Confined) Begin(facts Facts) {
	facts.Own = c.Own
	c.Integrator.Begin(facts)
}

// AddPoints implements Integrator.
func (c *Confined) AddPoints(times []int64, values column.Scaled) {
	for _, own := range c.Own {
		from, _ := slices.BinarySearch(times, own.From)
		if to := sort.Search(len(times), func(i int) bool { return times[i] > own.To }); from < to {
			c.Integrator.AddPoints(times[from:to], column.Scaled{Integers: values.Integers[from:to], Scale: values.Scale})
		}
	}
}

func (c *Confined) addPoint(r point.Reading) {
	c.AddPoints([]int64{r.Time}, column.Scaled{Integers: []int64{int64(r.Value)}, Scale: column.AsValues})
}

// Suits implements Integrator.
func (c *Confined) Suits(row *Row) bool {
	first, last := row.Flow.Ends[0].Time, row.Flow.Last().Time
	own := spanAt(c.Own, first)
	return own.Empty() || last < own.From || own.Contains(first) && own.Contains(last) && c.Integrator.Suits(row)
}

// AddRow implements Integrator.
func (c *Confined) AddRow(row *Row) {
	if first := row.Flow.Ends[0].Time; spanAt(c.Own, first).Contains(first) {
		c.Integrator.AddRow(row)
	} else {
		c.addPoint(row.Flow.Ends[0])
	}
}

// Guess implements Integrator.
func (c *Confined) Guess(f *point.FieldSummaries, from int, stored []int64) {
	start, part := block.PartAt(stored[0])
	if spanAt(c.Own, start).Contains(start) {
		c.Integrator.Guess(f, from, stored)
	} else if part == block.Edge {
		c.addPoint(point.Reading{Time: start, Value: f.Min[from]})
	}
}
