package consensus

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestVotersAreExchangedInOneStep(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(time.Second)
		view := *g.hosts[0].view.Load()
		view.Revision, view.Groups = 2, slices.Clone(view.Groups)
		group := &view.Groups[1]
		old := group.Members[2]
		group.Revision, group.Members = 2, []cluster.Member{
			group.Members[0], group.Members[1], {Replica: 3, Node: "c", Disk: old.Disk + 1, Leaving: true}, {Replica: 4, Node: "c", Disk: old.Disk},
		}
		for i, p := range g.processes {
			p.Go(func() { g.hosts[i].Follow(&view) })
		}
		g.write(20 * time.Second)
		leader := g.replica(0)
		exchanged := slices.ContainsFunc(leader.log.slots, func(s slot) bool { return s.kind == uint8(pb.EntryConfChangeV2) })
		if voters := leader.Voters(); !slices.Equal(voters, []uint64{1, 2, 4}) || !exchanged {
			t.Errorf("the voters are %v, and the log has an exchange: %v", voters, exchanged)
		}
	})
}
