package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// replaceThird gives each group a new member in place of that on c.
func (s *feedScene) replaceThird() {
	view := *s.hosts[0].view.Load()
	view.Revision++
	view.Groups = slices.Clone(view.Groups)
	for i := range view.Groups[1:] {
		g := &view.Groups[1+i]
		g.Members, g.Revision, g.Leader = slices.Clone(g.Members), view.Revision, "a"
		g.Members[2].Leaving = true
		g.Members = append(g.Members, cluster.Member{Replica: 100, Node: "c", Disk: g.Members[2].Disk, Since: view.Revision})
	}
	for i, p := range s.processes {
		p.Go(func() { s.hosts[i].Follow(&view) })
	}
}

func (s *feedScene) shortOfAVoter() (groups []timeline.GroupID) {
	for _, r := range s.hosts[0].Replicas() {
		if !slices.Contains(r.Voters(), 100) {
			groups = append(groups, r.Group)
		}
	}
	return groups
}

// Sending a group's entries to one follower takes 8% of the core, and the node has nothing to spare.
func TestABusyNodeSoonMendsAllTheGroupsThatLackAMember(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		s := startFeedScene(g, 3, 20, time.Second)
		// The new members get the checkpoint that was made for them only after 10 s, as if it were large.
		saved := func(r *Replica) (index uint64) {
			r.locked(func() { index = r.note.Checkpoint.Index })
			return index
		}
		s.replaceThird()
		for !slices.ContainsFunc(g.hosts[0].Replicas(), func(r *Replica) bool { return saved(r) > 1 }) {
			g.w.Sleep(100 * time.Microsecond)
		}
		g.processes[2].Pause()
		g.w.Sleep(10 * time.Second)
		g.processes[2].Resume()
		g.addCore(1, 0)
		g.keepBusy(0, new(0.7))
		g.keepBusy(1, new(0.8)) // so that b takes no group
		began := g.w.Elapsed()
		for ; len(s.shortOfAVoter()) > 0; g.w.Sleep(tickInterval) {
			if g.w.Elapsed() > began+20*time.Second {
				t.Fatalf("the groups %v lack a voter", s.shortOfAVoter())
			}
		}
		if s.longest > lateDelay {
			t.Errorf("a write has waited %v", s.longest)
		}
	})
}
