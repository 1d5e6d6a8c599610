package summary

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// A summary does not keep its points' timestamps. So new points may take its place only on evidence that they name them all.

// names reports whether the new points have the timestamp of each of a bucket's stored ones, and there each of some fields that it has.
func (j *judge) names(old rows, given point.FieldSet) bool {
	s := &j.source
	for part := old; part.from < old.to; part.from = part.to {
		// Rows with no stamps may cover the same time, and are taken together.
		for part.to = part.from + 1; part.to < old.to && !old.isTimed(part.to-1) && !old.isTimed(part.to); {
			part.to++
		}
		from, to := j.within(old, part.from)
		fields, stamps := given&part.valued(), old.stampsAt(part.from)
		if !j.shows(part, stamps, part.points(), fields, s.Times[from:to]) && !part.endsAmong(s.Times[from:to]) {
			return false
		}
		for field := range fields.All() {
			times, only, own := s.timesOf(field, from, to), point.FieldSet(0).With(field), stamps
			if old.isSparse(field, part.from) {
				own.marks = old.fields[field].marksAt(part.from)
			}
			ends, found := part.ends(field, times)
			if count := part.values(field); found < ends || len(times) < to-from && ends < count && !j.shows(part, own, count, only, times) {
				return false
			}
		}
	}
	return true
}

// isTimed reports whether a row says where in its bucket it lies.
func (t *table) isTimed(row int) bool {
	_, part := block.PartAt(t.times[row])
	return part == block.Edge || t.stampsAt(row).first != 0
}

// within returns the range of the new points in the time that a stored row may cover.
func (j *judge) within(old rows, row int) (from, to int) {
	start, part := block.PartAt(old.times[row])
	span, stamps := point.Span{From: start, To: start + j.Bucket}, old.stampsAt(row)
	switch {
	case part == block.Edge:
		span.To = start + 1
	case stamps.first != 0:
		span = stamps.span(start, tickOf(j.Bucket)).Within(start+1, span.To)
	case part != block.Whole:
		span.From = start + 1
	}
	return j.source.between(span.From, span.To)
}

// shows reports whether so many stored points are among the new ones at some times: by their stamps or, lacking those, by the figures
// of some fields. An import has its figures compared in any case.
func (j *judge) shows(old rows, stored stamps, count int64, fields point.FieldSet, times []int64) bool {
	start, tick := old.start(), tickOf(j.Bucket)
	switch {
	case int64(len(times)) < count:
		return false
	case stored.first == 0 && old.isTimed(old.from):
		return true
	case stored.first == 0:
		j.assumed = true
		return j.assuming && (!j.Replace || int64(len(times)) == count && j.resembles(old, fields, times))
	case count == old.points():
		if all := (stamps{}).with(start, tick, times); all.first != stored.first || all.length != stored.length {
			return false
		}
	}
	for range stored.among(start, tick, times, int(count)) {
		return true
	}
	return false
}

// resembles reports whether the new points at some times have the stored figures of all of some fields, and are a series or vary.
// One field alone shows nothing, since it may have the same values in other readings.
func (j *judge) resembles(old rows, fields point.FieldSet, times []int64) (telling bool) {
	const series = 3
	for field := range fields.All() {
		stored := old.total(field)
		if j.source.totalAt(field, times) != stored {
			return false
		}
		telling = telling || len(times) >= series || stored.least != stored.greatest
	}
	return telling
}

// ends returns how many timestamps the flows of a field show, and how many of those are among some.
func (r rows) ends(field int, times []int64) (ends, found int64) {
	for row := r.from; row < r.to; row++ {
		flow := flowAt(&r.fields[field], row)
		for _, end := range flow.Ends[:flow.Known] {
			if _, among := slices.BinarySearch(times, end.Time); among {
				found++
			}
			ends++
		}
	}
	return ends, found
}

// endsAmong reports whether the flows of a field show all the rows' points to be at some timestamps.
func (r rows) endsAmong(times []int64) bool {
	for field := range r.valued().All() {
		if _, found := r.ends(field, times); found == r.points() {
			return true
		}
	}
	return false
}

// between returns the range of indexes of the points from start up to end.
func (s *source) between(start, end int64) (from, to int) {
	from, _ = slices.BinarySearch(s.Times, start)
	to, _ = slices.BinarySearch(s.Times[from:], end)
	return from, from + to
}

func (s *source) column(field int) *column.Scaled {
	return &s.Columns[(s.Fields & point.FirstFields(field)).Len()]
}

// timesOf returns the timestamps of those of a range of points that have a field of the source.
func (s *source) timesOf(field, from, to int) (times []int64) {
	c := s.column(field)
	if c.Scale != column.AsValues {
		return s.Times[from:to]
	}
	for i, value := range c.Values()[from:to] {
		if value != point.Missing {
			times = append(times, s.Times[from+i])
		}
	}
	return times
}

// totalAt returns the figures of a field of the source at some timestamps.
func (s *source) totalAt(field int, times []int64) total {
	var all block.Total
	for _, time := range times {
		if at, found := slices.BinarySearch(s.Times, time); found {
			all.Add([]point.Value{s.column(field).At(at)})
		}
	}
	return totalOf(&all)
}
