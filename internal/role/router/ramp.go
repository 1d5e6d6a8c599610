package router

import (
	"sync/atomic"
	"time"
)

// Credit is earned on the points that came before, and old ones can cost many times as much. A group serves its calls in order, so
// live points wait behind all the old ones that have passed the door. So old points start with little, which doubles in each round
// of calls until they lengthen the calls. Beside live points it then shrinks again, down to their floor, and the sooner if
// those are many. Otherwise it grows slowly, which gives the leader's credit time to follow.

const (
	// A ramp starts at rampFoot points, and again after rampLasts with none.
	rampFoot, rampLasts = 2048, 2 * time.Second
	// A call is slow if it took rampSlack longer than the quickest since then.
	rampSlack = 40 * time.Millisecond
	// Calls are also slow now and then because some host pauses. Only slowInARow of them show a queue.
	slowInARow = 4
	// In each round of slow calls, a ramp grows by one part in slowRise, or shrinks by one in fall.
	slowRise, fall = 16, 4
	// If calls are still slow after lowFor near the floor, old points are not the cause. The group has become slower, and is timed anew.
	lowFor = 2 * time.Second
	// Live points are many if they are one in manyLive.
	manyLive = 16
)

// A ramp bounds the backfill that a lane admits. The lane's lock guards all but points.
type ramp struct {
	points    atomic.Int64
	quickest  time.Duration // 0 at the foot
	usedAt    time.Duration
	raisedAt  time.Duration // when it was last well above its floor
	liveUntil time.Duration // until then, the lane has lately had live points
	slow      int           // calls since the last that was not slow
	live, old int           // fading counts of the answered points
}

// climb counts an answered call.
func (r *ramp) climb(c *call, credit int64, now time.Duration) {
	old, took := c.points[backfill], max(now-c.start, 1)
	r.live += c.points[live] - r.live/8
	r.old += old - r.old/8
	if c.points[live] > 0 {
		r.liveUntil = now + rampLasts
	}
	if old == 0 {
		return
	}
	if r.quickest == 0 {
		r.quickest, r.raisedAt = took, now
	}
	r.quickest = min(r.quickest, took)
	if r.slow++; took <= r.quickest+rampSlack {
		r.slow = 0
	}
	points, floor := r.points.Load(), credit/floorShare
	delaysLive := manyLive*r.live >= r.old || now < r.liveUntil && took > r.quickest+2*rampSlack
	switch {
	case r.slow == 0:
	case r.slow >= slowInARow && delaysLive && points > floor:
		old = -old / fall
	default:
		old = old/slowRise + 1
	}
	if points > 2*floor {
		r.raisedAt = now
	} else if r.slow >= slowInARow && now-r.raisedAt > lowFor {
		r.quickest, r.raisedAt = took, now
	}
	r.points.Store(max(1, min(points+int64(old), max(credit, rampFoot))))
	r.usedAt = now
}

func (r *ramp) age(now time.Duration) {
	if now-r.usedAt > rampLasts {
		r.points.Store(rampFoot)
		r.quickest = 0
	}
}
