package consensus

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/acks"
)

func TestALeaderThatHangsInAnEntryHandsOverBeforeItRefusesAny(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(5 * time.Second)
		g.drag[0] = time.Minute
		if longest := g.write(10 * time.Second); longest >= acks.BehindTicks*tickInterval || g.replica(1).Leads() == 0 {
			t.Errorf("writes stopped for %v, and b leads in term %d", longest, g.replica(1).Leads())
		}
	})
}

func TestAnEntryThatIsSlowOnEveryReplicaMovesNoLead(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(5 * time.Second)
		leader := g.replica(0)
		term := leader.Leads()
		g.drag = [3]time.Duration{3 * time.Second, 3 * time.Second, 3 * time.Second}
		_ = leader.Propose([]byte("entry"), func([]byte, error) {})
		if g.w.Sleep(10 * time.Second); leader.Leads() != term {
			t.Errorf("a led in term %d, and now in %d", term, leader.Leads())
		}
	})
}
