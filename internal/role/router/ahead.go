package router

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Clocks that come back slow from a stop of all nodes look like a shorter stop, and only the meters' own clocks show it. They
// also show whether control is right when its clocks alone have jumped ahead.
// A fast meter among right ones must still be refused for good, or its collector would repeat the whole batch.

const (
	// A request puts cluster time in doubt if crowdMeters of its meters are ahead, with over one in crowdShare of its points.
	crowdMeters, crowdShare = 10, 10
	// A doubted point holds up its collector until its time has come. So none is doubted that is over maxDoubtedLead ahead, or
	// over one part in lateShare of the late window. The doubt ends maxDoubtedLead after the last such request.
	maxDoubtedLead, lateShare = time.Minute, 4
	// Once maxDoubted meters have been in such requests, the doubt covers all.
	maxDoubted = 1 << 14
)

var crowdAhead = &failure{point.SchemeUnsure, "many meters are ahead of cluster time, which is in doubt since a stop of all nodes or a jump of control's clocks; " +
	"mend the nodes' clocks, or run `wattshed accept-clocks` if control's are right"}

// doubtedMeters are those of such requests. They are remembered because in a repeat of the request fewer are ahead.
type doubtedMeters struct {
	mu     sync.Mutex
	meters map[string]bool
	until  time.Duration
}

func (d *doubtedMeters) has(meter []byte) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.meters) >= maxDoubted || d.meters[string(meter)]
}

func mayBeSlow(c cluster.Clock) bool { return c.Resumed || c.State() == cluster.ClocksJumped }

// doubtedUntil returns the latest stamp that may be doubted.
func doubtedUntil(fresh *cluster.View) int64 {
	return fresh.Newest() + int64(min(maxDoubtedLead, fresh.Settings.LateWindow/lateShare))
}

// noteCrowd brings the doubted meters up to date with the request's held points, and reports whether any of those may be
// doubted. None is beside one that is too far ahead, or each repeat of the request would find further ones. fresh may be nil.
func (q *request) noteCrowd(fresh *cluster.View) bool {
	if fresh == nil || slices.Max(q.unsure.Times) > doubtedUntil(fresh) {
		return false
	}
	d, held, newest, doubtful := &q.router.doubted, &q.unsure, fresh.Newest(), mayBeSlow(fresh.Clock)
	points, meters := 0, map[string]bool{}
	for i := 0; doubtful && i < held.Len() && len(meters) < maxDoubted; i++ {
		if held.Times[i] > newest {
			points, meters[string(held.Meter(i))] = points+1, true
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !doubtful || q.router.rt.Elapsed() >= d.until {
		d.meters = map[string]bool{}
	}
	if len(meters) < crowdMeters || crowdShare*points <= q.points {
		return true
	}
	d.until = q.router.rt.Elapsed() + maxDoubtedLead
	if len(d.meters) < maxDoubted {
		maps.Copy(d.meters, meters)
	}
	return true
}

// Problems says whether meters have lately put cluster time in doubt.
func (r *Router) Problems() []cluster.Problem {
	r.doubted.mu.Lock()
	defer r.doubted.mu.Unlock()
	if r.rt.Elapsed() >= r.doubted.until || !mayBeSlow(r.agent.View().Clock) {
		return nil
	}
	return []cluster.Problem{cluster.Problemf("clock", "Points are refused as scheme_unsure, since %s.", crowdAhead.text)}
}
