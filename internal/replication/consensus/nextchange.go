package consensus

import (
	"encoding/binary"
	"encoding/json"
	"iter"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
)

// This file decides a leader's next change of membership. It reads no clock and takes no lock; membership.go acts on it.

// memberSituation is all that the next change depends on.
type memberSituation struct {
	self      uint64
	view      *cluster.View
	group     *cluster.Group // the members that control wants
	members   durable.Membership
	peers     *peers
	followers func() iter.Seq2[uint64, tracker.Progress]
	commit    uint64
	ledFor    uint64 // ticks
	// unconfirmed says that no entry has been logged since the last removal was committed.
	unconfirmed bool
	// witnesses are the ones that control wants, once they are ready and until they are in force.
	witnesses witnessList
	// mayEndExchange says that the record of in-sync members allows it.
	mayEndExchange bool
}

func revisionContext(revision uint64) []byte { return binary.LittleEndian.AppendUint64(nil, revision) }

func simpleChange(group *cluster.Group, kind pb.ConfChangeType, id uint64) pb.ConfChangeI {
	return &pb.ConfChange{Type: kind.Enum(), NodeId: new(id), Context: revisionContext(group.Revision)}
}

// nextChange adds a member as a learner, and gives it a vote once it keeps up. It returns nil if there is nothing to do now.
func (s *memberSituation) nextChange() pb.ConfChangeI {
	conf, allVote := s.members, true
	if conf.Exchanging() {
		// A leader that voted itself out could be left with the longest log, which no one could outvote. It hands over first.
		if conf.VotesOut(s.self) || !s.mayEndExchange {
			return nil
		}
		// With the same revision, a rebuilt group passes over both entries of an exchange or neither.
		return &pb.ConfChangeV2{Context: revisionContext(conf.Revision)}
	}
	if s.witnesses.ID != 0 {
		list, _ := json.Marshal(s.witnesses) // it holds only numbers and strings
		return &pb.ConfChange{Type: pb.ConfChangeUpdateNode.Enum(), NodeId: new(s.self), Context: append(revisionContext(s.group.Revision), list...)}
	}
	for _, m := range s.group.Members {
		if !m.Leaving && !slices.Contains(conf.Voters, m.Replica) {
			allVote = false
			if !slices.Contains(conf.Learners, m.Replica) {
				return simpleChange(s.group, pb.ConfChangeAddLearnerNode, m.Replica)
			}
		}
	}
	if allVote && len(conf.Former) == 0 && len(conf.Voters)+len(conf.Learners) == len(s.group.Members) && len(s.group.Staying()) == len(s.group.Members) {
		return nil
	}
	for id, p := range s.followers() {
		switch wanted := staying(s.group, id); {
		case wanted && p.IsLearner && keepsUp(p, s.commit):
			return s.promotion(id)
		case !wanted && (p.IsLearner || allVote):
			return simpleChange(s.group, pb.ConfChangeRemoveNode, id)
		}
	}
	// Control forgets a leaving member only when no leader could add it again, which takes the new revision, and no voter
	// could still need it, which takes an entry after its removal.
	if conf.Revision < s.group.Revision || s.unconfirmed || len(conf.Former) > 0 {
		return simpleChange(s.group, pb.ConfChangeUpdateNode, s.self)
	}
	return nil
}

// fitness says how well a leaving voter can still do its part.
type fitness int

const (
	ended   fitness = iota // its disk is lost, or its node runs the newcomer in its place
	absent                 // it is silent or stuck
	cramped                // its disk is overfull
	working
)

// weakestLeaver returns the leaving voter, other than the leader, that is of least use. It returns 0 if there is none.
func (s *memberSituation) weakestLeaver(learner uint64) (leaver uint64, least fitness) {
	newcomer := s.group.Members[slices.IndexFunc(s.group.Members, func(m cluster.Member) bool { return m.Replica == learner })]
	for _, m := range s.group.Members {
		f := working
		switch {
		case !m.Leaving || m.Replica == s.self || !slices.Contains(s.members.Voting(), m.Replica):
			continue
		case !s.view.Intact(m) || m.Node == newcomer.Node:
			f = ended
		case !s.peers.logs(m.Replica):
			f = absent
		case s.peers.isOverfull(m.Replica):
			f = cramped
		}
		if leaver == 0 || f < least {
			leaver, least = m.Replica, f
		}
	}
	return leaver, least
}

// promotion returns the next step toward a vote for a learner that keeps up. It takes a leaver's place in one exchange, by Raft's
// joint consensus, during which the group bears the loss of any one member, and of both the leaver and the newcomer.
//
// Two voters bear no loss anyway, and make no exchange. There a leaver that cannot do its part goes first, since counting
// it in a larger majority would leave the group stuck for good if the newcomer were lost too.
func (s *memberSituation) promotion(learner uint64) pb.ConfChangeI {
	leaver, fit := s.weakestLeaver(learner)
	switch {
	case leaver == 0:
	case len(s.members.Voters) > 2:
		return &pb.ConfChangeV2{
			Transition: pb.ConfChangeTransitionJointExplicit.Enum(), Context: revisionContext(s.group.Revision),
			Changes: []*pb.ConfChangeSingle{
				{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(learner)}, {Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(leaver)},
			},
		}
	case fit == absent && (s.ledFor <= electionTicks || !s.peers.manageWithout(s.members.Voters, leaver)):
		// A new leader may not have had its answer yet. And it may return, and help to commit a removal that leaves no majority.
		return nil
	case fit <= absent || fit == cramped && s.peers.manageWithout(s.members.Voters, leaver):
		return simpleChange(s.group, pb.ConfChangeRemoveNode, leaver)
	}
	return simpleChange(s.group, pb.ConfChangeAddNode, learner)
}
