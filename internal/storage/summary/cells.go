package summary

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A level is how the rows that are coarser than buckets divide time. It returns the cell that holds a time, which is not negative.
type level func(t int64) (start, end int64)

func evenCells(width int64) level {
	return func(t int64) (start, end int64) { return t - t%width, t - t%width + width }
}

const quarter = int64(15 * time.Minute)

// oddMidnights marks the quarter-hours of the UTC day at which a day begins in a zone that is not a whole number of hours from UTC.
// It is part of the format. Zones of under 10,000 people are left out, and read buckets.
var oddMidnights = [day / quarter]bool{
	2*4 + 2: true, 3*4 + 2: true, // Newfoundland
	13*4 + 2: true, 14*4 + 2: true, // central Australia
	17*4 + 2: true, // Myanmar
	18*4 + 1: true, // Nepal
	18*4 + 2: true, // India and Sri Lanka
	19*4 + 2: true, // Afghanistan
	20*4 + 2: true, // Iran
}

// hourCells is the level of each meter's hours, which are also cut at the oddMidnights.
func hourCells(t int64) (start, end int64) {
	inside := func(q int64) bool { return q%4 != 0 && !oddMidnights[q%(day/quarter)] }
	first, next := t/quarter, t/quarter+1
	for inside(first) {
		first--
	}
	for inside(next) {
		next++
	}
	return first * quarter, next * quarter
}

// hourRows gives the steps of the rows of hours. The first nanosecond of each cell is a step of its own, so that windows which are
// open on the left fit too.
func hourRows(t int64) (start, end int64) {
	if start, end = hourCells(t); t == start {
		return t, t + 1
	}
	return start + 1, end
}

// serves reports whether totals with cells of a width give the same answer as buckets.
func (w Window) serves(width int64, sel *point.Selector) bool {
	cells := evenCells(width)
	return w.boundsFit(cells, sel) && (width == w.Bucket || w.stepsFit(cells, sel))
}

// hoursServe reports whether the file's hours give the same answer as its buckets.
func (f *footer) hoursServe(sel *point.Selector) bool {
	return f.Hourly != 0 && f.boundsFit(hourCells, sel) && f.stepsFit(hourCells, sel)
}

// past returns how far a time lies into its cell.
func (l level) past(t int64) int64 {
	start, _ := l(t)
	return t - start
}

// boundsFit reports whether the selector has steps, and its bounds cut no cell.
func (w Window) boundsFit(cells level, sel *point.Selector) bool {
	cuts := func(t int64) bool { return w.From < t && t < w.To && cells.past(t) != 0 }
	return sel.Steps != nil && !cuts(sel.From) && !cuts(sel.To)
}

// stepsFit reports whether the selector's steps cut no cell.
func (w Window) stepsFit(cells level, sel *point.Selector) bool {
	for t, to := max(sel.From, w.From), min(sel.To, w.To); t < to; {
		if _, t = sel.Steps(t); t < to && t%w.Bucket > 1 {
			t = point.AlignDown(t, w.Bucket) + w.Bucket // No row is stamped in between.
		}
		if t < to && cells.past(t) > 1 {
			return false
		}
	}
	return true
}
