package member

import (
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// ServeBequests lets a recovered control ask what this node knew before it joined.
func (a *Agent) ServeBequests() {
	rpc.HandleJSON(a.Endpoint, rpc.KindBequests, func(_ string, asker cluster.Incarnation) ([]cluster.Bequest, error) {
		view := a.View()
		if view.Incarnation != asker {
			return nil, rpc.Errorf(rpc.Unavailable, "%s follows another incarnation of control", a.Identity.Name)
		}
		return view.Bequests, nil
	})
}
