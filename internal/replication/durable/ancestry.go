package durable

import "github.com/veltra-grid/wattshed/internal/data/cluster"

// maxTenures bounds an Ancestry, which each manifest carries.
const maxTenures = 64

// Ancestry returns what a manifest keeps of the lineage.
func (l Lineage) Ancestry() *cluster.Ancestry {
	a := &cluster.Ancestry{Unlisted: l.FirstSeam()}
	for i := max(0, len(l)-maxTenures); i < len(l); i++ {
		tenure := cluster.Tenure{ID: l[i].ID}
		if i+1 < len(l) {
			tenure.Last, tenure.Final = l[i+1].First-1, l[i+1].Final
		}
		a.Tenures = append(a.Tenures, tenure)
	}
	return a
}
