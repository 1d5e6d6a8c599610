package cluster

import (
	"math"
	"slices"
	"time"
)

// RollCallWait is how long a recovery waits for the stores that it would give up to show that they work.
const RollCallWait = 12 * time.Second

// RollCall asks, through the cold store, whether some silent stores still work, and dismisses them if none does.
type RollCall struct {
	Occasion
	Stores []string
}

// Occasion says which recovery has made a RollCall.
type Occasion struct {
	By        string // the member of control that recovers
	At        Moment // of its view, in which the stores were silent
	OfControl bool   // it recovers control, and not only groups
}

// Readmits reports whether a view shows that the side which recovered has heard from a store since.
func (v *View) Readmits(store string, o Occasion) bool {
	n := v.Node(store)
	recoveredSide := v.Incarnation > o.At.Incarnation || v.Incarnation == o.At.Incarnation && !o.OfControl
	return n != nil && recoveredSide && n.UpAt > o.At.Revision
}

// DoubtOfAll is the doubt of a side that may be missing the points of another, whatever their meters and times.
var DoubtOfAll = Doubt{Kind: Unverified, To: math.MaxInt64}

// IsLeftBehind reports whether a recovery has given up this store, and it is neither back nor retiring.
func (n *Node) IsLeftBehind() bool {
	givenUp := n.GivenUp != 0 || n.Unheard != Moment{}
	return givenUp && n.Down && !n.Retiring && n.Has(Store)
}

// doubtOfOtherSide has one if the nodes that recoveries gave up are enough to take writes: most stores of a group, and a router.
// If they lack the cold store, nothing has told them to stop.
func (v *View) doubtOfOtherSide() []Doubt {
	stores := 0
	for i := range v.Nodes {
		if n := &v.Nodes[i]; n.IsLeftBehind() && !n.Halted {
			stores++
		}
	}
	isSilentRouter := func(n Node) bool { return n.Down && !n.Retiring && n.Has(Router) }
	if 2*stores > v.Settings.Replicas && slices.ContainsFunc(v.Nodes, isSilentRouter) {
		return []Doubt{DoubtOfAll}
	}
	return nil
}

// CallsRoll reports whether a recovery of this cluster can reach the stores through the cold store.
func (v *View) CallsRoll() bool {
	return v.Formed() && v.Settings.ColdURL != "" && v.Format >= FormatFencing
}
