package cluster

import (
	"cmp"
	"slices"
)

// sectionSize is how many nodes share a deputy. A larger section would spare control more, and cost its deputy more.
const sectionSize = 16

// Deputy returns the node that deals with control for the named one, which may be itself, and how far down the list of
// sections theirs is, from 0 to 1. There is none for a member of control, for a stranger, or in a cluster so small
// that it would make one section. It is a store, since a router may not speak for others.
//
// Sections follow the zones, so that a zone which is cut off takes few other nodes' deputies with it.
func (v *View) Deputy(name string) (deputy *Node, place float64) {
	var listed []*Node
	for i := range v.Nodes {
		if !v.Nodes[i].Has(Control) {
			listed = append(listed, &v.Nodes[i])
		}
	}
	slices.SortStableFunc(listed, func(a, b *Node) int { return cmp.Compare(a.Zone, b.Zone) })
	own := slices.Index(listed, v.Node(name))
	if own < 0 || len(listed) <= sectionSize {
		return nil, 0
	}
	first := own - own%sectionSize
	for _, n := range listed[first:min(first+sectionSize, len(listed))] {
		if n.Has(Store) && (!n.Down || n == listed[own]) {
			return n, float64(first) / float64(len(listed))
		}
	}
	return nil, 0
}
