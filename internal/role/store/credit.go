package store

import (
	"maps"
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
)

// Credit is how many points a router may have in flight to a group. The rest wait at its door, where they can be shared out fairly,
// and refused before they have cost the group anything.
//
// A full store cannot see the calls that wait to be read, so it knows neither what is in flight nor how long it has been working.
// It knows what it has stored. So each router may have in flight what the group lately stores for it in a span of time. That grows
// while calls take less than the span, and shrinks while they take more, whatever holds them up. See journal/door.md.

const (
	// The span is tightSpan while the store has no time to spare. One with ampleSpare waits for disks or links, and needs wideSpan
	// to be kept busy.
	tightSpan, wideSpan, ampleSpare = batch.CreditSpan, 2 * batch.CreditSpan, 0.3
	// The least credit is batch.FirstCredit for an idle store, and falls to one part in tightLeast for a full one.
	tightLeast = 16
	// equalPart of the credit is dealt equally, so routers that all want more come to equal shares.
	equalPart = 0.2
	// A stored point counts for less and less, and for a third after creditMemory. A router is forgotten after callerMemory.
	creditMemory, callerMemory = 500 * time.Millisecond, 20 * time.Second
)

// credit counts what a group has lately stored, in all and for each router.
type credit struct {
	all      fadingSum
	byRouter map[string]fadingSum
	prunedAt time.Duration
}

// A fadingSum is a number of points as of some time.
type fadingSum struct {
	points float64
	at     time.Duration
}

func (s fadingSum) plus(points int, now time.Duration) fadingSum {
	if s.points > 0 {
		s.points *= math.Exp(float64(s.at-now) / float64(creditMemory))
	}
	return fadingSum{s.points + float64(points), now}
}

// observe counts a router's points that have just been stored.
func (c *credit) observe(router string, points int, now time.Duration) {
	if c.byRouter == nil {
		c.byRouter, c.prunedAt = map[string]fadingSum{}, now
	}
	c.all = c.all.plus(points, now)
	c.byRouter[router] = c.byRouter[router].plus(points, now)
	if now-c.prunedAt > callerMemory {
		c.prunedAt = now
		maps.DeleteFunc(c.byRouter, func(_ string, s fadingSum) bool { return now-s.at > callerMemory })
	}
}

// spareForCredit falls quickly and rises slowly. At a surge's onset, credit by the last second's time would queue for most of the next.
func spareForCredit(s *admit.Scheduler) float64 { return min(s.Spare(), s.SpareNow()) }

// grant returns a router's credit, given the part of the store's cores that is spare.
func (c *credit) grant(router string, spare float64) int {
	ease, routers := min(spare/ampleSpare, 1), max(len(c.byRouter), 1)
	span := float64(tightSpan) + ease*float64(wideSpan-tightSpan)
	share := (1-equalPart)*c.byRouter[router].points + equalPart*c.all.points/float64(routers)
	least := float64(batch.CreditFloor(routers, max(spare*spare, 1.0/tightLeast)))
	return int(max(share*span/float64(creditMemory), least, 1))
}

// loadOf returns the batch.Answer's Load, given the part of the store's cores that is spare.
func loadOf(spare float64) int {
	return min(max(1, int(math.Round(batch.FullLoad*(1-spare)))), batch.FullLoad)
}
