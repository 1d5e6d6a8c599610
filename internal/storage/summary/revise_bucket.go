package summary

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// The causes for which the new points of an occupied bucket are refused.
const (
	otherSummary = "the cold bucket has another summary; to change it, replace all of its points"
	fewerPoints  = "the cold bucket has more points than these; a replacement needs all of them"
	omittedField = "the cold bucket has a field that these points lack, so they must be exactly as many as it has"
	fewerValues  = "the cold bucket has more values of a field than these points; give all of them, or none"
)

// judge holds the scratch space for deciding what becomes of an occupied bucket.
type judge struct{ result table }

// decide returns the rows that a bucket has after its new points, or why those are refused.
func (j *judge) decide(old, fresh rows, replace bool) (_ rows, refusal string) {
	given, aligned := fresh.valued(), sameParts(old, fresh)
	if aligned && sameFigures(old, fresh, given, replace) {
		return old, ""
	}
	if !replace {
		if !sameTotals(old, fresh, given) {
			return old, otherSummary
		}
		return old, ""
	}
	omitted := old.valued() &^ given
	switch {
	case fresh.points() < old.points():
		return old, fewerPoints
	case fresh.points() > old.points() && omitted != 0:
		return old, omittedField
	}
	for field := range given.All() {
		if fresh.values(field) < old.values(field) {
			return old, fewerValues
		}
	}
	if omitted == 0 {
		return fresh, ""
	}
	return j.combine(old, omitted, fresh, aligned), ""
}

// values returns how many values of a field the rows stand for.
func (r rows) values(field int) int64 {
	if !r.has.Has(field) {
		return 0
	}
	return addUp(r.fields[field].counts[r.from:r.to])
}

// valued returns the fields of which the rows have a value.
func (r rows) valued() (fields point.FieldSet) {
	for field := range r.has.All() {
		if r.values(field) > 0 {
			fields = fields.With(field)
		}
	}
	return fields
}

// total is one field's figures for a whole bucket.
type total struct {
	count                int64
	least, greatest, sum point.Value
}

func (r rows) total(field int) (t total) {
	var all block.Total
	if r.has.Has(field) {
		r.fields[field].addTo(&all, r.from, r.to)
	}
	t.count, t.least, t.greatest, t.sum = all.Result()
	return t
}

// sameParts reports whether two buckets are cut into the same parts, with as many points in each.
func sameParts(a, b rows) bool {
	return slices.Equal(a.times[a.from:a.to], b.times[b.from:b.to]) && slices.Equal(a.counts[a.from:a.to], b.counts[b.from:b.to])
}

// sameFigures reports whether buckets with the same parts agree in some fields that b has, and if asked also in their flows.
func sameFigures(a, b rows, fields point.FieldSet, flows bool) bool {
	if fields&^a.has != 0 {
		return false
	}
	for field := range fields.All() {
		f, g := &a.fields[field], &b.fields[field]
		for i, j := a.from, b.from; i < a.to; i, j = i+1, j+1 {
			if f.counts[i] != g.counts[j] || f.counts[i] > 0 && !sameRow(f, i, g, j) || flows && flowAt(f, i) != flowAt(g, j) {
				return false
			}
		}
	}
	return true
}

func sameRow(f *figures, i int, g *figures, j int) bool {
	for c := range f.columns {
		a, b := column.Scaled{Integers: f.columns[c], Scale: f.scale}, column.Scaled{Integers: g.columns[c], Scale: g.scale}
		if (a.Scale != b.Scale || a.Integers[i] != b.Integers[j]) && a.At(i) != b.At(j) {
			return false
		}
	}
	return true
}

// flowAt returns a row's Flow, without what lies beyond its known ends.
func flowAt(f *figures, row int) (flow point.Flow) {
	if row < len(f.flows) {
		flow = f.flows[row]
		clear(flow.Ends[flow.Known:])
	}
	return flow
}

// sameTotals reports whether two buckets agree in their count and in some fields, however they are cut into parts.
func sameTotals(a, b rows, fields point.FieldSet) bool {
	for field := range fields.All() {
		if a.total(field) != b.total(field) {
			return false
		}
	}
	return a.points() == b.points()
}

// combine returns a bucket with some fields of the stored rows, and all those of the new ones. If their parts differ, it is stored
// whole, and has no flows.
func (j *judge) combine(old rows, kept point.FieldSet, fresh rows, aligned bool) rows {
	t := &j.result
	if t.reset(); aligned {
		t.extend(fresh.table, fresh.from, fresh.to)
		for field := range kept.All() {
			t.field(field).extend(&old.fields[field], old.from, old.to)
		}
		return rows{t, 0, len(t.times)}
	}
	t.times, t.counts = append(t.times, old.start()+int64(block.Whole)), append(t.counts, old.points())
	for field := range (kept | fresh.valued()).All() {
		all := fresh.total(field)
		if kept.Has(field) {
			all = old.total(field)
		}
		t.field(field).load([]int64{all.count}, [3][]point.Value{{all.least}, {all.greatest}, {all.sum}})
	}
	return rows{t, 0, 1}
}
