package query

import (
	"math"
	"slices"
	"time"
	_ "time/tzdata" // A host may have no zone database of its own.

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// steps cuts time into the spans of summary rows: steps of width, one of which begins at offset, or, if width
// is 0, the gaps between bounds.
type steps struct {
	width, offset int64
	bounds        []int64
	// lag, if set, lets steps cut cold buckets. A bucket then counts in the step that holds its start plus lag.
	lag int64
	// parts is set if cold rows are stamped as stampParts does it. They then count where they are stamped, with no lag.
	parts bool
	// edged makes the first nanosecond of each step of width a step of its own.
	edged bool
}

// span returns the step that holds t, which they must cover.
func (s *steps) span(t int64) (start, end int64) {
	if s.width > 0 {
		start = t - (t-s.offset)%s.width
		if start > t {
			start -= s.width
		}
		end = start + min(s.width, math.MaxInt64-max(0, start))
		switch {
		case !s.edged:
			return start, end
		case t == start:
			return start, start + 1
		}
		return start + 1, end
	}
	i, exact := slices.BinarySearch(s.bounds, t)
	if !exact {
		i--
	}
	return s.bounds[i], s.bounds[i+1]
}

func (s *steps) lagOf(r *Rows) int64 {
	if r.Raw() || s.parts {
		return 0
	}
	return s.lag
}

// covers reports whether span is defined for every time from first to last.
func (s *steps) covers(first, last int64) bool {
	if s.width > 0 {
		return 0 <= s.offset && s.offset < s.width && first >= s.offset-s.width && last < math.MaxInt64
	}
	return len(s.bounds) > 1 && s.bounds[0] <= first && last < s.bounds[len(s.bounds)-1]
}

// fits reports whether no step ends inside a bucket between from and to.
func (s *steps) fits(bucket, from, to int64) bool {
	if s.lag > 0 {
		return s.lag < bucket
	}
	return s.width%bucket == 0 && s.offset%bucket == 0 &&
		!slices.ContainsFunc(s.bounds, func(t int64) bool { return from < t && t < to && t%bucket != 0 })
}

// roundDown and roundUp move t to a multiple of step, unless an int64 cannot hold that.
func roundDown(t, step int64) int64 { return min(t, point.AlignDown(t, step)) }

func roundUp(t, step int64) int64 {
	if t%step == 0 {
		return t
	}
	return max(t, point.AlignDown(t, step)+step)
}

// StepAt returns the step that holds a time. The group must have a Step or a Period.
func StepAt(g plan.Group, t int64) (start, end int64) {
	s := stepsOf(g, Extent{To: t + 1}, t)
	return s.span(t)
}

// calendarSteps returns the local periods that cover [from, to).
func calendarSteps(period plan.Period, zone *time.Location, from, to int64) steps {
	local := time.Unix(0, from).In(zone)
	year, month, day := local.Date()
	months, days := 0, 0 // in one period
	switch period {
	case plan.Day:
		days = 1
	case plan.Week:
		day, days = day-int(local.Weekday()+7-time.Monday)%7, 7
	case plan.Month:
		day, months = 1, 1
	case plan.Year:
		month, day, months = time.January, 1, 12
	}
	var bounds []int64
	for end := time.Unix(0, math.MaxInt64); len(bounds) < 2 || bounds[len(bounds)-1] < to; {
		start := DayStart(year, month, day, zone)
		if start.After(end) {
			bounds = append(bounds, math.MaxInt64)
			break
		}
		month, day = month+time.Month(months), day+days
		bounds = append(bounds, start.UnixNano())
	}
	// A zone that crossed the date line skipped a day.
	return steps{bounds: slices.Compact(bounds)}
}

// DayStart returns the first moment at which the zone's clocks show that date or a later one. Where clocks
// change at midnight, that hour is missing or repeated, and time.Date may pick either side.
func DayStart(year int, month time.Month, day int, zone *time.Location) time.Time {
	midnight := time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
	for t := midnight.Add(-24 * time.Hour).In(zone); ; {
		_, offset := t.Zone()
		start := midnight.Add(-time.Duration(offset) * time.Second)
		if start.Before(t) {
			return t
		}
		_, change := t.ZoneBounds()
		if !change.After(t) || start.Before(change) {
			return start
		}
		t = change
	}
}
