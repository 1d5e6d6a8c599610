package trial

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// A store that is stopped for most of every quarter second reports little use of its CPU, as under a container's quota.
func TestAStoreThatAnswersSlowlyGivesUpWhatItLeads(test *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+outageSeeds; seed++ {
		err := sim.Run(seed, func(w *sim.World) {
			t := plainTrial(w, nil)
			var longest time.Duration
			var refusals int
			w.Go(func() { t.probe(&longest, &refusals) })
			w.Sleep(3 * time.Second)
			slow, version := pick(w, t.with(cluster.Store)...), t.routersView().Timeline.Version()
			w.Go(func() {
				for {
					slow.process.Pause()
					w.Sleep(w.Between(200*time.Millisecond, 300*time.Millisecond))
					slow.process.Resume()
					w.Sleep(time.Millisecond)
				}
			})
			w.Sleep(10 * time.Second)
			longest = 0
			w.Sleep(time.Minute)
			leads := slices.ContainsFunc(slow.node.Host.Replicas(), func(r *consensus.Replica) bool { return r.Leads() != 0 })
			if leads || longest > 100*time.Millisecond || refusals > 0 || t.routersView().Timeline.Version() != version {
				w.Fail(fmt.Errorf("it leads: %v; %d refusals, a wait of %v, and scheme %d", leads, refusals, longest, t.routersView().Timeline.Version()))
			}
		})
		if err != nil {
			test.Errorf("seed %d: %v", seed, err)
		}
	}
}
