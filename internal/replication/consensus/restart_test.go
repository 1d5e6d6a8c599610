package consensus

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// stopAll kills the three nodes with a log of some length to replay, and starts them again.
func (g *trio) stopAll(log time.Duration) {
	g.write(log)
	view := g.hosts[0].view.Load()
	for _, p := range g.processes {
		p.Kill()
	}
	g.w.Sleep(time.Second)
	g.work = [3]int{}
	for i := range g.processes {
		g.processes[i] = g.machines[i].Boot()
		g.processes[i].Go(func() { g.start(i, view.Nodes[i].Name, view) })
	}
}

func TestAfterAStopOfAllNodesTheSpareLeavesTheReplayToTheOthers(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.stopAll(30 * time.Second)
		g.w.Sleep(20 * time.Second)
		g.write(time.Second)
		if g.replica(1).standing() != current || !g.replica(2).Report().CaughtUp || g.work[2] > g.work[1]/5 {
			t.Errorf("the members have applied %v entries, and the spare reports %+v", g.work, g.replica(2).Report())
		}
	})
}

func TestALeaderTakesNoWriteBehindAShortReplayThatIsSlow(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.stopAll(time.Second)
		g.drag = [3]time.Duration{50 * time.Millisecond, 50 * time.Millisecond, 50 * time.Millisecond}
		g.w.Sleep(1500 * time.Millisecond)
		if r := g.replica(0); !r.leading || r.Propose([]byte("entry"), func([]byte, error) {}) == nil {
			t.Errorf("the preferred member does not lead, or takes a write with only %d of %d entries applied", g.work[0], g.acked)
		}
	})
}

func TestALeaderThatIsAboutToPassTheLeadOnBeginsNoReplay(t *testing.T) {
	for name, c := range map[string]struct {
		preferred string
		heard     bool
		ledFor    uint64
		putsOff   bool
	}{
		"its heir is there":       {"a", true, 0, true},
		"its heir is silent":      {"a", false, 0, false},
		"its heir has not led":    {"a", true, settleTicks, false},
		"it is the preferred one": {"b", true, 0, false},
	} {
		runTrio(t, 1, func(g *trio) {
			r, view := g.replica(1), *g.hosts[1].view.Load()
			view.Groups = []cluster.Group{{}, view.Groups[1]}
			view.Groups[1].Leader = c.preferred
			g.hosts[1].view.Store(&view)
			r.leading, r.changes.ledAt = true, r.ticks-c.ledFor
			if !c.heard {
				clear(r.peers.heard)
			}
			if got := r.applier.putsOffReplay(); got != c.putsOff {
				t.Errorf("%s: it puts its replay off: %v", name, got)
			}
		})
	}
}
