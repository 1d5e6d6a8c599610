package consensus

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// reviewDuty decides, at each tick, what a data replica does with its log.
func (r *Replica) reviewDuty(group *cluster.Group) {
	if r.Group == cluster.ControlGroup {
		return
	}
	in := situation{
		now: r.ticks, leading: r.leading, voter: r.isVoter(r.ID), open: r.machine != nil, lagging: r.lags(r.applied),
		applied: r.applied, committed: r.committed, groupCommit: r.groupCommit(), saved: r.note.Checkpoint.Index, savedAt: r.checkpointer.savedAt,
		leader: r.peers.said(r.leader), leaderFit: r.leader != r.ID && r.peers.standing(r.leader) != unfit,
	}
	if r.leader == 0 {
		in.leader.coverSilent = true // an election is no reason to wake
	}
	changing := func(m cluster.Member) bool { return m.Leaving || !r.isVoter(m.Replica) }
	in.spare = group != nil && !slices.ContainsFunc(group.Members, changing) && group.Spare(r.host.Name)
	r.reviewFooting()
	in.full, in.outgrown = r.host.full(), r.capacity.footing.outgrown
	left := r.placer.bid().spare
	relieves := in.leader.needsRelief && (left.atEase() || in.leader.starved && !left.short()) // It would have a log to replay too.
	in.called = (group != nil && group.Leader == r.host.Name || relieves) && r.leader != 0 && !r.peers.silent(r.leader)
	if m, ok := r.machine.(interface{ Borrows() bool }); ok {
		in.borrows = m.Borrows()
	}
	r.assume(r.rester.next(in))
	if r.resting() && r.copier.due() {
		r.wake.Notify()
	}
}

// rouse makes the replica apply its log.
func (r *Replica) rouse() { r.assume(r.rester.roused(r.ticks, r.committed)) }

func (r *Replica) assume(next rester) {
	changed := next.duty != r.rester.duty
	r.rester = next
	if changed {
		r.wake.Notify()
		r.changed.Changed()
	}
}

func (r *Replica) resting() bool { return r.rester.duty == logOnly }
