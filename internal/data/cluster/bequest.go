package cluster

import "github.com/veltra-grid/wattshed/internal/data/timeline"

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

// A Bequest is the part of a view that must outlast a recovery of control.
type Bequest struct {
	Moment
	Settings Settings
	Tokens   []Token                          `json:",omitempty"`
	Revoked  Revocations                      `json:",omitempty"`
	Edits    Edits                            `json:",omitzero"`
	Losses   map[timeline.GroupID][]KnownLoss `json:",omitempty"`
}

// Unheard returns the nodes that may know of orders which a recovery of control has lost. To retire one is to give up on it.
func (v *View) Unheard() (names []string) {
	for i := range v.Nodes {
		if n := &v.Nodes[i]; n.Unheard != (Moment{}) && !n.Retiring {
			names = append(names, n.Name)
		}
	}
	return names
}

func (v *View) bequest() Bequest {
	b := Bequest{v.Moment(), v.Settings, v.Tokens, v.Revoked, v.Edits, map[timeline.GroupID][]KnownLoss{}}
	for _, g := range v.Groups {
		if len(g.Losses) > 0 {
			b.Losses[g.ID] = g.Losses
		}
	}
	return b
}
