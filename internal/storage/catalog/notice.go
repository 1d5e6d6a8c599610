package catalog

import (
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Notice tells the change feed's readers to read some ids and time afresh.
type Notice struct {
	Start  string `json:"start,omitempty"`
	End    string `json:"end,omitempty"`
	From   int64  `json:"from"`
	To     int64  `json:"to"`
	Posted int64  `json:"posted"`
}

// notify adds a notice at the leader's cluster time. It is never posted below the floor, where the feed is final.
func (c *Edited) notify(keys point.KeyRange, from, to, now, floor int64) {
	c.Notices = append(slices.Clip(c.Notices), Notice{keys.Start, keys.End, from, to, max(now, floor)})
}

// NoticesOf returns the notices, those of erasures included, that were posted in a span and touch a selector's meters.
func (c *Edited) NoticesOf(sel point.Selector, posted point.Span) (notices []Notice) {
	sel.From, sel.To = 0, math.MaxInt64
	for e := range c.Erasures.Touching(sel) {
		if posted.Contains(e.Posted) {
			notices = append(notices, Notice{e.Meter, point.MeterRange(e.Meter).End, e.From, e.To, e.Posted})
		}
	}
	for _, n := range c.Notices {
		if posted.Contains(n.Posted) && sel.Touches(point.KeyRange{Start: n.Start, End: n.End}) {
			notices = append(notices, n)
		}
	}
	return notices
}
