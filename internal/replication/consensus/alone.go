package consensus

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/insync"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
)

// This file serves a replica whose log makes it the only voter. Its group may have grown since the disk was copied, and an order to
// found or inherit a group stays in the view, where an old disk finds it again.

// Listing is what a lone voter that has started learns of its group from beyond its own disk.
type Listing struct {
	// Confirmed says that no replica outside Members can have had a vote when the call began.
	Confirmed bool
	Members   []cluster.Member
	// Silent are addresses that would have to answer first.
	Silent []string
}

// listed is insync.Caller.Listed.
func (p *prover) listed() (places []insync.Place, confirmed bool) {
	r, h := p.r, p.r.host
	listing := h.ListMembers(r.Group)
	r.locked(func() { p.unheard = listing.Silent })
	return h.placesOf(h.NewestView(), listing.Members), listing.Confirmed
}

// Unheard returns the addresses whose silence keeps a lone voter from its proof.
func (r *Replica) Unheard() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.prover.proven {
		return nil
	}
	return slices.Clone(r.prover.unheard)
}

// ControlPeer returns the address of the last member of control that has sent this node a message of that group, or "".
func (h *Host) ControlPeer() string {
	if addr := h.controlPeer.Load(); addr != nil {
		return *addr
	}
	return ""
}

// Outgrown sets aside a replica that has led alone, though its group had grown.
func (r *Replica) Outgrown() {
	r.standAside(quarantine.Doubt{Reason: "it is an old copy, from before its group grew"})
}

// ordered reports whether a leader may bring about a record of its group. Control's machine makes its own records, so one that it
// has not made shows its log to be behind. The members in that record could take such a leader's history for the true one.
func ordered(m Machine, group *cluster.Group) bool {
	own, ok := m.(interface{ Ordered(*cluster.Group) bool })
	return group.ID != cluster.ControlGroup || ok && own.Ordered(group)
}
