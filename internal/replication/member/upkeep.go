package member

import (
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// Maintain starts or ends the maintenance of some nodes, or of this one if the request names none. It returns their names.
func (a *Agent) Maintain(req cluster.MaintenanceRequest) ([]string, error) {
	if len(req.Nodes) == 0 {
		req.Nodes = []string{a.Identity.Name}
	}
	return req.Nodes, order(a, rpc.KindMaintain, req)
}

// AcceptClocks has cluster time follow a jump of the clocks now.
func (a *Agent) AcceptClocks() error { return order(a, rpc.KindAcceptClocks, struct{}{}) }
