package router

import (
	"sync/atomic"
	"time"
)

// Credit is earned on the points that came before, and old ones can cost many times as much. If a backlog got all of it at once,
// live points would wait behind seconds of work. So old points start with little, which doubles in each round of calls. Once
// they lengthen the calls it grows slowly, which gives the leader's credit time to follow.

const (
	// A ramp starts at rampFoot points, and again after rampLasts with none.
	rampFoot, rampLasts = 2048, 2 * time.Second
	// After a call that took rampSlack longer than the first, it grows by one part in slowRise in each round.
	rampSlack, slowRise = 40 * time.Millisecond, 16
)

// A ramp bounds the old points that a lane admits. The lane's lock guards all but points.
type ramp struct {
	points    atomic.Int64
	firstTook time.Duration
	usedAt    time.Duration
}

// climb counts the old points of an answered call.
func (r *ramp) climb(answered, credit int, took, now time.Duration) {
	if answered == 0 {
		return
	}
	points := r.points.Load()
	if points == rampFoot {
		r.firstTook = took
	}
	if took > r.firstTook+rampSlack {
		answered = answered/slowRise + 1
	}
	r.points.Store(min(points+int64(answered), max(rampFoot+1, int64(credit))))
	r.usedAt = now
}

func (r *ramp) age(now time.Duration) {
	if now-r.usedAt > rampLasts {
		r.points.Store(rampFoot)
	}
}
