package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// This file records each leadership in the log, and checks a leader's lineage before the replica follows it.

// silentTicks is how long a follower may say nothing before heartbeats carry the lineage again.
const silentTicks = 2

// beginLeadership gives a new leader's first entry its id. The library has made that entry empty, and its log and its
// messages all point to the one that ready holds.
func (r *Replica) beginLeadership(ready raft.Ready) {
	term := ready.Entries[len(ready.Entries)-1].GetTerm()
	e := ready.Entries[slices.IndexFunc(ready.Entries, func(e *pb.Entry) bool { return e.GetTerm() == term })]
	e.Type, e.Data = pb.EntryType(durable.EntryLeadership).Enum(), r.leadershipID(term, e.GetIndex())
	r.lineage = r.lineage.Put(wal.Entry{Index: e.GetIndex(), Term: e.GetTerm(), Type: durable.EntryLeadership, Data: e.Data})
	r.following = r.lineage.Newest().ID
	r.held = r.following
	r.ledSince = r.host.Runtime.Elapsed()
}

// leadershipID draws the id of a leadership that begins at an index, and notes in it what its voters can have forgotten.
func (r *Replica) leadershipID(term, first uint64) []byte {
	random, ranOn := r.host.Runtime.Rand(), r.lineage.Lists(r.following)
	const veryFirst = 2
	noneRanOn := !ranOn && r.election.watched != term
	shaky := r.prover.shaky() || r.election.shaken == term
	if (noneRanOn || shaky) && first > veryFirst && r.host.view.Load().Format >= cluster.FormatDoubts {
		return durable.BlindLeadershipID(random)
	}
	return durable.LeadershipID(random, ranOn && r.election.unwatched != term)
}

// unanswered returns quarantine.Record's Unanswered for the present log. The commit index on a disk may be behind the answers, so only
// a leader that has run on knows it.
func (r *Replica) unanswered() uint64 {
	own := r.lineage.Newest()
	if r.held == 0 || own.ID != r.held {
		return 0
	}
	return max(own.First, r.hard.Commit+1, r.committed+1)
}

func fromLeader(m *pb.Message) bool {
	return m.GetType() == pb.MsgApp || m.GetType() == pb.MsgHeartbeat || m.GetType() == pb.MsgSnap
}

// lineageFor returns the leader's lineage if the receiver of m may need it for vet, and otherwise nil. A follower that
// has restarted drops the leader's messages until it has the lineage, so heartbeats to a silent follower carry it too.
func (r *Replica) lineageFor(m *pb.Message) durable.Lineage {
	peer := r.peers.said(m.GetTo())
	if fromLeader(m) && (peer.following != r.following || m.GetType() == pb.MsgHeartbeat && r.peers.quietFor(m.GetTo()) > silentTicks) {
		return r.lineage
	}
	return nil
}

// vet reports whether a message may be taken. A replica follows a leader only once it has seen that the leader's
// log continues its own, and stands aside if it does not, or if that can no longer be told.
func (r *Replica) vet(m *pb.Message, leader remark) bool {
	if m.GetType() == pb.MsgVoteResp && !m.GetReject() {
		r.election.noteVote(m.GetTerm(), r.lineage.Lists(leader.following), leader.shaky)
	}
	switch {
	case !fromLeader(m) || m.GetTerm() < r.hard.Term || leader.following == r.following:
		return true
	case leader.following == r.lineage.Newest().ID:
	case leader.lineage == nil:
		return false
	case r.lineage.Clashes(leader.lineage) || !leader.lineage.Allows(r.lineage.Stamp(r.hard.Commit)):
		r.stopLocked()
		r.standAside(quarantine.Doubt{Reason: "its history and its leader's have parted", Sound: true})
		return false
	case r.mustKeepTail(m, leader.lineage):
		return false
	}
	r.following = leader.following
	return true
}
