package catalog

import (
	"cmp"
	"iter"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Notice tells the change feed's readers to drop some ids and time, and to read them afresh.
type Notice struct {
	Start  string `json:"start,omitempty"`
	End    string `json:"end,omitempty"`
	From   int64  `json:"from"`
	To     int64  `json:"to"`
	Posted int64  `json:"posted"`
	// Erased is set in that of an erasure, which needs no read. All that is stored there afterwards has a posting or a notice of its own.
	Erased bool `json:"-"`
	// ColdBelow is where the group's cold time ended when it took that erasure.
	ColdBelow int64 `json:"-"`
}

// Keys returns the notice's ids.
func (n Notice) Keys() point.KeyRange { return point.KeyRange{Start: n.Start, End: n.End} }

// With returns n, widened to cover another.
func (n Notice) With(other Notice) Notice {
	if n.End != "" && (other.End == "" || other.End > n.End) {
		n.End = other.End
	}
	n.Start, n.From, n.To, n.Posted = min(n.Start, other.Start), min(n.From, other.From), max(n.To, other.To), max(n.Posted, other.Posted)
	return n
}

// JoinNotices returns at most so many that cover all the given ones, by joining neighbours in the list. It reuses the slice.
func JoinNotices(notices []Notice, most int) []Notice {
	if len(notices) <= most {
		return notices
	}
	joined := notices[:0]
	for i, n := range notices {
		if at := i * most / len(notices); at < len(joined) {
			joined[at] = joined[at].With(n)
		} else {
			joined = append(joined, n)
		}
	}
	return joined
}

// MaxNotices is how many notices a catalog keeps apart. A wider one has its readers give up readings that no edit has changed, for summaries.
const MaxNotices = 1 << 15

// notify adds notices at a date. Past the limit it widens the last one instead, while no reader of the feed can have seen that.
func (c *Edited) notify(notices []Notice, date, floor int64) {
	// A reader must not drop for an erasure what it has read for a later replace.
	date = max(date, c.Erasures.LastPosted())
	c.Notices = slices.Clone(c.Notices)
	for _, n := range JoinNotices(slices.Clone(notices), max(1, MaxNotices-len(c.Notices))) {
		n.Posted = date
		if last := len(c.Notices) - 1; last >= MaxNotices && c.Notices[last].Posted >= floor {
			c.Notices[last] = c.Notices[last].With(n)
		} else {
			c.Notices = append(c.Notices, n)
		}
	}
}

// NoticesOf yields the notices, those of erasures included, that were posted in a span and touch a selector's meters.
func (c *Catalog) NoticesOf(sel point.Selector, posted point.Span) iter.Seq[Notice] {
	isNew := func(e *Erasure) bool { return posted.Contains(e.Posted) }
	return func(yield func(Notice) bool) {
		if !c.Erasures.selected(sel, isNew, func(e Erasure) bool { return c.tellOf(&e, yield) }) {
			return
		}
		for _, n := range c.Notices {
			if posted.Contains(n.Posted) && sel.Touches(n.Keys()) && !yield(n) {
				return
			}
		}
	}
}

// tellOf yields the notices of an erasure, and reports whether more are wanted. A cold bucket that it cuts stays whole, so that calls for a read.
func (c *Catalog) tellOf(e *Erasure, yield func(Notice) bool) bool {
	n := Notice{Start: e.Meter, End: point.MeterRange(e.Meter).End, From: e.From, To: e.To, Erased: true, ColdBelow: cmp.Or(e.Below, c.Below)}
	more := yield(n)
	for _, bound := range [...]int64{e.From, e.To} {
		if more && e.Cut && bound < n.ColdBelow && bound%c.Bucket != 0 {
			n.From, n.Erased = point.AlignDown(bound, c.Bucket), false
			n.To = n.From + c.Bucket
			more = yield(n)
		}
	}
	return more
}
