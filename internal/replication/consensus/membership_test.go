package consensus

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// A program of format 1 would pass over the entries of an exchange, and go on counting the old voters.
func TestVotersAreExchangedInOneStepOnlyFromFormat2(t *testing.T) {
	for _, format := range []cluster.Format{1, cluster.Format2} {
		runTrio(t, 1, func(g *trio) {
			g.write(time.Second)
			view := *g.hosts[0].view.Load()
			view.Revision, view.Format, view.Groups = 2, format, slices.Clone(view.Groups)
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
			if voters := leader.Voters(); !slices.Equal(voters, []uint64{1, 2, 4}) || exchanged != (format == cluster.Format2) {
				t.Errorf("under format %d the voters are %v, and the log has an exchange: %v", format, voters, exchanged)
			}
		})
	}
}
