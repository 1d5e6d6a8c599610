package router

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Clocks that come back slow from a stop of all nodes look like a shorter stop, and clocks that have jumped ahead may be right. A
// point that is ahead of the cluster may then be a live one, so it is not refused for good.

const (
	// Such a point holds up its collector until its time has come. So one is still from the future if it is ahead by over one
	// part in doubtShare of the age limit, or the collector's later points might become too old.
	doubtShare = 4
	// Status names the doubt for doubtShownFor after the last such point, which outlasts a collector's pause between two tries.
	doubtShownFor = 30 * time.Second
)

var aheadInDoubt = &failure{point.SchemeUnsure, "a timestamp is ahead of cluster time, which is in doubt since a stop of all nodes or a jump of control's clocks; " +
	"mend the nodes' clocks if they are wrong, and otherwise run `wattshed accept-clocks`"}

func mayBeSlow(c cluster.Clock) bool { return c.Resumed || c.State() == cluster.ClocksJumped }

// refuseAhead refuses a line whose timestamp is beyond what a view allows that control has just confirmed.
func (q *request) refuseAhead(line uint32, stamp int64, fresh *cluster.View) {
	if !mayBeSlow(fresh.Clock) || stamp > fresh.Newest()+int64(fresh.Settings.AgeLimit()/doubtShare) {
		q.refuseTime(point.Future, line, stamp, fresh)
		return
	}
	q.router.doubtedUntil.Store(int64(q.router.rt.Elapsed() + doubtShownFor))
	q.refuse(aheadInDoubt, []uint32{line})
}

// Problems says whether points have lately been refused for that doubt.
func (r *Router) Problems() []cluster.Problem {
	if int64(r.rt.Elapsed()) >= r.doubtedUntil.Load() || !mayBeSlow(r.agent.View().Clock) {
		return nil
	}
	return []cluster.Problem{cluster.Problemf("clock", "Points are refused as scheme_unsure, since %s.", aheadInDoubt.text)}
}
