package consensus

import (
	"iter"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
)

// This file describes the replica to its contender, and carries out the moves that come back.

// offerTicks is how often a follower that needs a copy of the checkpoint is told so.
const offerTicks = 5

// reviewLead does, at each tick, what a leader or a follower has to do about the lead and the membership.
func (r *Replica) reviewLead(group *cluster.Group) {
	move, to := r.contender.decide(r.leadSituation(group))
	if !r.leading {
		r.changes.stopLeading()
		r.standAtOnce(group != nil && group.Leader == r.host.Name && r.contender.mayClaim(r.ticks))
		r.carryOut(move, to)
		if r.prover.proven && r.succession.due(group, r.ID, r.hard.Term, r.ticks) {
			_ = r.node.Campaign()
		}
		return
	}
	if r.ticks%offerTicks == 0 {
		for id, progress := range r.followers() {
			if progress.State == tracker.StateSnapshot {
				r.node.ReportSnapshot(id, raft.SnapshotFailure) // which has the library repeat its offer
			}
		}
	}
	if r.carryOut(move, to); move == stay {
		r.reconcile(group)
	}
}

func (r *Replica) leadSituation(group *cluster.Group) leadSituation {
	in, members := leadSituation{now: r.ticks, leading: r.leading, calls: r.host.calls.Load()}, r.conf()
	if !r.leading {
		in.preferred, in.ready = group != nil && group.Leader == r.host.Name && staying(group, r.ID), r.readyToLead()
		return in
	}
	hangs := r.condition == stalled || r.applier.dwelt >= hangTicks
	in.leaving = r.standing() == unfit || members.VotesOut(r.ID) || describes(group, members) && !staying(group, r.ID)
	in.hinders = r.replaying() || hangs && members.Majority(func(id uint64) bool { return id != r.ID && r.peers.logs(id) })
	in.followerSought = slices.ContainsFunc(members.Voting(), r.peers.sought)
	in.heir = func() heir { return r.heir(group) }
	return in
}

func (r *Replica) carryOut(move leadMove, to uint64) {
	switch move {
	case stay:
	case ask:
		r.node.TransferLeader(r.ID)
	case giveWay:
		r.logger.Warn("callers do not reach this store")
		r.node.TransferLeader(to)
	case handOver:
		r.node.TransferLeader(to)
	}
}

// GiveWay hands the lead to another replica for a while, whichever the group's record prefers.
func (r *Replica) GiveWay(heir uint64) {
	r.drive(func() {
		r.contender.gaveWay(r.ticks)
		r.node.TransferLeader(heir)
	})
}

// heir returns the staying voter of the best standing that is furthest along, if any is fit and keeps up. A leader that
// an exchange votes out takes a leaving one too, since no other change can follow until another leads.
func (r *Replica) heir(group *cluster.Group) heir {
	best, match, members := heir{standing: behind}, uint64(0), r.conf()
	if r.recorder.stranded() {
		return best
	}
	for id, p := range r.followers() {
		s := r.peers.standing(id)
		votes := !p.IsLearner && !members.VotesOut(id)
		stays := group == nil || staying(group, id) || members.VotesOut(r.ID)
		better := s > best.standing || s == best.standing && p.Match > match
		if votes && stays && better && keepsUp(p, r.hard.Commit) {
			best, match = heir{id, s}, p.Match
		}
	}
	return best
}

// keepsUp reports whether a follower answers, and has nearly all entries up to the commit index.
func keepsUp(p tracker.Progress, commit uint64) bool {
	return p.State == tracker.StateReplicate && p.RecentActive && p.Match+caughtUpEntries >= commit
}

// describes reports whether the node's record of a group is as new as a membership.
func describes(group *cluster.Group, members durable.Membership) bool {
	return group != nil && group.Revision >= members.Revision
}

// readyToLead reports whether taking the lead would keep no write waiting: the machine has applied all that was
// committed a tick ago, and no other replica of the node is catching up.
func (r *Replica) readyToLead() bool {
	return r.standing() == current && r.caughtUp() && r.applied >= r.commits.ago(r.ticks, 1) && r.host.replays.Load() == 0 && !r.host.Hidden.Load()
}

// replaying reports whether a leader has much of its log to apply before it can answer anyone, as one has that won
// its election at rest.
func (r *Replica) replaying() bool {
	return r.applied+caughtUpEntries < r.termStart || r.rester.duty != applying
}

// followers yields the progress of the other members, in order of id.
func (r *Replica) followers() iter.Seq2[uint64, tracker.Progress] {
	progress := map[uint64]tracker.Progress{}
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { progress[id] = p })
	return func(yield func(uint64, tracker.Progress) bool) {
		for _, id := range r.conf().All() {
			if id != r.ID && !yield(id, progress[id]) {
				return
			}
		}
	}
}

// hasHeir reports whether the replica leads a group that another member could lead.
func (r *Replica) hasHeir() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.leading && len(r.conf().Voters) > 1 || !r.acks.Empty()
}

func staying(group *cluster.Group, replica uint64) bool {
	return slices.ContainsFunc(group.Members, func(m cluster.Member) bool { return m.Replica == replica && !m.Leaving })
}
