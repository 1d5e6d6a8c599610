package router

import (
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// After a stop of all nodes, clocks that restart slow look like a shorter stop, clocks that have jumped ahead may
// be right, and those that slip back a little at a time look like drift.
// A point that is ahead of the cluster may then be a live one, so it gets a refusal that can be retried.

const (
	// A collector retries such a point until its time has come, and its later points might become too old meanwhile. So after a timed stop
	// or a jump, a point that is ahead by more than 1/doubtShare of the age limit is still refused for good, as from the future.
	doubtShare = 4
	// A shortfall of up to lateReports may only come of the time that the clocks' readings took to arrive.
	lateReports = time.Second
	// Status names the doubt for doubtShownFor after the last such point, which outlasts a collector's pause between two tries.
	doubtShownFor = 30 * time.Second
)

var aheadInDoubt = &failure{point.SchemeUnsure, "a timestamp is ahead of cluster time, which is in doubt since a stop of all nodes or a change of the clocks; " +
	"mend the nodes' clocks if they are wrong, and otherwise run `wattshed accept-clocks`"}

// doubtedUpTo returns the latest timestamp that may be a live one.
func doubtedUpTo(view *cluster.View) int64 {
	latest, c := view.Newest(), view.Clock
	if short := c.Shortfall(); short > lateReports {
		latest += int64(short)
	}
	switch {
	case c.Guessed:
		return math.MaxInt64 // No machine has timed the stop, so nothing bounds how slow the clocks are.
	case c.Resumed, c.State() == cluster.ClocksJumped:
		return latest + int64(view.Settings.AgeLimit()/doubtShare)
	}
	return latest
}

// refuseAhead refuses a line whose timestamp is beyond what a view allows that control has just confirmed.
func (q *request) refuseAhead(line uint32, stamp int64, fresh *cluster.View) {
	if stamp > doubtedUpTo(fresh) {
		q.refuseTime(point.Future, line, stamp, fresh)
		return
	}
	q.router.doubtedUntil.Store(int64(q.router.rt.Elapsed() + doubtShownFor))
	q.refuse(aheadInDoubt, []uint32{line})
}

// Problems returns a problem if points have lately been refused because cluster time is in doubt.
func (r *Router) Problems() []cluster.Problem {
	if view := r.agent.View(); int64(r.rt.Elapsed()) >= r.doubtedUntil.Load() || doubtedUpTo(view) == view.Newest() {
		return nil
	}
	return []cluster.Problem{cluster.Problemf("clock", "Points are refused as scheme_unsure, since %s.", aheadInDoubt.text)}
}
