package member

import (
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// CheckReport refuses a node's own report if it states a role, host or address that the sender
// cannot prove.
func CheckReport(req *rpc.Request, view *cluster.View) error {
	sender := req.Sender()
	if sender == nil {
		return nil
	}
	r, err := cluster.DecodeReport(req.Body)
	if err != nil {
		return rpc.Errorf(rpc.Invalid, "%v", err)
	}
	claimed := rpc.RolesOf(r.Roles...)
	if record := view.Node(r.Name); record != nil && view.HoldsReplica(r.Name) {
		claimed |= rpc.RolesOf(record.Roles...) &^ rpc.Router
	}
	hasDisk := r.Disk != 0 || r.Mark != cluster.Mark{} || len(r.Replicas)+len(r.Aside) > 0
	if claimed&^sender.Roles != 0 || hasDisk && !sender.Has(rpc.Control|rpc.Store) || r.Host != sender.Host || r.Addr != req.From {
		return rpc.Errorf(rpc.Conflict, "the certificate of %s does not allow it to be the node %s with those roles", sender.Host, r.Name)
	}
	return nil
}
