package consensus

import (
	"slices"
	"testing"
	"time"
)

func TestARestingReplicaTakesTheLeadWhenControlAsksThoughAMemberIsDead(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(15 * time.Second)
		g.processes[1].Kill()
		g.write(5 * time.Second)
		if !g.replica(2).Resting() {
			t.Error("the spare does not rest")
		}
		view := *g.hosts[0].view.Load()
		view.Revision, view.Groups = view.Revision+1, slices.Clone(view.Groups)
		view.Groups[1].Leader = "c"
		for _, i := range []int{0, 2} {
			g.processes[i].Go(func() { g.hosts[i].Follow(&view) })
		}
		if g.write(10 * time.Second); g.replica(2).Leads() == 0 {
			t.Error("the replica that control prefers does not lead")
		}
	})
}
