package control

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// clocks is what the control members' wall clocks read now, as far as they have freshly reported.
type clocks struct {
	readings []int64
	members  int
	// passed is a time that a majority had reached earlier in this term, plus the time since.
	passed int64
}

// driftShare is the share of elapsed time by which the monotonic clock may run fast: one part in this many.
const driftShare = 100

// majority returns the highest time that a majority of all members have reached.
func (c clocks) majority() (int64, bool) {
	needed := c.members/2 + 1
	if len(c.readings) < needed {
		return 0, false
	}
	return slices.Sorted(slices.Values(c.readings))[len(c.readings)-needed], true
}

// present returns the lowest time that a majority of all members are known not to have passed. The
// readings alone could put it too early, since reports that waited out a pause of the leader look fresh.
func (c clocks) present() int64 {
	needed := c.members/2 + 1
	if len(c.readings) < needed {
		return math.MaxInt64 / 2
	}
	return max(c.passed, slices.Sorted(slices.Values(c.readings))[needed-1])
}

func (l *leader) memberClocks(view *cluster.View) clocks {
	l.mu.Lock()
	defer l.mu.Unlock()
	var names []string
	for _, m := range view.Groups[cluster.ControlGroup].Staying() {
		names = append(names, m.Node)
	}
	c, now := clocks{members: len(names)}, l.rt.Elapsed()
	for _, name := range names {
		if name == l.host.Name {
			c.readings = append(c.readings, l.rt.Now())
		} else if h, ok := l.reports[name]; ok && now-h.at < downAfter {
			c.readings = append(c.readings, h.Clock+int64(now-h.at))
		}
	}
	steady := int64(now - now/driftShare)
	if agreed, ok := c.majority(); ok {
		l.agreedOffset = max(l.agreedOffset, agreed-steady)
	}
	c.passed = l.agreedOffset + steady
	return c
}

// maxFoundingDoubt is how far cluster time may be behind when ages start to follow it. They catch up only slowly, so
// a start from one slow clock would keep data hot for as long as that clock was wrong by.
const maxFoundingDoubt = 10 * time.Second

// timekeeper turns the members' clocks into the view's.
type timekeeper struct {
	pace int64         // the time that the horizon is one lead ahead of
	at   time.Duration // when pace was set
}

func newTimekeeper(view *cluster.View, now time.Duration) timekeeper {
	return timekeeper{view.Clock.Horizon - int64(view.Settings.Lead), now}
}

// advance moves a clock on. Cluster time, which decides what is refused and deleted, follows a majority. The
// horizon decides nothing of the kind, so it keeps pace with elapsed time even while a slow member holds
// cluster time back, though never past the fastest member.
func (k *timekeeper) advance(c cluster.Clock, lead time.Duration, members clocks, now time.Duration) cluster.Clock {
	agreed, ok := members.majority()
	if !ok {
		return c
	}
	elapsed := int64(now - k.at)
	k.pace, k.at = max(agreed, min(k.pace+elapsed, slices.Max(members.readings))), now
	c.Horizon = max(c.Horizon, floorMilli(k.pace+int64(lead)))
	c.Time = max(c.Time, floorMilli(agreed))
	if c.Aged != 0 {
		c.Aged = min(c.Time, c.Aged+2*elapsed)
	} else if members.present()-c.Time <= int64(maxFoundingDoubt) {
		c.Aged = c.Time
	}
	return c
}

func floorMilli(t int64) int64 { return t - t%int64(time.Millisecond) }
