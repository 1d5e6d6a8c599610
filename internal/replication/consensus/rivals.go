package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/replication/insync"
)

// An election that fails leaves the group to Raft's random timeouts, which cost a second. Two kinds of message make one fail, and
// dropping a message is always safe.

// keepsElectionClear reports whether to drop a message that the succession has weighed.
func (r *Replica) keepsElectionClear(m *pb.Message) bool {
	if m.GetType() == pb.MsgPreVote || m.GetType() == pb.MsgPreVoteResp && !m.GetReject() {
		r.election.backedUntil = r.ticks + doubtTicks
	}
	if r.outranksRival(m) {
		_ = r.node.Campaign() // The rival has ignored the last request, if it still trusted the leader then.
		return true
	}
	// Two followers are choosing a successor. What still trickles in from a choked leader would end a candidacy, or make a voter's log
	// the longer one between the pre-vote and the vote.
	return fromLeader(m) && r.ticks < r.election.backedUntil && r.succession.confidence(m.GetTerm(), r.ticks) >= doubting
}

// outranksRival reports whether a message asks for a pre-vote while the replica asks for one too, with the same log and a lower id.
// If each backed the other, they would split the vote. The order of their turns would not do, since each may see another.
func (r *Replica) outranksRival(m *pb.Message) bool {
	if m.GetType() != pb.MsgPreVote || m.GetFrom() < r.ID || m.GetTerm() != r.hard.Term+1 || len(r.conf().Voting()) > 3 {
		return false
	}
	stands := r.succession.confidence(r.hard.Term, r.ticks) == bereft && r.node.BasicStatus().RaftState == raft.StatePreCandidate
	return stands && r.prover.whole() && r.prover.end() == insync.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
}
