package health

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const awaitedTimeout = 300 * time.Millisecond

// Status returns control's picture of the cluster, with this node's own problems, which control may be unable to hear.
// Without control it answers from the node's last view.
func Status(agent *member.Agent, own []cluster.Problem) (*cluster.Status, error) {
	status, err := agent.Status()
	if view := agent.View(); rpc.CodeOf(err) == rpc.Unavailable && view.Formed() {
		status, err = withoutControl(view, agent.Identity.Name, err), nil
		waits, unheard := controlsWaits(agent)
		status.Problems = append(status.Problems, waits...)
		for i, n := range view.Nodes {
			if slices.Contains(unheard, n.Addr) && n.Name != agent.Identity.Name {
				status.Nodes[i].State = cluster.Down
			}
		}
	}
	if err != nil {
		return nil, err
	}
	status.Problems = cluster.Ranked(slices.Concat(status.Problems, own))
	return status, nil
}

// controlsWaits describes what the members of control say they cannot do without, and returns the addresses of those that say nothing.
func controlsWaits(agent *member.Agent) (_ []cluster.Problem, unheard []string) {
	addrs := agent.ControlAddrs()
	awaited, errs := make([][]string, len(addrs)), make([]error, len(addrs))
	_ = sched.Parallel(agent.Runtime, len(addrs), len(addrs), func(i int) error {
		awaited[i], errs[i] = rpc.CallJSON[[]string](agent.Endpoint, addrs[i], rpc.KindAwaited, awaitedTimeout, struct{}{})
		return nil
	})
	for i, addr := range addrs {
		if rpc.CodeOf(errs[i]) == rpc.Unavailable {
			unheard = append(unheard, addr)
		}
	}
	silent := slices.DeleteFunc(slices.Concat(awaited...), func(name string) bool {
		node := agent.View().Node(name)
		return node == nil || slices.Contains(addrs, node.Addr) && errs[slices.Index(addrs, node.Addr)] == nil
	})
	if len(silent) > 0 {
		return []cluster.Problem{cluster.AwaitingProof("Control cannot go on", silent)}, unheard
	}
	if i := slices.IndexFunc(errs, func(err error) bool { return rpc.CodeOf(err) == rpc.Conflict }); i >= 0 {
		return []cluster.Problem{cluster.Problemf("awaiting_proof",
			"Control cannot go on, since %v. Bring back a newer disk, or run `wattshed recover --control`.", errs[i])}, unheard
	}
	return nil, unheard
}

func withoutControl(view *cluster.View, self string, cause error) *cluster.Status {
	status := &cluster.Status{Problems: []cluster.Problem{cluster.Problemf("control_unreachable",
		"Node %s cannot reach control (%v). Scheme changes, repair and retention wait, and writes go on only in groups that have all their stores. Bring back a majority of the control members.",
		self, cause)}}
	for _, n := range view.Nodes {
		state := cluster.Unknown
		if n.Name == self {
			state = cluster.Up
		}
		status.Nodes = append(status.Nodes, cluster.NodeStatus{Name: n.Name, Roles: n.Roles, Zone: n.Zone, HTTP: n.HTTP, State: state})
	}
	return status
}
