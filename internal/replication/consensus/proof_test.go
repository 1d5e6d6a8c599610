package consensus

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/insync"
)

func TestWhatAProofBars(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		r := g.replica(1)
		var end insync.Position
		r.drive(func() {
			end, r.prover = r.prover.end(), prover{r: r}
			if !r.prover.bars(&pb.Message{Type: pb.MsgHeartbeat.Enum()}) {
				t.Error("a replica with no proof follows a leader")
			}
			r.prover.accept(insync.Proof{Term: 9, Log: insync.Position{Term: end.Term, Index: end.Index + 2}})
		})
		if r.hard.Term != 9 || r.Proven() {
			t.Errorf("it is in term %d, and counts as whole: %v", r.hard.Term, r.Proven())
		}
		for _, c := range []struct {
			kind         pb.MessageType
			term, beyond uint64 // the second is how far the sender's log goes past the replica's
			barred       bool
		}{
			{pb.MsgApp, 9, 0, false},
			{pb.MsgVote, 10, 2, false},
			{pb.MsgVote, 9, 2, true},
			{pb.MsgVote, 10, 1, true},
			{pb.MsgPreVote, 10, 1, true},
			{pb.MsgPreVoteResp, 10, 0, true},
			{pb.MsgVoteResp, 10, 0, true},
			{pb.MsgTimeoutNow, 9, 0, true},
		} {
			m := &pb.Message{Type: c.kind.Enum(), Term: &c.term, LogTerm: &end.Term, Index: new(end.Index + c.beyond)}
			if r.prover.bars(m) != c.barred {
				t.Errorf("%+v is judged otherwise", c)
			}
		}
	})
}

func TestWhenANodeHasLostAMember(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		h := g.hosts[2]
		ask := func(replica uint64, node string, disk, revision uint64) bool {
			return h.hasLost(insync.Question{Group: 1, Place: insync.Place{Replica: replica, Node: node, Disk: disk}, Revision: revision})
		}
		for name, c := range map[string]struct{ got, want bool }{
			"it runs":                        {ask(3, "c", h.Disk(), 0), false},
			"it has yet to hear of it":       {ask(4, "c", h.Disk(), 1), false},
			"it was on another disk":         {ask(4, "c", h.Disk()+1, 1), true},
			"another node has the address":   {ask(4, "d", h.Disk()+1, 1), false},
			"its group has since removed it": {ask(4, "c", h.Disk()+1, 0), false},
		} {
			if c.got != c.want {
				t.Errorf("%s: lost is %v", name, c.got)
			}
		}
		g.follow(2, func(group *cluster.Group) {
			group.Members = slices.Clone(group.Members)
			group.Members[2].Disk = 0
		})
		if !ask(3, "c", h.Disk(), 0) {
			t.Error("a member that has been set aside is not lost")
		}
	})
}

// The memberships that a log would bring are worked out ahead of the library, and have to be the same.
func TestAChangeOfMembersIsForeseenAsTheLibraryMakesIt(t *testing.T) {
	conf, store := durable.Membership{Voters: []uint64{1, 3, 5}}, raft.NewMemoryStorage()
	if err := store.ApplySnapshot(snapshotOf(durable.Checkpoint{Index: 1, Term: 1, Conf: conf})); err != nil {
		t.Fatal(err)
	}
	node, err := raft.NewRawNode(&raft.Config{ID: 1, ElectionTick: 2, HeartbeatTick: 1, Storage: store, MaxInflightMsgs: 1, Logger: quietLogger})
	if err != nil {
		t.Fatal(err)
	}
	group := &cluster.Group{}
	exchange := &pb.ConfChangeV2{
		Transition: pb.ConfChangeTransitionJointExplicit.Enum(), Context: revisionContext(0),
		Changes: []*pb.ConfChangeSingle{{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(uint64(4))}, {Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(3))}},
	}
	for i, c := range []struct {
		change pb.ConfChangeI
		former []uint64
	}{
		{simpleChange(group, pb.ConfChangeAddLearnerNode, 4), nil},
		{simpleChange(group, pb.ConfChangeAddLearnerNode, 2), nil},
		{exchange, nil},
		{&pb.ConfChangeV2{Context: revisionContext(0)}, []uint64{3}},
		{simpleChange(group, pb.ConfChangeUpdateNode, 1), nil},
		{simpleChange(group, pb.ConfChangeAddNode, 2), nil},
		{simpleChange(group, pb.ConfChangeRemoveNode, 5), []uint64{5}},
	} {
		state := node.ApplyConfChange(c.change)
		conf, _ = changed(conf, c.change.AsV2())
		got, want := [][]uint64{conf.Voters, conf.Learners, conf.Outgoing, conf.Former}, [][]uint64{state.Voters, state.Learners, state.VotersOutgoing, c.former}
		if !slices.EqualFunc(got, want, slices.Equal) {
			t.Fatalf("after change %d: got %v, want %v", i, got, want)
		}
	}
}
