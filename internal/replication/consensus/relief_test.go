package consensus

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestALeaderWhoseQueriesStarveRousesASpareThatIsAtEase(t *testing.T) {
	for sparesShare, want := range map[float64]int{0.2: 2, 0.95: 0} {
		runTrio(t, 1, func(g *trio) {
			g.write(20 * time.Second)
			g.processes[1].Kill()
			for i, share := range map[int]float64{0: 0.95, 2: sparesShare} {
				g.hosts[i].Used = func() time.Duration { return time.Duration(share * float64(g.w.Elapsed())) }
			}
			if g.write(10 * time.Second); g.replica(0).Leads() == 0 || !g.replica(2).resting() {
				t.Error("a full processor that no caller notices has moved the lead, or roused the spare")
			}
			leader := g.hosts[0]
			leader.Scheduler = sched.NewScheduler(leader.Runtime, sched.Machine{Cores: 1, Idle: g.w.Elapsed, Writes: leader.Tally})
			g.processes[0].Go(func() { leader.Scheduler.Begin(sched.Query, 0) })
			if wait := g.write(5 * time.Second); g.replica(want).Leads() == 0 || wait > 250*time.Millisecond {
				t.Errorf("with the spare %v busy, member %d should lead; writes waited %v", sparesShare, want, wait)
			}
		})
	}
}
