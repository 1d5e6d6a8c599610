package trial

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Each step passes for drift, so cluster time follows it.
func TestClocksThatSlipBackGetNoLivePointRefusedForGood(t *testing.T) {
	inPoster(t, 30*time.Second, "", func(p *poster) {
		router, waited := p.hosts[0], false
		offer := func(at int64) (outcome point.Outcome) {
			p.must(p.ask(router, func() error {
				outcome = p.offer(router, at, loadField, 1)
				return nil
			}))
			return outcome
		}
		for slip := time.Duration(1); slip <= 4; slip++ {
			setClocks(p.hosts, -slip*1800*time.Millisecond)
			for range 2 * router.node.Agent.View().Settings.AgePatience() / time.Second {
				outcome := offer(p.stamp(0))
				p.require(outcome == point.Stored || outcome.Retryable(), "after %d steps a live point is %v", slip, outcome)
				if outcome != point.Stored {
					waited = true
					p.require(len(router.router.Problems()) > 0, "live points wait, and the router has no problem")
				}
				p.Sleep(time.Second)
			}
		}
		p.require(waited, "cluster time has not followed the clocks")
		p.require(offer(p.stamp(-time.Hour)) == point.Future, "a fast meter's point is not refused for good")
		setClocks(p.hosts, 0)
		p.await("a live point", 20*time.Second, func() error {
			if outcome := offer(p.stamp(0)); outcome != point.Stored {
				return fmt.Errorf("it is %v", outcome)
			}
			return nil
		})
	}, func(s *cluster.Settings) { s.LateWindow = 30 * time.Second })
}
