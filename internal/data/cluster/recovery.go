package cluster

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// RecoverRequest gives up on the missing members of groups that have lost their majority, or on the points that
// are known to be missing. With none of its fields, it only asks what that would cost.
type RecoverRequest struct {
	Groups []timeline.GroupID `json:"groups"` // ControlGroup stands for control
	// Without names nodes that are lost for good. Control and every group that waits only for those go on without them.
	Without    []string `json:"without,omitempty"`
	AcceptLoss bool     `json:"accept_loss,omitempty"`
	// Stopped is an operator's word that the missing stores have stopped. It is needed if the cold store cannot be asked.
	Stopped bool `json:"stopped,omitempty"`
	// Listing, if set, is that of an earlier Recovery. Nothing is done if the known losses have changed since.
	Listing uint64 `json:"listing,omitempty,string"`
	OrderChoice
}

// OnlyAsks reports whether the request changes nothing.
func (r *RecoverRequest) OnlyAsks() bool {
	return !r.AcceptLoss && len(r.Groups)+len(r.Without)+len(r.Take)+len(r.Drop) == 0
}

// Choice returns the choice among lacked orders, or nil if the request only asks.
func (r *RecoverRequest) Choice() *OrderChoice {
	if r.OnlyAsks() {
		return nil
	}
	return &r.OrderChoice
}

// Recovery is the answer to a RecoverRequest.
type Recovery struct {
	Losses   []GroupRecovery `json:"losses"`
	Lost     []Missing       `json:"lost"`
	SetAside []SetAside      `json:"set_aside"`
	Orders   []LackedOrder   `json:"orders"`
	// Listing is the LossMark of the view from which Lost was listed.
	Listing uint64 `json:"listing,omitempty,string"`
}

// GroupRecovery describes a group that cannot go on, and what recovering it gives up.
type GroupRecovery struct {
	Group timeline.GroupID `json:"group"`
	// AwaitingProof is set if most members run, but cannot prove without the missing ones that they
	// hold all that was acknowledged.
	AwaitingProof bool `json:"awaiting_proof,omitempty"`
	// Missing are the nodes whose copies are given up. For control, they are all that cannot be reached.
	Missing []string `json:"missing"`
	// Survivor is the node whose copy goes on. A data group may have none.
	Survivor   string                 `json:"survivor"`
	Partitions []timeline.PartitionID `json:"partitions"` // those that may lack points
	Effect     string                 `json:"effect"`     // the same in words
	Recovered  bool                   `json:"recovered"`
}

// Missing is a LostSpan as an operator sees it.
type Missing struct {
	Group          timeline.GroupID `json:"group"`
	Start          string           `json:"start"`
	End            string           `json:"end"` // empty at the top of the key space
	From           time.Time        `json:"from"`
	Until          *time.Time       `json:"until"` // nil while members that were given up may still be taking points
	Proven         bool             `json:"proven"`
	MayHoldRefused bool             `json:"may_hold_refused,omitempty"`
	Accepted       bool             `json:"accepted"` // by this request
}

// SetAside is a copy of a replica that a node keeps and does not run.
type SetAside struct {
	Node   string           `json:"node"`
	Group  timeline.GroupID `json:"group"`
	Folder string           `json:"folder"` // relative to the node's folder
	Reason string           `json:"reason"`
	// Surplus is set if the copy is known to hold something that its group lacks.
	Surplus  bool `json:"surplus"`
	Released bool `json:"released"` // by this request
}
