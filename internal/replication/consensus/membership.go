package consensus

import (
	"encoding/binary"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
)

// reconcile proposes the next step toward the membership that control wants.
func (r *Replica) reconcile(group *cluster.Group) {
	if !r.leading || !r.knows(group) || r.termStart == 0 || r.committed < max(r.termStart, r.confProposed) {
		return
	}
	if change := r.nextConfChange(group); change != nil && r.node.ProposeConfChange(change) == nil {
		r.confProposed = r.log.last() + 1
	}
}

func revisionContext(revision uint64) []byte { return binary.LittleEndian.AppendUint64(nil, revision) }

func simpleChange(group *cluster.Group, kind pb.ConfChangeType, id uint64) pb.ConfChangeI {
	return &pb.ConfChange{Type: kind.Enum(), NodeId: new(id), Context: revisionContext(group.Revision)}
}

// nextConfChange adds a member as a learner, and gives it a vote once it keeps up. It returns nil if there is nothing to do now.
func (r *Replica) nextConfChange(group *cluster.Group) pb.ConfChangeI {
	conf, allVote := r.conf(), true
	if conf.Exchanging() {
		// A leader that voted itself out could be left with the longest log, which no one could outvote. It hands over first.
		if r.outgoing(r.ID) {
			return nil
		}
		// With the same revision, a rebuilt group passes over both entries of an exchange or neither.
		return &pb.ConfChangeV2{Context: revisionContext(conf.Revision)}
	}
	for _, m := range group.Members {
		if !m.Leaving && !slices.Contains(conf.Voters, m.Replica) {
			allVote = false
			if !slices.Contains(conf.Learners, m.Replica) {
				return simpleChange(group, pb.ConfChangeAddLearnerNode, m.Replica)
			}
		}
	}
	if allVote && len(conf.Voters)+len(conf.Learners) == len(group.Members) && len(group.Staying()) == len(group.Members) {
		return nil
	}
	for id, p := range r.followers() {
		switch wanted := staying(group, id); {
		case wanted && p.IsLearner && r.keepsUp(p):
			return r.promotion(group, id)
		case !wanted && (p.IsLearner || allVote):
			return simpleChange(group, pb.ConfChangeRemoveNode, id)
		}
	}
	// Control forgets a leaving member only when no leader could add it again, which takes the new revision, and no voter
	// could still need it, which takes an entry after its removal.
	if conf.Revision < group.Revision || r.log.last() < r.confirmAt {
		return simpleChange(group, pb.ConfChangeUpdateNode, r.ID)
	}
	return nil
}

// settledRevision returns the membership's revision, or 0 while most voters may not know that a removal is committed. They learn
// that for good with any later entry, such as a new leader's first.
func (r *Replica) settledRevision() uint64 {
	if r.committed < r.confirmAt {
		return 0
	}
	return r.conf().Revision
}

// outgoing reports whether the exchange that is under way ends a member's vote.
func (r *Replica) outgoing(id uint64) bool {
	return slices.Contains(r.conf().Outgoing, id) && !slices.Contains(r.conf().Voters, id)
}

// fitness says how well a leaving voter can still do its part.
type fitness int

const (
	ended   fitness = iota // its disk is lost, or its node runs the newcomer in its place
	absent                 // it is silent or stuck
	cramped                // its disk brims
	working
)

// weakestLeaver returns the leaving voter, other than the leader, that is of least use. It returns 0 if there is none.
func (r *Replica) weakestLeaver(group *cluster.Group, learner uint64) (leaver uint64, least fitness) {
	view := r.host.view.Load()
	newcomer := group.Members[slices.IndexFunc(group.Members, func(m cluster.Member) bool { return m.Replica == learner })]
	for _, m := range group.Members {
		f := working
		switch {
		case !m.Leaving || m.Replica == r.ID || !r.isVoter(m.Replica):
			continue
		case !view.Intact(m) || m.Node == newcomer.Node:
			f = ended
		case r.silent(m.Replica) || r.stuck(m.Replica):
			f = absent
		case r.brims(m.Replica):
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
func (r *Replica) promotion(group *cluster.Group, learner uint64) pb.ConfChangeI {
	leaver, fit := r.weakestLeaver(group, learner)
	switch {
	case leaver == 0:
	case len(r.conf().Voters) > 2:
		return &pb.ConfChangeV2{
			Transition: pb.ConfChangeTransitionJointExplicit.Enum(), Context: revisionContext(group.Revision),
			Changes: []*pb.ConfChangeSingle{
				{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(learner)}, {Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(leaver)},
			},
		}
	case fit == absent && (r.ticks-r.ledAt <= electionTicks || !r.managesWithout(leaver)):
		// A new leader may not have had its answer yet. And it may return, and help to commit a removal that leaves no majority.
		return nil
	case fit <= absent || fit == cramped && r.managesWithout(leaver):
		return simpleChange(group, pb.ConfChangeRemoveNode, leaver)
	}
	return simpleChange(group, pb.ConfChangeAddNode, learner)
}

// managesWithout reports whether most of the other voters have just been heard, and can log.
func (r *Replica) managesWithout(leaver uint64) bool {
	heard, voters := 0, r.conf().Voters
	for _, id := range voters {
		if id != leaver && !r.stuck(id) && (id == r.ID || r.ticks-r.heard[id].at <= silentTicks) {
			heard++
		}
	}
	return 2*heard > len(voters)-1
}

// confChangeOf decodes an entry that changes the membership. It returns nil for any other, and false for one that is malformed.
func confChangeOf(e *pb.Entry) (_ *pb.ConfChangeV2, ok bool) {
	var change interface {
		proto.Message
		pb.ConfChangeI
	}
	switch e.GetType() {
	case pb.EntryConfChange:
		change = &pb.ConfChange{}
	case pb.EntryConfChangeV2:
		change = &pb.ConfChangeV2{}
	default:
		return nil, true
	}
	err := proto.Unmarshal(e.Data, change)
	return change.AsV2(), err == nil && len(change.AsV2().Context) == 8
}

func (r *Replica) changeConf(index uint64, change *pb.ConfChangeV2) {
	revision := binary.LittleEndian.Uint64(change.Context)
	if revision < r.conf().Revision {
		return // it is from before the group was rebuilt
	}
	state := r.node.ApplyConfChange(change)
	next := durable.Membership{Voters: state.Voters, Learners: state.Learners, Outgoing: state.VotersOutgoing, Revision: revision}
	if r.leading && len(next.All()) < len(r.conf().All()) {
		r.confirmAt = r.log.last() + 1
	}
	r.confs = append(r.confs, confAt{index, next})
	r.logger.Info("membership changed", "voters", len(next.Voters), "learners", len(next.Learners), "exchanging", next.Exchanging())
}
