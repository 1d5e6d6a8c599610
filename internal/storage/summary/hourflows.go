package summary

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

// A row of a tile's hours keeps the joined flows of its buckets, so that a year's energy need not read those. See journal/energy.md.

// dropUnjoinable takes the flows from each field that has a row with no flow of its present kind, and returns those fields.
func (t *table) dropUnjoinable(kinds []point.FieldKind, changed point.FieldSet) (dropped point.FieldSet) {
	for field := range t.has.All() {
		if f := &t.fields[field]; field >= len(kinds) || !f.hasAllFlows(kinds[field].Quantity, changed.Has(field)) {
			f.flows, dropped = f.flows[:0], dropped.With(field)
		}
	}
	return dropped
}

func (f *figures) hasAllFlows(q point.Quantity, changed bool) bool {
	for row, count := range f.counts {
		if count == 0 {
			continue
		}
		if row >= len(f.flows) || f.flows[row].Known == 0 {
			return false
		}
		if made := f.flows[row].Quantity; made != q && (made != 0 || changed) {
			return false
		}
	}
	return q != 0
}

// cutAtGaps divides the runs of rows that have the given ends, before each flow that cannot join the one before.
func (t *table) cutAtGaps(ends []int, kinds []point.FieldKind) []int {
	runs := len(ends)
	for field := range t.has.All() {
		if f := &t.fields[field]; len(f.flows) > 0 {
			ends = f.appendCuts(ends, kinds[field])
		}
	}
	if len(ends) > runs {
		slices.Sort(ends)
	}
	return slices.Compact(ends)
}

func (f *figures) appendCuts(cuts []int, kind point.FieldKind) []int {
	joiner := energy.NewJoiner(kind)
	lows, highs := column.Scaled{Integers: f.columns[least], Scale: f.scale}, column.Scaled{Integers: f.columns[greatest], Scale: f.scale}
	for i := range f.flows {
		row := energy.Row{Flow: &f.flows[i], Count: f.counts[i]}
		if row.Flow.Known == 0 {
			continue
		}
		if kind.Quantity.IsTotal() {
			row.Least, row.Greatest = lows.At(i), highs.At(i)
		}
		if !joiner.Joins(row) && i > 0 {
			cuts = append(cuts, i)
		}
	}
	return cuts
}

// joinFlows makes one flow of each run of rows.
func (f *figures) joinFlows(kind point.FieldKind, ends []int) {
	f.flows = padded(f.flows, ends[len(ends)-1])
	joined, from := energy.NewFlowBuilder(kind, false), 0
	for row, to := range ends {
		for ; from < to; from++ {
			joined.AddFlow(&f.flows[from])
		}
		f.flows[row] = joined.Take()
	}
}
