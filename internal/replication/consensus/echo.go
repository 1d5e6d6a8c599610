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

type echoes struct {
	stored atomic.Pointer[cluster.Stamp] // the last applied entry that stored something
	// doubted is an echo that the log does not hold. lacks is set once the replica is sure that it led after that.
	doubted cluster.Echo
	lacks   cluster.Gap
}

// Stamp returns what to send with an acknowledgment, for the router to repeat. It takes no lock, so a proposal's
// done may call it. A zero Stamp says nothing, and the router should keep its last.
func (r *Replica) Stamp() cluster.Stamp {
	return *cmp.Or(r.echoes.stored.Load(), &cluster.Stamp{})
}

// Lineage returns that of the replica's log.
func (r *Replica) Lineage() durable.Lineage {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lineage
}

// Admit is Redirect for a router's write or read. A leader also refuses them all from when an echo shows that the log
// has lost acknowledged entries until control has declared the gap, and a read until its router has heard of that.
func (r *Replica) Admit(echo cluster.Echo, read bool) error {
	group := r.host.group(r.Group)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !read {
		r.host.calls.Add(1)
		if !r.leading {
			r.contender.noteSought(r.ticks)
		}
	}
	if !r.leading || group == nil {
		return r.notLeader()
	}
	if r.echoes.doubted.Index != 0 && !group.Excuses(r.echoes.doubted) || read && len(group.Gaps) > 0 && echo.ReckonedAt < group.ReckonedAt {
		return &rpc.Error{Code: rpc.NotLeader}
	}
	if r.accounts(echo, group) {
		return nil
	}
	r.echoes.doubted, r.echoes.lacks = echo, cluster.Gap{}
	r.host.Runtime.Go(func() { r.judge(echo) })
	return &rpc.Error{Code: rpc.NotLeader}
}

// Accounts reports whether the log holds an echo's entry, or no gap is owed for it.
func (r *Replica) Accounts(echo cluster.Echo) bool {
	group := r.host.group(r.Group)
	r.mu.Lock()
	defer r.mu.Unlock()
	return group != nil && r.accounts(echo, group)
}

func (r *Replica) accounts(echo cluster.Echo, group *cluster.Group) bool {
	return echo.Index == 0 || r.holds(echo.Stamp) || group.Excuses(echo)
}

// holds gives an echo from before the lineage's oldest reign the benefit of the doubt. Nothing is deleted on its word, and any
// router that has been idle for long has one.
func (r *Replica) holds(s cluster.Stamp) bool { return s.Index <= r.log.last() && !r.lineage.Denies(s) }

// judge tells a loss from the echo of a newer leader, whom this one has yet to hear of.
func (r *Replica) judge(echo cluster.Echo) {
	_, err := r.Read(quarantine.AccountTimeout)
	group := r.host.group(r.Group)
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.echoes.doubted != echo:
	case err != nil || r.holds(echo.Stamp):
		r.echoes.doubted = cluster.Echo{}
	default:
		// The histories part where the echo's reign ends here. If it is unknown here, they may have parted at a
		// rebuilding, or wherever else a member may have forgotten.
		from := min(group.RebuiltFrom, r.lineage.FirstSeam())
		if i := r.lineage.Index(echo.Reign); i >= 0 {
			from = r.lineage[min(i+1, len(r.lineage)-1)].Final
		}
		r.echoes.lacks = cluster.Gap{ID: r.host.Runtime.Rand() | 1, From: from, Shown: echo.Stamp}
		r.logger.Error("a router was told of entries that the log does not hold", "index", echo.Index)
	}
}

// undeclared returns the gap that an echo has shown, until control has reckoned with it.
func (e *echoes) undeclared(group *cluster.Group) cluster.Gap {
	if group != nil && !group.Excuses(e.doubted) {
		return e.lacks
	}
	return cluster.Gap{}
}

// disproved returns the id of a gap that stands only for entries which a log has committed, or 0.
func disproved(group *cluster.Group, lineage durable.Lineage, commit uint64) uint64 {
	if group == nil {
		return 0
	}
	for _, gap := range group.Gaps {
		shown, ofRebuilding := gap.Shown, len(gap.GivenUp)+len(gap.Awaits) > 0
		if !ofRebuilding && shown.Index != 0 && shown.Index <= commit && lineage.Allows(shown) {
			return gap.ID
		}
	}
	return 0
}
