package summary

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

// A row of a tile's hours keeps the joined flows of its buckets, so that a year's energy need not read those. See journal/energy.md.

// dropUnjoinable takes the flows from each field that has no kind, or has a row with no flow, and returns those fields.
func (t *table) dropUnjoinable(kinds []point.FieldKind) (dropped point.FieldSet) {
	for field := range t.has.All() {
		if f := &t.fields[field]; field >= len(kinds) || kinds[field].Quantity == 0 || !f.hasAllFlows() {
			f.flows, dropped = f.flows[:0], dropped.With(field)
		}
	}
	return dropped
}

func (f *figures) hasAllFlows() bool {
	for row, count := range f.counts {
		if count > 0 && (row >= len(f.flows) || f.flows[row].Known == 0) {
			return false
		}
	}
	return true
}

// cutAtGaps divides the runs of rows that have the given ends, before each flow that is energy.Unjoinable.
func (t *table) cutAtGaps(ends []int, kinds []point.FieldKind) []int {
	runs := len(ends)
	for field := range t.has.All() {
		if flows := t.fields[field].flows; len(flows) > 0 {
			ends = energy.Unjoinable(ends, kinds[field], flows)
		}
	}
	if len(ends) > runs {
		slices.Sort(ends)
	}
	return slices.Compact(ends)
}

// joinFlows makes one flow of each run of rows.
func (f *figures) joinFlows(kind point.FieldKind, ends []int) {
	f.flows = padded(f.flows, ends[len(ends)-1])
	joined, from := energy.NewFlowBuilder(kind), 0
	for row, to := range ends {
		for ; from < to; from++ {
			joined.AddFlow(&f.flows[from])
		}
		f.flows[row] = joined.Take()
	}
}
