package cluster

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// Callee returns what a call must name so that only this node answers it, and only from the disk that control has on record.
func (v *View) Callee(n *Node) rpc.Callee {
	if v.Format < FormatNamedCalls {
		return rpc.Callee{Addr: n.Addr}
	}
	return rpc.Callee{Addr: n.Addr, Name: n.Name, Disk: n.Disk}
}

// LostItsAddress reports whether a node is down, and one that is up has its address. What is known of that address is then not about it.
func (v *View) LostItsAddress(n *Node) bool {
	return n.Down && slices.ContainsFunc(v.Nodes, func(other Node) bool { return !other.Down && other.Addr == n.Addr })
}
