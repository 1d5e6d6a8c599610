package member

import (
	"fmt"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// The programs of cluster format 3 share this one's wire version, yet would misread what it sends. So a node that may be among
// them asks before it starts, and leaves its folder as it was.

// refuseOlderPeers fails if a member of control, or of one of the node's groups, still runs below cluster.BaseFormat.
func (a *Agent) refuseOlderPeers(view *cluster.View) error {
	ranOlder := func(n cluster.Node) bool { return n.Format < cluster.BaseFormat && !n.Retiring }
	if !slices.ContainsFunc(view.Nodes, ranOlder) {
		return nil
	}
	peers := a.controlAddrs(view)
	isSelf := func(m cluster.Member) bool { return m.Node == a.Identity.Name }
	for _, g := range view.Groups {
		if !slices.ContainsFunc(g.Members, isSelf) {
			continue
		}
		for _, m := range g.Members {
			peers = append(peers, view.Node(m.Node).Addr)
		}
	}
	return sched.Parallel(a.Runtime, len(peers), len(peers), func(i int) error {
		if d, err := a.askView(view, rpc.Callee{Addr: peers[i]}, 0, pollSlack); err == nil && d.fromOlderCluster() {
			return errOlderCluster(peers[i])
		}
		return nil
	})
}

func (d Delivery) fromOlderCluster() bool { return d.Cluster != "" && d.Format < cluster.BaseFormat }

func errOlderCluster(addr string) error {
	return fmt.Errorf("the node at %s runs below cluster format %d; stop all nodes, upgrade them, and start them again", addr, cluster.BaseFormat)
}
