package cluster

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// A recovery of control goes on from the newest view that answers, and a silent node may hold a newer one. Such a node is marked as
// Unheard. When it joins the new incarnation it keeps a Bequest of its old view, until control has taken that.

// A Moment is a place in control's history.
type Moment struct {
	Incarnation Incarnation `json:",omitempty"`
	Revision    uint64
}

// Moment returns the view's place in control's history.
func (v *View) Moment() Moment { return Moment{v.Incarnation, v.Revision} }

// After reports whether m is later than other.
func (m Moment) After(other Moment) bool {
	return m.Incarnation > other.Incarnation || m.Incarnation == other.Incarnation && m.Revision > other.Revision
}

// A Bequest is the part of a view that must outlast a recovery of control. Its orders are only evidence for an operator.
type Bequest struct {
	Moment
	Settings    Settings
	Tokens      []Token                          `json:",omitempty"`
	Revoked     Revocations                      `json:",omitempty"`
	Edits       Edits                            `json:",omitzero"`
	Losses      map[timeline.GroupID][]KnownLoss `json:",omitempty"`
	BucketNonce uint64                           `json:",omitempty"`
	// MovedAt is that of the view's Record.
	MovedAt uint64 `json:",omitempty"`
	// Ordered is at least the revision of the last order that is no edit. It is 0 if a program of cluster format 4 left the bequest.
	Ordered uint64 `json:",omitempty"`
	// Horizon is the view's, or its last rebuilding of a group if that is later.
	Horizon int64
	// Fork is set if the node stopped as forked while it held the view.
	Fork *Fork `json:",omitempty"`
}

// IsUnheard reports whether the node may know of orders which a recovery of control has lost.
func (n Node) IsUnheard() bool { return n.Unheard != Moment{} }

// Told returns the moment up to which control has what the node knows, if it may know more.
func (n Node) Told() Moment { return cmp.Or(n.Unheard, n.Waived) }

// MayKnowMore reports whether control would still take a bequest of the node's.
func (n Node) MayKnowMore() bool { return n.Told() != Moment{} }

// Heard returns the record of the node once nothing more is expected of it.
func (n Node) Heard() Node {
	n.Unheard, n.Waived, n.LostDisk = Moment{}, Moment{}, 0
	return n
}

// Unheard returns the unheard nodes that the cluster waits for. It does not wait for a retired one, but still hears it if it returns.
func (v *View) Unheard() (names []string) {
	for i := range v.Nodes {
		if n := &v.Nodes[i]; n.IsUnheard() && !n.Retiring {
			names = append(names, n.Name)
		}
	}
	return names
}

// Bequeath returns the bequests of a node that gives up the view.
func (v *View) Bequeath() []Bequest {
	b := Bequest{Moment: v.Moment(), Settings: v.Settings, Tokens: v.Tokens, Revoked: v.Revoked, Edits: v.Edits, Losses: map[timeline.GroupID][]KnownLoss{}, BucketNonce: v.BucketNonce}
	b.Ordered, b.MovedAt = 1, v.Record.MovedAt
	for _, r := range v.Orders.Receipts {
		b.Ordered = r.Revision
	}
	for _, g := range v.Groups {
		b.Horizon = max(b.Horizon, v.Clock.Horizon, g.RebuiltAt)
		if len(g.Losses) > 0 {
			b.Losses[g.ID] = g.Losses
		}
	}
	return append(slices.Clip(v.Bequests), b)
}

// stillWanted returns what a node keeps of its bequests. Once no node is unheard, that is only those that control may yet take, and
// the lists of fields that the view lacks.
func (v *View) stillWanted(left []Bequest) (kept []Bequest) {
	if len(left) > 0 && slices.ContainsFunc(v.Nodes, Node.IsUnheard) {
		return left
	}
	for _, b := range left {
		if slices.ContainsFunc(v.Nodes, func(n Node) bool { return n.MayKnowMore() && b.After(n.Told()) }) {
			kept = append(kept, b)
		} else if !v.Settings.HasFields(b.Settings.Fields) {
			kept = append(kept, Bequest{Horizon: b.Horizon, Settings: Settings{Fields: b.Settings.Fields}})
		}
	}
	return kept
}

// SharedFields returns how many leading fields have the view's names in one of this node's copies, whose group was last rebuilt at
// a time. Any further values are of fields that a recovery of control has lost.
func (v *View) SharedFields(rebuiltAt int64) int {
	shared := point.MaxFields
	for _, b := range v.Bequests {
		for fields := b.Settings.Fields; rebuiltAt <= b.Horizon && !v.Settings.HasFields(fields); {
			fields = fields[:len(fields)-1]
			shared = min(shared, len(fields))
		}
	}
	return shared
}

// editsPerIncarnation is how many numbers of edits a rebuilt control leaves to its lost history.
const editsPerIncarnation = 1000

// SpentEdits returns the highest number that an edit may have had, in this history of control or in a lost one.
func (v *View) SpentEdits() uint64 {
	if v.Incarnation <= v.Edits.Incarnation {
		return v.Edits.Last
	}
	return v.Edits.Last + editsPerIncarnation*max(1, uint64(v.Incarnation>>32-v.Edits.Incarnation>>32))
}
