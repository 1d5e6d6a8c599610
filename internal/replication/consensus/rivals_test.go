package consensus

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// loseLeader returns once b and c have both lost a, and have had their turns in vain.
func (g *trio) loseLeader() {
	g.write(time.Second)
	g.processes[0].Pause()
	mends := []func(){g.w.Cut("b", "c"), g.w.Cut("c", "b")}
	g.w.Sleep(2 * time.Second)
	for _, mend := range mends {
		mend()
	}
}

func TestFollowersThatStandTogetherDoNotSplitTheVote(t *testing.T) {
	for seed := range uint64(16) {
		runTrio(t, seed, func(g *trio) {
			g.loseLeader()
			term := g.replica(1).hard.Term
			for i := 1; i <= 2; i++ {
				g.processes[i].Go(func() {
					g.replica(i).drive(func() { _ = g.replica(i).node.Campaign() })
					g.hosts[i].flush()
				})
			}
			if g.w.Sleep(2 * tickInterval); g.replica(1).Leads() <= term {
				t.Errorf("seed %d: after term %d, b is in term %d, and does not lead", seed, term, g.replica(1).hard.Term)
			}
		})
	}
}

func TestAChokedLeadersEntriesDoNotSpoilTheElectionOfItsSuccessor(t *testing.T) {
	for _, canvassed := range []bool{false, true} {
		runTrio(t, 1, func(g *trio) {
			g.loseLeader()
			leader, candidate, voter := g.replica(0), g.replica(1), g.replica(2)
			term, end := voter.hard.Term, voter.prover.end()
			g.processes[2].Go(func() {
				if canvassed {
					ask := &pb.Message{Type: pb.MsgPreVote.Enum(), From: &candidate.ID, To: &voter.ID, Term: new(term + 1), LogTerm: &end.Term, Index: &end.Index}
					voter.step(ask, remark{}, "b", 0)
				}
				late := &pb.Message{
					Type: pb.MsgApp.Enum(), From: &leader.ID, To: &voter.ID, Term: &term, LogTerm: &end.Term, Index: &end.Index,
					Entries: []*pb.Entry{{Term: &term, Index: new(end.Index + 1), Data: []byte("entry")}},
				}
				voter.step(late, remark{following: voter.following, spare: 100}, "a", time.Second)
				if took := voter.log.last() > end.Index; took == canvassed {
					t.Errorf("it has been asked for a pre-vote: %v; it has taken the entry: %v", canvassed, took)
				}
			})
			g.w.Sleep(time.Millisecond)
		})
	}
}

// The leader's last message is seconds old when the follower reads it, which is the follower's own doing.
func TestAFollowerThatHasStoodStillWithItsLeaderBacksNoOther(t *testing.T) {
	for seed := range uint64(16) {
		runTrio(t, seed, func(g *trio) {
			g.write(time.Second)
			term := g.replica(0).Leads()
			g.processes[2].Pause()
			g.w.Sleep(tickInterval)
			g.processes[0].Pause()
			g.w.Sleep(2 * time.Second)
			g.processes[2].Resume()
			g.w.Sleep(tickInterval / 2)
			g.processes[0].Resume()
			if g.write(time.Second); g.replica(0).Leads() != term {
				t.Errorf("seed %d: a led in term %d, and now in %d", seed, term, g.replica(0).Leads())
			}
		})
	}
}

// A leader that is far behind with its messages does not know that its heir has missed some entries.
func TestAFollowerStandsAtOnceIfTheLeadersHeirCannotWin(t *testing.T) {
	for seed := range uint64(8) {
		runTrio(t, seed, func(g *trio) {
			g.write(time.Second)
			leader, heir := g.replica(0), g.replica(1)
			g.w.Cut("a", "b")
			g.processes[0].Go(func() { _ = leader.Propose([]byte("entry"), func([]byte, error) {}) })
			g.w.Sleep(20 * time.Millisecond)
			g.processes[0].Pause()
			g.processes[1].Go(func() {
				order := &pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: &leader.ID, To: &heir.ID, Term: new(heir.hard.Term)}
				heir.step(order, remark{following: heir.following}, "a", 0)
				g.hosts[1].flush()
			})
			if g.w.Sleep(3 * tickInterval); heir.Leads() == 0 && g.replica(2).Leads() == 0 {
				t.Errorf("seed %d: the group has no leader", seed)
			}
		})
	}
}
