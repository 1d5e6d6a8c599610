package consensus

import (
	"cmp"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// When a whole majority is rolled back together, no disk may remember what was lost. The routers do: each repeats
// to a group's leader the last acknowledgment that it had. This is a best effort, since a router keeps that only
// in memory.

// lastAcks compares those acknowledgments with the log. The replica's lock guards all but stored.
type lastAcks struct {
	r      *Replica
	stored atomic.Pointer[cluster.Stamp] // the last applied entry that stored something
	// doubted is an acknowledgment whose entry the log does not hold. lacks is the resulting known loss, which is set
	// once the replica has confirmed that it still leads.
	doubted cluster.LastAck
	lacks   cluster.KnownLoss
}

// Stamp returns what to send with an acknowledgment, for the router to repeat. It takes no lock, so a proposal's
// done may call it. A zero Stamp says nothing, and the router should keep its last.
func (r *Replica) Stamp() cluster.Stamp {
	return *cmp.Or(r.lastAcks.stored.Load(), &cluster.Stamp{})
}

// Lineage returns the lineage of the replica's log.
func (r *Replica) Lineage() durable.Lineage { return r.glance.Load().lineage }

// Admit returns nil if the replica may serve a router's write or read, and otherwise a NotLeader error, as Redirect
// does. If lastAck shows that the log has lost acknowledged entries, a leader refuses all calls until control has
// declared the known loss. It refuses a read until the router has heard of that loss too.
func (r *Replica) Admit(lastAck cluster.LastAck, read bool) error {
	now, group := r.glance.Load(), r.host.group(r.Group)
	serves := now.leading && !now.replaying && !now.doubtsAnAck && group != nil && len(group.Losses) == 0
	if serves && (lastAck.Index == 0 || holds(r.counts.last.Load(), now.lineage, lastAck.Stamp)) {
		return nil
	}
	return r.admit(lastAck, read, true)
}

// Heed has a loss declared if the log lacks the entry of an acknowledgment that the cold store shows.
func (r *Replica) Heed(lastAck cluster.LastAck) { _ = r.admit(lastAck, false, false) }

func (r *Replica) admit(lastAck cluster.LastAck, read, fromRouter bool) error {
	group := r.host.group(r.Group)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.leading || group == nil || !read && r.replaying() { // Propose would refuse the write, after all the work for it
		return r.notLeader()
	}
	if r.lastAcks.doubted.Index != 0 && !group.Excuses(r.lastAcks.doubted) || read && len(group.Losses) > 0 && lastAck.LossChangedAt < group.LossChangedAt {
		return &rpc.Error{Code: rpc.NotLeader}
	}
	if r.lastAcks.accounts(lastAck, group) {
		return nil
	}
	r.lastAcks.doubted, r.lastAcks.lacks = lastAck, cluster.KnownLoss{}
	r.host.Runtime.Go(func() { r.lastAcks.judge(lastAck, fromRouter) })
	return &rpc.Error{Code: rpc.NotLeader}
}

// Accounts reports whether the log holds an acknowledgment's entry, or no known loss is owed for it.
func (r *Replica) Accounts(lastAck cluster.LastAck) bool {
	group := r.host.group(r.Group)
	r.mu.Lock()
	defer r.mu.Unlock()
	return group != nil && r.lastAcks.accounts(lastAck, group)
}

func (a *lastAcks) accounts(lastAck cluster.LastAck, group *cluster.Group) bool {
	return lastAck.Index == 0 || a.holds(lastAck.Stamp) || group.Excuses(lastAck)
}

// holds reports whether a log may hold the entry s. An entry from before the lineage's oldest leadership is assumed
// to be held: nothing is deleted because of that, and any router that has long been idle cites such an entry.
func holds(last uint64, lineage durable.Lineage, s cluster.Stamp) bool {
	return s.Index <= last && !lineage.Denies(s)
}

func (a *lastAcks) holds(s cluster.Stamp) bool { return holds(a.r.log.last(), a.r.lineage, s) }

// judge decides whether a doubted acknowledgment shows a loss, or came from a newer leader that this one has yet to
// hear of.
func (a *lastAcks) judge(lastAck cluster.LastAck, fromRouter bool) {
	r := a.r
	_, err := r.Read(quarantine.AccountTimeout)
	group := r.host.group(r.Group)
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case a.doubted != lastAck:
	case err != nil || a.holds(lastAck.Stamp):
		a.doubted = cluster.LastAck{}
	default:
		// The histories part where the acknowledgment's leadership ends here. If it is unknown here, they may have parted at a
		// rebuilding, or wherever else a member may have forgotten.
		from := min(group.RebuiltFrom, r.lineage.FirstSeam())
		if i := r.lineage.Index(lastAck.Leadership); i >= 0 {
			from = r.lineage[min(i+1, len(r.lineage)-1)].Final
		}
		a.lacks = cluster.KnownLoss{ID: r.host.Runtime.Rand() | 1, From: from, Shown: lastAck.Stamp}
		a.lacks.Proven = fromRouter && r.host.view.Load().Format >= cluster.FormatDoubts
		r.logger.Error("a router was told of entries that the log does not hold", "index", lastAck.Index)
	}
}

// undeclared returns the known loss that an acknowledgment has shown, until the group's record accounts for it.
func (a *lastAcks) undeclared(group *cluster.Group) cluster.KnownLoss {
	if group != nil && !group.Excuses(a.doubted) {
		return a.lacks
	}
	return cluster.KnownLoss{}
}

// disproved returns the id of a known loss whose missing entries the log turns out to have committed, or 0.
func disproved(group *cluster.Group, lineage durable.Lineage, commit uint64) uint64 {
	if group == nil {
		return 0
	}
	for _, loss := range group.Losses {
		shown, ofRebuilding := loss.Shown, len(loss.GivenUp)+len(loss.Awaits) > 0
		if !ofRebuilding && shown.Index != 0 && shown.Index <= commit && lineage.Allows(shown) {
			return loss.ID
		}
	}
	return 0
}
