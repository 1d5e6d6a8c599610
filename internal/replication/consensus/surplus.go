package consensus

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A blind leader may lack acknowledged entries that another member has. That member sets them aside when it meets the leader, and
// salvage then stores them, disputes them or has a loss declared. This file lets the leader ask whether all that is over.

// surplusQuestion asks a node whether it has entries of a group for which a leadership has yet to account.
type surplusQuestion struct {
	Group      timeline.GroupID
	Leadership uint64
}

type surplusAnswer struct {
	None bool
	// Revision is that of the group's record, in which the node may have seen a loss declared.
	Revision uint64
}

// LacksNothingOf reports whether all that a node's disk holds of the group is in the log of a leadership, or has been salvaged or declared.
// It fails if the node does not answer.
func (r *Replica) LacksNothingOf(node *cluster.Node, leadership uint64) (bool, error) {
	h, question := r.host, surplusQuestion{r.Group, leadership}
	// A disk that has taken a new identity still answers for the copies that it has set aside.
	a, err := rpc.AskJSON[surplusAnswer](h.Endpoint, h.calleeOf(node).OnAnyDisk(), rpc.KindSurplus, quarantine.AccountTimeout, question)
	return a.None && a.Revision <= h.group(r.Group).Revision, err
}

// LossChangedAt returns that of the group's record by which Admit goes.
func (r *Replica) LossChangedAt() int64 { return r.host.view.Load().LossChangedAt(r.Group) }

func (h *Host) serveSurplus(_ string, q surplusQuestion) (surplusAnswer, error) {
	// With the roster, no replica is on its way to becoming a copy.
	if !h.Started() || !h.roster.Acquire(1, tickInterval) {
		return surplusAnswer{}, nil
	}
	defer h.roster.Release(1)
	group := h.group(q.Group)
	if group == nil {
		return surplusAnswer{}, nil
	}
	// A member that does not run, and was not set aside, may be one whose files cannot be read.
	compared := !slices.ContainsFunc(group.Members, func(m cluster.Member) bool {
		return m.Node == h.Name && m.Disk == h.Disk() && h.barred[q.Group] != m.Replica
	})
	if r := h.Replica(q.Group); r != nil {
		r.locked(func() { compared = r.following == q.Leadership })
	}
	return surplusAnswer{compared && h.Quarantine.AccountedFor(group, q.Leadership), group.Revision}, nil
}
