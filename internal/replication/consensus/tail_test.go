package consensus

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// A leader logs two entries. The next leader has only the first of them, and the one after that has neither.
func TestATailThatTwoLeadersReplaceInTurnShowsNoLoss(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(time.Second)
		mends := []func(){g.w.Cut("a", "b"), g.w.Cut("a", "c"), g.w.Cut("b", "a"), g.w.Cut("c", "a")}
		r := g.replica(0)
		for range 2 {
			if err := r.Propose([]byte{1}, func([]byte, error) {}); err != nil {
				t.Error(err)
			}
		}
		g.w.Sleep(5 * time.Second)
		r.drive(func() {
			term := r.hard.Term + 1
			next := r.lineage.Put(wal.Entry{Index: r.log.last(), Term: term, Type: durable.EntryLeadership, Data: durable.LeadershipID(64, true)})
			r.mustKeepTail(&pb.Message{From: new(uint64(2)), To: &r.ID, Term: &term}, next)
		})
		g.w.Sleep(time.Second)
		for _, mend := range mends {
			mend()
		}
		g.write(5 * time.Second)
		if aside := g.hosts[0].Aside(); len(g.files(0, "aside/")) == 0 || slices.ContainsFunc(aside, func(a cluster.AsideReport) bool { return a.Surplus.ID != 0 }) {
			t.Errorf("the copies are %+v", aside)
		}
	})
}
