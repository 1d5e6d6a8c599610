package control

import (
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// recordLull takes a lull in any order, since an earlier one stays true.
func (l *leader) recordLull(lull cluster.Lull) (none, error) {
	return none{}, l.amend(func(d *draft) error {
		if int(lull.Group) >= len(d.view.Groups) {
			return rpc.Errorf(rpc.Conflict, "control keeps no lull of group %d", lull.Group)
		}
		d.revise()
		lull.Revision = d.Revision
		d.Lulls = cluster.Lulls{lull.Group: lull}
		return nil
	})
}
