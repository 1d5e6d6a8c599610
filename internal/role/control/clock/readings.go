package clock

import (
	"math"
	"slices"
	"time"
)

// never is later than any timestamp, and leaves room to add a duration.
const never = math.MaxInt64 / 2

// Clocks is what the wall clocks of a set of nodes show at one moment.
type Clocks struct {
	// Shown has a time for each node that has been heard, in any order.
	Shown []int64
	// Count is the size of the set, silent nodes included.
	Count int
}

// Readings is all that the control leader has heard about the time, brought forward to one moment.
type Readings struct {
	// Control is the members of control. Nodes is every node that has a say, and Stores and Routers have those roles' times among those.
	Control, Nodes  Clocks
	Stores, Routers []int64
	// Counted is the latest cluster time that any node has reached by its monotonic clock.
	Counted int64
	// Carried is set if some node has run since it saw control at work, so that Counted leaves no time out.
	Carried bool
	// Unstopped is the earliest true time by the count of the leader's machine, or 0 if that has not run throughout.
	Unstopped int64
	// Borne is the latest timestamp for which a router has asked for the horizon.
	Borne int64
	// Uptime is how long the member of control that started last has run.
	Uptime time.Duration
}

// agreed returns the latest time that most of the nodes that were heard have reached, with most routers and a store among them, or 0.
func (r Readings) agreed() int64 {
	nodes, _ := heard(r.Nodes.Shown).middle()
	routers, _ := heard(r.Routers).middle()
	if len(r.Stores) == 0 || !r.Nodes.Quorate() {
		return 0
	}
	return min(nodes, routers, slices.Max(r.Stores))
}

// heard returns the set of just those nodes that show these times.
func heard(shown []int64) Clocks { return Clocks{Shown: shown, Count: len(shown)} }

// Quorate reports whether most of the set has been heard.
func (c Clocks) Quorate() bool { return 2*len(c.Shown) > c.Count }

// middle returns the latest time that most of the set is known to have reached, and the earliest that most of it is known
// not to have passed. The two differ while a node is silent or the count is even, and bound nothing without a quorum.
func (c Clocks) middle() (low, high int64) {
	if !c.Quorate() {
		return 0, never
	}
	sorted, most := slices.Sorted(slices.Values(c.Shown)), c.Count/2+1
	low, high = sorted[len(sorted)-most], sorted[most-1]
	return min(low, high), max(low, high)
}

// halfReached returns the latest time that half of the set is known to have reached, or 0.
func (c Clocks) halfReached() int64 {
	half := max(1, (c.Count+1)/2)
	if len(c.Shown) < half {
		return 0
	}
	return slices.Sorted(slices.Values(c.Shown))[len(c.Shown)-half]
}

// nearest returns the time closest to t that the middle of the set may show.
func (c Clocks) nearest(t int64) int64 {
	low, high := c.middle()
	return min(max(t, low), high)
}

// votes counts the clocks that are closer to one time than to another.
func (c Clocks) votes(want, other int64) (count int) {
	for _, t := range c.Shown {
		if max(t-want, want-t) < max(t-other, other-t) {
			count++
		}
	}
	return count
}

// halfPrefer reports whether at least half of the set's clocks are closer to want than to other. Silent nodes count
// against.
func (c Clocks) halfPrefer(want, other int64) bool { return 2*c.votes(want, other) >= c.Count }

// mostPrefer is halfPrefer for more than half.
func (c Clocks) mostPrefer(want, other int64) bool { return 2*c.votes(want, other) > c.Count }
