package annex

import (
	"math"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// These stand in the postedColumn of a row that has no date of its own.
const (
	// punctual marks a new point that came on time, and is in an annex only because an edit has claimed its time.
	punctual = -1
	// unchanged marks a row that gives its point a new version and no new value. The change feed leaves it out.
	unchanged = -2
)

// justAfter returns the first posted time that is above a time.
func justAfter(time int64) int64 {
	return point.AlignDown(time, catalog.PostedUnit) + catalog.PostedUnit
}

// dating gives the rows of one posting their postedColumn.
type dating struct {
	date int64 // 0 in a group that has no dates yet
	// A new point from onTimeFrom on is punctual, and punctualFrom is the earliest so far.
	onTimeFrom, punctualFrom int64
}

// dating returns that of the posting which follows a catalog's.
func (g Closed) dating(b *Batch, c *catalog.Catalog) dating {
	if c.Format < cluster.Format4 && c.Dated == 0 {
		return dating{}
	}
	d := dating{date: justAfter(max(b.Now, g.Floor, c.Dated) - 1), onTimeFrom: max(g.Floor, 1)}
	if b.LastAttempt {
		d.onTimeFrom = math.MaxInt64
	}
	return d
}

// column returns the postedColumn of a row. One that is stamped ahead waits for its timestamp, where the feed has any value that it replaces.
func (d *dating) column(time int64, prior point.FieldSet, state editState) int64 {
	switch {
	case d.date == 0:
		return 0
	case !state.changed:
		return unchanged
	case time >= d.onTimeFrom && prior == 0 && state.version == point.Version{}:
		if d.punctualFrom == 0 || time < d.punctualFrom {
			d.punctualFrom = time
		}
		return punctual
	}
	return max(0, justAfter(time)-d.date) / catalog.PostedUnit
}

// latestDate returns the bound for the rows of one of some files. If it has no dates, that is the first date which follows it.
func latestDate(f *File, files []*File) int64 {
	for i := 0; f.FirstDate == 0 && i < len(files); i++ {
		if files[i].FirstDate != 0 {
			return files[i].FirstDate
		}
	}
	return math.MaxInt64
}

// dateOf returns when the change feed gives a row, which is never if that is negative.
func (f *File) dateOf(time, column, latest int64) int64 {
	switch column {
	case punctual:
		return time
	case unchanged:
		return -1
	}
	date := f.Origin() + column*catalog.PostedUnit
	if date > latest {
		return max(latest, justAfter(time))
	}
	return date
}
