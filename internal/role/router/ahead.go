package router

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// After a stop of all nodes, clocks that restart slow look like a shorter stop, and clocks that have jumped ahead may
// be right. A point that is ahead of the cluster may then be a live one, so it gets a refusal that can be retried.

const (
	// A collector retries such a point until its time has come, and its later points might become too old meanwhile. So
	// a point that is ahead by more than 1/doubtShare of the age limit is still refused for good, as from the future.
	doubtShare = 4
	// If most meters are ahead, it is the cluster that may be slow. The doubt then reaches at least this far.
	leastSharedDoubt = time.Hour
	// Status names the doubt for doubtShownFor after the last such point, which outlasts a collector's pause between two tries.
	doubtShownFor = 30 * time.Second
)

var aheadInDoubt = &failure{point.SchemeUnsure, "a timestamp is ahead of cluster time, which is in doubt since a stop of all nodes or a jump of control's clocks; " +
	"mend the nodes' clocks if they are wrong, and otherwise run `wattshed accept-clocks`"}

func mayBeSlow(c cluster.Clock) bool { return c.Resumed || c.State() == cluster.ClocksJumped }

// doubtedUpTo returns the latest timestamp that may be a live one, given a view that control has just confirmed.
func (r *Router) doubtedUpTo(held heldPoints, fresh *cluster.View) int64 {
	now, newest, doubt := r.rt.Elapsed(), fresh.Newest(), fresh.Settings.AgeLimit()/doubtShare
	if r.meters.needed(&fresh.Clock) {
		shared := newest + int64(max(doubt, leastSharedDoubt))
		if r.meters.meetAhead(held, newest, shared, now, fresh.Settings.AgePatience()); r.meters.mostAhead(now) {
			return shared
		}
	}
	if mayBeSlow(fresh.Clock) {
		return newest + int64(doubt)
	}
	return newest
}

// refuseAhead refuses a line whose timestamp is beyond what a view allows that control has just confirmed.
func (q *request) refuseAhead(line uint32, stamp, doubted int64, fresh *cluster.View) {
	if stamp > doubted {
		q.refuseTime(point.Future, line, stamp, fresh)
		return
	}
	q.router.doubtedUntil.Store(int64(q.router.rt.Elapsed() + doubtShownFor))
	q.refuse(aheadInDoubt, []uint32{line})
}

// Problems returns a problem if points have lately been refused because cluster time is in doubt.
func (r *Router) Problems() []cluster.Problem {
	now, c := r.rt.Elapsed(), r.agent.View().Clock
	if doubts := mayBeSlow(c) || r.meters.needed(&c) && r.meters.mostAhead(now); !doubts || int64(now) >= r.doubtedUntil.Load() {
		return nil
	}
	return []cluster.Problem{cluster.Problemf("clock", "Points are refused as scheme_unsure, since %s.", aheadInDoubt.text)}
}
