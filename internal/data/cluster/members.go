package cluster

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// Role is one of the jobs that a node can take.
type Role string

// The roles.
const (
	Control Role = "control"
	Store   Role = "store"
	Router  Role = "router"
)

// Identity is what a node says of itself.
type Identity struct {
	Name  string
	Roles []Role
	Zone  string
	Addr  string // where other nodes reach it
	HTTP  string
	Host  string `json:",omitempty"` // as its certificate names it
	// Disk is drawn at random when a node starts on an empty disk, or finds that its disk has forgotten
	// something. Replicas are bound to it.
	Disk uint64
	// Format is the newest that its program supports.
	Format Format `json:",omitempty"`
}

// Has reports whether the node takes the role.
func (id *Identity) Has(role Role) bool { return slices.Contains(id.Roles, role) }

// Node is control's record of a node.
type Node struct {
	Identity
	Revision uint64 // when this record last changed
	Down     bool   // control has not heard from it for a few seconds
	Full     bool   // its disk has only its reserve left
	Stuck    bool   `json:",omitempty"` // it cannot write its log or read a replica, or reaches no other store
	// DownSince is the cluster time at which it came to be Down, so that a new leader need not start that wait again; or 0.
	DownSince int64 `json:",omitempty"`
	// UpAt is the revision at which it last ceased to be Down, or 0.
	UpAt uint64 `json:",omitempty"`
	// MaintenanceUntil is when its maintenance ends. Until then it may be away
	// without being replaced.
	MaintenanceUntil int64 `json:",omitempty"`
	Retiring         bool  // it is to hold no replica; once it holds none it is retired
	// Retired is set once its retirement is complete, so that no later loss waits
	// for its disk.
	Retired bool `json:",omitempty"`
	// GivenUp is the disk that this store had when a group was rebuilt in its absence. It is 0 again once the groups have all
	// that was on that disk, or an operator has accepted a loss.
	GivenUp uint64 `json:",omitempty"`
	// Halted is set if this store's machine has refused connections ever since a recovery gave it up, so that it cannot be at work.
	Halted bool `json:",omitempty"`
	// Unheard is set if control was recovered without this node, and has yet to learn what it knows of the time after that moment.
	Unheard Moment `json:",omitzero"`
	// Waived takes the place of Unheard if nothing waits for the node: it is a router, or an operator has accepted the loss.
	Waived Moment `json:",omitzero"`
	// LostDisk is the disk that is Unheard, if the node took part in the recovery on another.
	LostDisk uint64 `json:",omitempty"`
}

// ControlGroup is the group of the control members. It carries no partition.
const ControlGroup timeline.GroupID = 0

// Group is the membership that control wants for a Raft group. The group's leader brings it about.
type Group struct {
	ID       timeline.GroupID
	Revision uint64 // when this record last changed
	Members  []Member
	Founders []uint64 // the replicas that the group started with
	Leader   string   // the node that should lead when it can
	Live     bool     // the group has had a leader, and its witnesses if it can have any, so a scheme may name it

	// Witnesses are the nodes, in order of name, that are to keep the record of which members are in sync.
	Witnesses []string `json:",omitempty"`

	// Origin is set in a group that was restored from a bucket.
	Origin *Origin `json:",omitempty"`
	// Lenders are the folders that a restored group reads from. They are kept when a rebuilding drops
	// the Origin, and cleared once the Loans are released.
	Lenders []Lender `json:",omitempty"`
	Loans   Loans    `json:",omitempty"`
	// FirstLabels is the Labels of the Restore. It outlasts the Origin.
	FirstLabels json.RawMessage `json:",omitempty"`

	// RebuiltAt is when the group was last made again, from one copy or from none, or 0.
	RebuiltAt int64 `json:",omitempty"`
	// RebuiltBefore has the earlier values of RebuiltAt, oldest first. Rebuildings before cluster format 4 added nothing to it.
	RebuiltBefore []int64 `json:",omitempty"`
	// EmptyAt is the RebuiltAt of the last rebuilding before the group was live, or 0. No replica from before that had a point.
	EmptyAt int64 `json:",omitempty"`
	// ClosedBelow is the least floor of a group that was rebuilt while cluster time may have been behind the lost control's. The
	// change feed may have called earlier time final.
	ClosedBelow int64 `json:",omitempty"`
	// RebuiltFrom is a time below which no rebuilding has lost a point. Losses that were accepted
	// before the last rebuilding do not count.
	RebuiltFrom int64       `json:",omitempty"`
	Losses      []KnownLoss `json:"Gaps,omitempty"`
	// Closed holds the ids of the last known losses that were salvaged or accepted. Settled holds the
	// entries of other histories that need no new known loss.
	Closed  []uint64     `json:",omitempty"`
	Settled []Settlement `json:",omitempty"`
	// AcceptedAt is when an operator last accepted a loss, and LossChangedAt is when a loss was last
	// declared or accepted.
	LossChangedAt int64 `json:"ReckonedAt,omitempty"`
	AcceptedAt    int64 `json:",omitempty"`

	Unchecked Unchecked `json:",omitzero"`
}

// Unchecked has the disks from which a group has mended a bad one, until each is known not to have been an old copy itself.
type Unchecked struct {
	Disks []NodeDisk
	// Margin is how many of them must prove old for a majority to have been bad at once.
	Margin int
	// Presumed has the disks that left the group while nothing could show them sound. Each counts toward the Margin until something does.
	Presumed []NodeDisk `json:",omitempty"`
	// Old is a disk that has proved old, and makes a majority only with those.
	Old uint64 `json:",omitempty"`
}

// NodeDisk names a disk and its node.
type NodeDisk struct {
	Node string
	Disk uint64
	// Boot is the Nonce of the boot in which it was first heard after the mending, or 0. A disk that goes back later has done no harm.
	Boot uint64 `json:",omitempty"`
}

// RebuiltAfter returns when the group was first rebuilt after the rebuilding at a time, or timeline.Open.
func (g *Group) RebuiltAfter(rebuiltAt int64) int64 {
	for _, at := range append(slices.Clip(g.RebuiltBefore), g.RebuiltAt) {
		if at > rebuiltAt || at == g.RebuiltAt && at != rebuiltAt { // A recovered control may have forgotten the one at rebuiltAt.
			return at
		}
	}
	return timeline.Open
}

// Member is one replica of a group.
type Member struct {
	Replica uint64 // its Raft id, never used again
	Node    string
	Disk    uint64 // 0 once the replica has been set aside on a disk that keeps its identity
	Leaving bool   // it is to be removed once its replacement votes
	Away    bool   `json:",omitempty"` // it is leaving only because its node stayed away
	Since   uint64 // the revision at which it joined or, if it is leaving, began to
	// Boot is set for a founder. It is the Nonce of its node's mark when the group was founded, or 0.
	// During that boot the replica cannot have forgotten anything.
	Boot uint64 `json:",omitempty"`
	// Inherits is set by a recovery: the replica, or the copy set aside, on the same disk whose log this one takes over.
	Inherits uint64 `json:",omitempty"`
	// FencesFrom is the lowest threshold that this member may fence. It is timeline.Open for a new member
	// until control knows a bound on all that the earlier members pledged.
	FencesFrom int64 `json:"WitnessFrom"`
}

// Name returns what messages call the group.
func (g *Group) Name() string {
	if g.ID == ControlGroup {
		return "control"
	}
	return fmt.Sprint("group ", g.ID)
}

// Staying returns the members that are not leaving.
func (g *Group) Staying() []Member {
	return slices.DeleteFunc(slices.Clone(g.Members), func(m Member) bool { return m.Leaving })
}

// NodesOf returns the nodes of those members that have one of the replica ids.
func (g *Group) NodesOf(replicas []uint64) (nodes []string) {
	for _, m := range g.Members {
		if slices.Contains(replicas, m.Replica) {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}

// On returns the newest member that lives on the given disk, or nil.
func (g *Group) On(disk uint64) *Member {
	for i := range slices.Backward(g.Members) {
		if g.Members[i].Disk == disk {
			return &g.Members[i]
		}
	}
	return nil
}

// Spare reports whether a node's replica is a spare, which may rest. The members that apply the log are the preferred
// leader and those that follow it in Members, wrapping around, until they make a majority. The others are spares.
func (g *Group) Spare(node string) bool {
	place := func(name string) int {
		return slices.IndexFunc(g.Members, func(m Member) bool { return m.Node == name })
	}
	leader, own, n := place(g.Leader), place(node), len(g.Members)
	return min(leader, own) >= 0 && (own-leader+n)%n > n/2
}

// Peers returns the members of a group, leaving or not, that still have their disks and are not on the given one.
func (v *View) Peers(g *Group, disk uint64) []Member {
	return slices.DeleteFunc(slices.Clone(g.Members), func(m Member) bool { return m.Disk == disk || !v.Intact(m) })
}

// Has reports whether a node is a member, leaving or not.
func (g *Group) Has(node string) bool {
	return slices.ContainsFunc(g.Members, func(m Member) bool { return m.Node == node })
}

// HoldsReplica reports whether a node is a member of any group, leaving or not.
func (v *View) HoldsReplica(name string) bool {
	return slices.ContainsFunc(v.Groups, func(g Group) bool { return g.Has(name) })
}

// GroupsOf returns the groups of which a node is a member, leaving or not.
func (v *View) GroupsOf(node string) []Group {
	return slices.DeleteFunc(slices.Clone(v.Groups), func(g Group) bool { return !g.Has(node) })
}

// Leaves reports whether a member's node is to give up its replica of a group.
func (v *View) Leaves(g *Group, node string) bool {
	return v.Node(node).Retiring || !slices.ContainsFunc(g.Members, func(m Member) bool { return m.Node == node && !m.Leaving })
}
