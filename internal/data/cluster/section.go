package cluster

import (
	"cmp"
	"slices"
)

// sectionSize is how many nodes share a deputy. A larger section would spare control more, and cost its deputy more.
const sectionSize = 16

// Deputy returns the store that passes on the named node's reports to control, which may be the
// node itself. place says how far down the list of sections the node's own is, from 0 to 1. A
// member of control has no deputy, nor has an unknown node, or any node of a cluster that would
// make only one section. A router is never a deputy, since it may not speak for other nodes.
//
// Sections follow the zones, so that a zone which is cut off takes few other nodes' deputies with
// it.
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
