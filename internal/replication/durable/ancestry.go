package durable

import "github.com/veltra-grid/wattshed/internal/data/cluster"

// maxAncestors bounds an Ancestry, which each manifest carries.
const maxAncestors = 64

// Ancestry returns what a manifest keeps of the lineage.
func (l Lineage) Ancestry() *cluster.Ancestry {
	a := &cluster.Ancestry{Unlisted: l.FirstSeam()}
	for i := max(0, len(l)-maxAncestors); i < len(l); i++ {
		ancestor := cluster.Ancestor{ID: l[i].ID}
		if i+1 < len(l) {
			ancestor.Last, ancestor.Final = l[i+1].First-1, l[i+1].Final
		}
		a.Leaderships = append(a.Leaderships, ancestor)
	}
	return a
}
