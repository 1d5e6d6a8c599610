package summary

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// The causes for which the new points of an occupied bucket are refused.
const (
	otherSummary = "the cold bucket has another summary, which may have some of these points already; to change it, replace all of its points"
	fewerPoints  = "the cold bucket has more points than these; a replacement needs all of them"
	omittedField = "the cold bucket has a field that these points lack, so they must be exactly as many as it has"
	fewerValues  = "the cold bucket has more values of a field than these points; give all of them, or none"
	loneLeap     = "a register of these points leaps or breaks within the cold bucket, so they must give all of its fields"
	mayRepeat    = "the cold bucket has the summary of these points, but went cold before cluster format 4 and has no timestamps; " +
		"give --assume-repeats if they are its readings, and not others of equal value"
	otherTimes = "the cold bucket has, or may have, a value at a timestamp at which these points have none, and a replacement would drop it; " +
		"give that value too, or delete the bucket first; one that went cold before cluster format 4 has no timestamps to go by"
)

// judge holds the scratch space for deciding what becomes of an occupied bucket.
type judge struct {
	*Revision
	// source has the new points of the bucket, among others.
	source source
	cutter *summarizer
	// assuming is set while equal figures stand in for timestamps, and assumed once that was needed.
	assuming, assumed bool
}

// decide returns the rows that a bucket has after its new points, or why those are refused.
func (j *judge) decide(old, fresh rows, posted []int64) (result rows, refusal string) {
	j.assuming, j.assumed = true, false
	result, refusal = j.compare(old, fresh, posted)
	if refusal != "" || !j.assumed || j.AssumeRepeats {
		return result, refusal
	}
	// Its edge, its flows or its sender may show the timestamps all the same.
	j.assuming = false
	if result, refusal = j.compare(old, fresh, posted); refusal != "" {
		refusal = mayRepeat
	}
	return result, refusal
}

func (j *judge) compare(old, fresh rows, posted []int64) (_ rows, refusal string) {
	given, aligned := fresh.valued(), sameParts(old, fresh)
	named := j.names(old, given) || j.hasOnly(old, posted)
	if named && aligned && sameFigures(old, fresh, given, j.Replace) {
		return old, ""
	}
	switch {
	case j.Replace:
	case named && sameTotals(old, fresh, given):
		return old, ""
	case named && (j.hasOnly(old, posted) || j.Forgetful && j.hasSome(old)):
		return fresh, ""
	default:
		return old, otherSummary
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
	switch {
	case !named:
		return old, otherTimes
	case omitted == 0:
		return fresh, ""
	}
	return j.combine(old, omitted)
}

// hasSome reports whether each of a bucket's rows is the summary of some of the new points, timestamps included.
func (j *judge) hasSome(old rows) bool {
	for row := old.from; row < old.to; row++ {
		start, part := block.PartAt(old.times[row])
		stamps, found := old.stampsAt(row), false
		if stamps.first == 0 && part != block.Edge {
			return false
		}
		from, to := j.within(old, row)
		for times := range stamps.among(start, tickOf(j.Bucket), j.source.Times[from:to], int(old.counts[row])) {
			if found = j.hasOnly(rows{old.table, row, row + 1}, times); found {
				break
			}
		}
		if !found {
			return false
		}
	}
	return true
}

// hasOnly reports whether a bucket's rows are the summary of just those new points that have some timestamps.
func (j *judge) hasOnly(old rows, times []int64) bool {
	s := &j.source
	if int64(len(times)) != old.points() || old.valued()&^s.Fields != 0 {
		return false
	}
	for field := range s.Fields.All() {
		if s.totalAt(field, times) != old.total(field) {
			return false
		}
	}
	return true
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

func (r rows) total(field int) total {
	var all block.Total
	if r.has.Has(field) {
		r.fields[field].addTo(&all, r.from, r.to)
	}
	return totalOf(&all)
}

func totalOf(all *block.Total) (t total) {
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

// showsOtherValues reports whether buckets with the same parts were made of other values of a field. Flows that were made by different
// kinds differ anyway, and are not compared.
func showsOtherValues(a, b rows, field int) bool {
	if !sameFigures(a, b, point.FieldSet(0).With(field), false) {
		return true
	}
	for i, j := a.from, b.from; i < a.to; i, j = i+1, j+1 {
		f, g := flowAt(&a.fields[field], i), flowAt(&b.fields[field], j)
		if f.Known > 0 && g.Known > 0 && f.Quantity == g.Quantity && f != g {
			return true
		}
	}
	return false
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

// combine returns a bucket with some fields of the stored rows, and all those of the new points, which are as many. Those are cut into
// the stored parts, so that the kept fields stay just as they are. That is refused if a register needs another cut.
func (j *judge) combine(old rows, kept point.FieldSet) (_ rows, refusal string) {
	if j.cutter == nil {
		j.cutter = newSummarizer(j.Bucket, j.Kinds, j.Bare)
	}
	s, t, times := j.cutter, &j.cutter.rows, j.source.Times
	t.reset()
	s.start = old.start()
	from, _ := slices.BinarySearch(times, s.start)
	for row := old.from; row < old.to; row++ {
		_, part := block.PartAt(old.times[row])
		to := from + int(old.counts[row])
		if s.stopAtStep(&j.source.Points, from, to) < to {
			return old, loneLeap
		}
		s.addPoints(&j.source.Points, from, to, true)
		if s.mixed = slices.ContainsFunc(j.source.moves, point.Span{From: times[from] + 1, To: times[to-1] + 1}.Contains); part == block.Whole {
			s.mixed, s.stamps = true, stamps{}
		}
		s.endRow(part)
		from = to
	}
	t.pad()
	t.has &^= kept
	for field := range kept.All() {
		t.field(field).extend(&old.fields[field], old.from, old.to)
	}
	return rows{t, 0, len(t.times)}, ""
}
