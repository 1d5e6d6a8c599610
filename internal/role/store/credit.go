package store

import (
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
)

const (
	// The routers together may have as many points in flight as the group lately stores in a span. That is tightSpan while its store has
	// no time to spare. One with ampleSpare waits for disks or links, and needs wideSpan to be kept busy.
	tightSpan, wideSpan, ampleSpare = 150 * time.Millisecond, 300 * time.Millisecond, 0.3
	// The least credit likewise goes from one part in tightLeast of batch.LeastCredit to all of it.
	tightLeast = 16
	// A stored point counts for less and less, and for a third after creditMemory.
	creditMemory = 500 * time.Millisecond
)

// credit works out how many points each router may have in flight to a group. The rest wait at the routers' doors, where
// they can be shared out fairly, and refused before they have cost the group anything.
//
// It counts by the clock, and not by the time that the group has worked, since a full store cannot see the calls that wait
// to be read. So the credit grows while calls take less than the span, and shrinks while they take more, whatever holds them up.
type credit struct {
	stored   float64 // the fading sum of points, as of storedAt
	storedAt time.Duration
	flight   map[string]int
	flights  int // their sum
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

// observe counts points that have just been stored.
func (c *credit) observe(points int, now time.Duration) {
	if c.stored > 0 {
		c.stored *= math.Exp(float64(c.storedAt-now) / float64(creditMemory))
	}
	c.stored += float64(points)
	c.storedAt = now
}

// grant returns a router's credit, given the part of the store's cores that is spare: what the other routers leave, and at least an equal share.
func (c *credit) grant(router string, spare float64) int {
	ease := min(spare/ampleSpare, 1)
	span := float64(tightSpan) + ease*float64(wideSpan-tightSpan)
	least := max(ease*ease, 1.0/tightLeast) * batch.LeastCredit
	all := int(max(c.stored*span/float64(creditMemory), least))
	return max(all-(c.flights-c.flight[router]), all/max(len(c.flight), 1), 1)
}
