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
	// doubted is an acknowledgment that the log does not hold. lacks is set once the replica is sure that it led after that.
	doubted cluster.LastAck
	lacks   cluster.KnownLoss
}

// Stamp returns what to send with an acknowledgment, for the router to repeat. It takes no lock, so a proposal's
// done may call it. A zero Stamp says nothing, and the router should keep its last.
func (r *Replica) Stamp() cluster.Stamp {
	return *cmp.Or(r.lastAcks.stored.Load(), &cluster.Stamp{})
}

// Lineage returns that of the replica's log.
func (r *Replica) Lineage() durable.Lineage {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lineage
}

// Admit is Redirect for a router's write or read. A leader also refuses them all from when an acknowledgment shows that the log
// has lost acknowledged entries until control has declared the known loss, and a read until its router has heard of that.
func (r *Replica) Admit(lastAck cluster.LastAck, read bool) error {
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
	r.host.Runtime.Go(func() { r.lastAcks.judge(lastAck) })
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

// holds gives an acknowledgment from before the lineage's oldest leadership the benefit of the doubt. Nothing is deleted on its word, and any
// router that has been idle for long has one.
func (a *lastAcks) holds(s cluster.Stamp) bool {
	r := a.r
	return s.Index <= r.log.last() && !r.lineage.Denies(s)
}

// judge tells a loss from the acknowledgment of a newer leader, whom this one has yet to hear of.
func (a *lastAcks) judge(lastAck cluster.LastAck) {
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
		r.logger.Error("a router was told of entries that the log does not hold", "index", lastAck.Index)
	}
}

// undeclared returns the known loss that an acknowledgment has shown, until control has reckoned with it.
func (a *lastAcks) undeclared(group *cluster.Group) cluster.KnownLoss {
	if group != nil && !group.Excuses(a.doubted) {
		return a.lacks
	}
	return cluster.KnownLoss{}
}

// disproved returns the id of a known loss that stands only for entries which a log has committed, or 0.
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
