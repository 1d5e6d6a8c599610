package consensus

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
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
			leader.Scheduler = admit.NewScheduler(leader.Runtime, admit.Machine{Cores: 1, Idle: g.w.Elapsed})
			g.processes[0].Go(func() { leader.Scheduler.Begin(admit.Query, 0) })
			if wait := g.write(5 * time.Second); g.replica(want).Leads() == 0 || wait > 250*time.Millisecond {
				t.Errorf("with the spare %v busy, member %d should lead; writes waited %v", sparesShare, want, wait)
			}
		})
	}
}

func TestWhenALeaderNeedsRelief(t *testing.T) {
	for name, c := range map[string]struct {
		ease      ease
		lateEvery int
		wantAt    int // the tick, or 0 for never
	}{
		"always late":                  {strained, 1, reliefTicks},
		"late in one tick of five":     {strained, 5, 80},
		"seldom late":                  {strained, 20, 0},
		"late with time to spare":      {occupied, 1, 0},
		"late just after other relief": {settling, 1, 0},
	} {
		var r relief
		at := 0
		for tick := 1; tick <= 1000 && at == 0; tick++ {
			in := leadSituation{leading: true, ease: c.ease}
			if tick%c.lateEvery == 0 {
				in.delay = 2 * lateDelay
			}
			if r.next(in); r.needed() {
				at = tick
			}
		}
		if at != c.wantAt {
			t.Errorf("%s: it needs relief at tick %d, want %d", name, at, c.wantAt)
		}
	}
}

func TestAFollowerGrowsPatientWhileTermsFollowEachOtherClosely(t *testing.T) {
	var s succession
	for _, step := range []struct{ term, now, patience uint64 }{
		{2, 1, lostTicks}, {3, 100, lostTicks}, {4, 101, lostTicks}, {5, 110, 2 * lostTicks}, {6, 120, 4 * lostTicks},
		{6, 120 + unrestTicks, 4 * lostTicks}, {6, 121 + unrestTicks, lostTicks}, {7, 200, lostTicks},
	} {
		if s.hear(1, step.term, step.now, false); s.lostAt != step.now+step.patience {
			t.Errorf("%+v: the leader is lost after %d ticks", step, s.lostAt-step.now)
		}
	}
}
