package consensus

import (
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

func (h *Host) calleeOf(n *cluster.Node) rpc.Callee {
	callee := h.view.Load().Callee(n)
	callee.Addr = h.addressOfNode(n)
	return callee
}

// calleeOfReplica names the node and the disk of a member, if the view has it.
func (h *Host) calleeOfReplica(group timeline.GroupID, replica uint64) (_ rpc.Callee, known bool) {
	if view := h.view.Load(); int(group) < len(view.Groups) {
		for _, m := range view.Groups[group].Members {
			if m.Replica == replica {
				node := *view.Node(m.Node)
				node.Disk = m.Disk
				return h.calleeOf(&node), true
			}
		}
	}
	return rpc.Callee{}, false
}
