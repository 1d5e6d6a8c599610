package cold

import (
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// changes finds the notices of a revision: few ranges that have each bucket that it changes, and none that it keeps. A reader of the change
// feed may have the only raw points of those. The zero value ignores all that it is told.
type changes struct {
	bucket  int64
	notices []catalog.Notice
	// free is the time around the last notice's in which no bucket has been kept since its first meter. It is empty once one within has.
	free point.Span

	// The meter's buckets in pending have changed, and have no notice yet. It has kept none since keptUntil.
	meter     string
	pending   point.Span
	keptUntil int64
}

// note takes the times of some rows, which come in order of meter and time.
func (c *changes) note(meter []byte, times []int64, changed bool) {
	if c.bucket == 0 {
		return
	}
	if c.meter != string(meter) {
		c.settle(math.MaxInt64)
		c.meter, c.keptUntil = string(meter), 0
	}
	end := point.AlignDown(times[len(times)-1], c.bucket) + c.bucket
	switch {
	case changed && c.pending.Empty():
		c.pending = point.Span{From: point.AlignDown(times[0], c.bucket), To: end}
	case changed:
		c.pending.To = end
	case end > c.pending.To:
		first, _ := slices.BinarySearch(times, c.pending.To)
		c.narrow(times[first:])
		c.settle(times[first])
		c.keptUntil = end
	}
}

// narrow takes some kept times out of the free time.
func (c *changes) narrow(kept []int64) {
	if c.free.Empty() {
		return
	}
	last := c.notices[len(c.notices)-1]
	next, _ := slices.BinarySearch(kept, last.From)
	if next > 0 {
		c.free.From = max(c.free.From, kept[next-1]+1)
	}
	if next < len(kept) {
		c.free.To = min(c.free.To, kept[next])
	}
	if c.free.To < last.To {
		c.free = point.Span{}
	}
}

// settle gives the pending buckets a notice. Their meter keeps no row before the given time.
func (c *changes) settle(nextKept int64) {
	if c.pending.Empty() {
		return
	}
	keys := point.MeterRange(c.meter)
	n := catalog.Notice{Start: keys.Start, End: keys.End, From: c.pending.From, To: c.pending.To}
	if c.pending = (point.Span{}); c.free.From <= n.From && n.To <= c.free.To {
		c.notices[len(c.notices)-1] = c.notices[len(c.notices)-1].With(n)
		return
	}
	if len(c.notices) == catalog.MaxNotices {
		c.notices = catalog.JoinNotices(c.notices, catalog.MaxNotices/2)
	}
	c.notices, c.free = append(c.notices, n), point.Span{From: c.keptUntil, To: nextKept}
}

// all returns the notices, which are not nil.
func (c *changes) all() []catalog.Notice {
	c.settle(math.MaxInt64)
	return append([]catalog.Notice{}, c.notices...)
}
