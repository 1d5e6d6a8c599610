package router

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A probe that went to a leader beyond a cut stays unanswered after another member has taken over.
func TestALongProbeDoesNotPutOffTheReturnOfAGroup(t *testing.T) {
	for outage := time.Duration(0); outage < 5*time.Second; outage += 700 * time.Millisecond {
		simulate(t, 1, func(r *rig) {
			silent := true
			r.cluster.Before = func(g timeline.GroupID, _ int, timeout time.Duration) error {
				if g != 2 || !silent {
					return nil
				}
				r.Sleep(timeout)
				return rpc.Errorf(rpc.Unavailable, "no answer")
			}
			r.expect(r.lines(3, "amx", 0), "2 unavailable[2]", AnswerWithin)
			r.Sleep(outage)
			silent = false
			r.Sleep(probeTimeout + 10*time.Millisecond)
			r.expect(r.lines(3, "amx", 0), "3", time.Millisecond)
		})
	}
}
