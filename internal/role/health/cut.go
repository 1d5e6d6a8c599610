package health

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A router that is cut off from its cluster says so within half a second, so that its callers can go to another. It goes on
// taking requests for as long as one may wait, so a false alarm refuses nothing.

const (
	lookPause = 40 * time.Millisecond
	// A router takes itself to be cut off if no leader answers within lostAfter, and lostTrips times the usual round trip.
	lostAfter, lostTrips = 180 * time.Millisecond, 4
	// checkPause is the least time from one check to the next.
	checkPause = 400 * time.Millisecond
)

// withMajority is the body of a probe that a leader answers only once a majority has confirmed it. The leaders in the router's
// own zone may be cut off with it, and not know that yet.
var withMajority = []byte{1}

// cutState holds times in nanoseconds.
type cutState struct {
	roundTrip atomic.Int64 // of the quickest probe in a round
	failedAt  atomic.Int64 // when the last check began that got no answer, or 0
	since     atomic.Int64 // the same for the first of a run of such checks
}

// noteRoundTrip lets the estimate at most double, so that one busy moment does not slow the next check.
func (c *cutState) noteRoundTrip(took time.Duration) {
	c.roundTrip.Store(min(int64(took), 2*max(c.roundTrip.Load(), int64(lostAfter/lostTrips/2))))
}

// cutOff reports whether a check has failed, and no group has served the router since.
func (p *Probe) cutOff() bool {
	return p.agent.Silence().UnservedSince(time.Duration(p.cut.failedAt.Load()))
}

// CutOffFor returns how long the router has been cut off, or 0. While it hears control, it is the groups that are down,
// and a write may be the first to find them back.
func (p *Probe) CutOffFor() time.Duration {
	if !p.cutOff() || !p.agent.Overdue() {
		return 0
	}
	return p.rt.Elapsed() - time.Duration(p.cut.since.Load())
}

// watchForCut checks the router's share of the groups whenever its calls or control fall silent.
func (p *Probe) watchForCut() {
	var answered []timeline.GroupID // in the last check, unless there has been calm since
	for silence, calmAt := p.agent.Silence(), time.Duration(0); ; sched.Sleep(p.rt, lookPause) {
		if !silence.HoldsUpCalls() && !p.agent.Overdue() && !p.cutOff() {
			if p.rt.Elapsed() > calmAt {
				answered = nil
			}
			continue
		}
		began, next := p.rt.Elapsed(), sched.After(p.rt, checkPause)
		timeout := min(max(lostAfter, lostTrips*time.Duration(p.cut.roundTrip.Load())), probeTimeout)
		// While trouble lasts, all routers check again and again. One answer is enough, so each first tries a group that gave one.
		if len(answered) > 0 {
			p.check([]timeline.GroupID{answered[p.rt.Rand()%uint64(len(answered))]}, timeout/2)
		}
		if !p.reachedSince(began) {
			answered = p.check(p.share(p.agent.View()), timeout)
		}
		if !p.reachedSince(began) {
			if !p.cutOff() {
				p.cut.since.Store(int64(began))
			}
			p.cut.failedAt.Store(int64(began))
		}
		sched.Sleep(p.rt, next.Left())
		calmAt = p.rt.Elapsed() + 2*checkPause
	}
}

// check returns those of some groups that answer in time.
func (p *Probe) check(ids []timeline.GroupID, timeout time.Duration) (answered []timeline.GroupID) {
	errs := make([]error, len(ids))
	_ = sched.Parallel(p.rt, len(ids), probeWidth, func(i int) error {
		_, errs[i] = p.agent.CallGroup(ids[i], rpc.KindProbe, timeout, withMajority)
		return nil
	})
	for i, err := range errs {
		if err == nil {
			answered = append(answered, ids[i])
		}
	}
	return answered
}

// reachedSince reports whether some group has answered since a moment, or most members of one have, however late. The groups are then
// slow or leaderless, and another router would do no better.
func (p *Probe) reachedSince(moment time.Duration) bool {
	view := p.agent.View()
	return !p.agent.Silence().Since(moment) || slices.ContainsFunc(p.share(view), func(id timeline.GroupID) bool {
		members := view.Groups[id].Staying()
		silent := slices.DeleteFunc(slices.Clone(members), func(m cluster.Member) bool { return p.agent.Endpoint.AnsweredAt(view.Node(m.Node).Addr) > moment })
		return 2*len(silent) < len(members)
	})
}
