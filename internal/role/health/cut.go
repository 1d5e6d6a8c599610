package health

import (
	"sync/atomic"
	"time"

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
	for silence := p.agent.Silence(); ; sched.Sleep(p.rt, lookPause) {
		if !silence.HoldsUpCalls() && !p.agent.Overdue() && !p.cutOff() {
			continue
		}
		ids, began, next := p.share(p.agent.View()), p.rt.Elapsed(), sched.After(p.rt, checkPause)
		timeout := min(max(lostAfter, lostTrips*time.Duration(p.cut.roundTrip.Load())), probeTimeout)
		_ = sched.Parallel(p.rt, len(ids), probeWidth, func(i int) error {
			_, _ = p.agent.CallGroup(ids[i], rpc.KindProbe, timeout, withMajority) // the silence notes any answer
			return nil
		})
		if silence.Since(began) {
			if !p.cutOff() {
				p.cut.since.Store(int64(began))
			}
			p.cut.failedAt.Store(int64(began))
		}
		sched.Sleep(p.rt, next.Left())
	}
}
