package store

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
)

const (
	// The routers together may have as many points in flight as the group has stored in creditSpan of work.
	creditSpan = 200 * time.Millisecond
	// The best of the last creditSpans counts. So a stall does not cut the credit, which would leave the store
	// to its background work just when it has a backlog.
	creditSpans = 16
)

// credit works out how many points each router may have in flight to a group. The rest wait in the routers, where
// they can be shared out fairly, and refused before they have cost the group anything.
type credit struct {
	stored  [creditSpans]int // points, in the present span and the earlier ones
	span    int
	worked  time.Duration // in the present span
	since   time.Duration // the last answer, or the end of the last time with nothing to do
	flight  map[string]int
	flights int // their sum
}

// open adds to the points that a router has in flight.
func (c *credit) open(router string, points int) {
	if c.flight == nil {
		c.flight = map[string]int{}
	}
	c.flight[router] += points
	c.flights += points
	if c.flight[router] == 0 {
		delete(c.flight, router)
	}
}

// resume says that the group has had nothing to do until now.
func (c *credit) resume(now time.Duration) { c.since = now }

// observe counts calls that have just been stored.
func (c *credit) observe(calls []call, now time.Duration) {
	c.worked, c.since = c.worked+now-c.since, now
	if c.worked >= creditSpan {
		c.span, c.worked = (c.span+1)%creditSpans, 0
		c.stored[c.span] = 0
	}
	for _, call := range calls {
		c.stored[c.span] += call.points
	}
}

// grant returns a router's credit: what the others leave, and at least an equal share.
func (c *credit) grant(router string) int {
	all := max(slices.Max(c.stored[:]), batch.LeastCredit)
	return max(all-(c.flights-c.flight[router]), all/max(len(c.flight), 1), 1)
}
