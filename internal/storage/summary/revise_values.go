package summary

import (
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

// contradicts reports whether the new points, which name a bucket's stored ones, cannot be the values of a field that its rows were made
// of. It goes by the stored parts, since a kind, a partition or another field may cut the same values elsewhere.
func (j *judge) contradicts(old rows, field int) bool {
	s := &j.source
	if !s.Fields.Has(field) || !old.has.Has(field) {
		return false
	}
	for row := old.from; row < old.to; row++ {
		part, flow := rows{old.table, row, row + 1}, flowAt(&old.fields[field], row)
		for _, end := range flow.Ends[:flow.Known] {
			if at, found := slices.BinarySearch(s.Times, end.Time); found && s.column(field).At(at) != end.Value {
				return true
			}
		}
		from, to := j.within(old, row)
		if flow.Known > 0 {
			from, to = s.between(flow.Ends[0].Time, flow.Last().Time+1)
		}
		// If there are more, some are another part's.
		if times := s.timesOf(field, from, to); int64(len(times)) == part.values(field) &&
			(s.totalAt(field, times) != part.total(field) || !s.mayGive(flow, field, from, to)) {
			return true
		}
	}
	return false
}

// mayGive reports whether a range of the points may have given a field's Flow. The rate and slack that made it are not stored, but they
// leave no trace in a Flow with no breaks.
func (s *source) mayGive(flow point.Flow, field, from, to int) bool {
	if flow.Quantity == 0 || flow.Breaks > 0 {
		return true
	}
	b, c := energy.NewFlowBuilder(point.FieldKind{Quantity: flow.Quantity, Slack: math.Inf(1)}, false), s.column(field)
	b.Add(s.Times[from:to], column.Scaled{Integers: c.Integers[from:to], Scale: c.Scale})
	return b.Take() == flow
}
