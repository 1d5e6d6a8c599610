package control

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A group is stalled if most of its members run, but only a silent member could prove that they
// hold all that was acknowledged. The stall ends when that member returns, or an operator recovers
// the group.

// stalledOn returns the silent nodes that keep a group from going on, in order of name.
func stalledOn(g *cluster.Group, reports map[string]*cluster.Report) (silent []string) {
	for _, m := range g.Members {
		r := replicaOf(reports[m.Node], m)
		if r.Leads && len(r.Awaits) == 0 {
			return nil
		}
		silent = append(silent, slices.DeleteFunc(g.NodesOf(r.Awaits), func(node string) bool { return reports[node] != nil })...)
	}
	slices.Sort(silent)
	return slices.Compact(silent)
}

// outdated reports whether every replica of a group that has a log waits for a member which the group has since removed, but for
// too few to elect a leader, which had their proofs before they heard of that. It takes several old disks, and no silent node's
// return can end it.
func outdated(g *cluster.Group, reports map[string]*cluster.Report) (waits bool) {
	namesRemoved := func(replicas []uint64) bool { return len(g.NodesOf(replicas)) < len(replicas) }
	var proven []cluster.ReplicaReport
	for _, m := range g.Members {
		switch r := replicaOf(reports[m.Node], m); {
		case reports[m.Node] == nil:
			return false
		case r.LastIndex == 0:
		case namesRemoved(r.Awaits):
			waits = true
		case len(r.Awaits) == 0 && namesRemoved(r.Voters):
			proven = append(proven, r)
		default:
			return false
		}
	}
	return waits && (len(proven) == 0 || cannotElect(proven))
}

// stallProblems names the stalled data groups, and the command that goes on without the nodes that they wait for.
func stallProblems(view *cluster.View, reports map[string]*cluster.Report) (problems []cluster.Problem) {
	var stalled []timeline.GroupID
	var silent []string
	for i := 1; i < len(view.Groups); i++ {
		if nodes := stalledOn(&view.Groups[i], reports); len(nodes) > 0 {
			stalled, silent = append(stalled, view.Groups[i].ID), append(silent, nodes...)
		} else if outdated(&view.Groups[i], reports) {
			problems = append(problems, cluster.Problemf("awaiting_proof", "The points of group %d can be neither written nor read, since all its copies "+
				"are from before a change of its members. Bring back a newer disk, or run `wattshed recover --group %[1]d`, which gives up whatever came later.", i))
		}
	}
	if len(stalled) > 0 {
		problems = append(problems, cluster.AwaitingProof("The points of "+cluster.Named("group", stalled)+" can be neither written nor read", silent))
	}
	return problems
}

// serveAwaited returns the nodes whose silence keeps this member of control from going on. It fails with rpc.Conflict
// if the member waits for one that control has since removed, or for an address that is no node's.
func (s *Service) serveAwaited(string, none) ([]string, error) {
	r, view := s.host.Replica(cluster.ControlGroup), s.agent.View()
	if r == nil || len(view.Groups) == 0 {
		return nil, nil
	}
	awaited := r.Report().Awaits
	nodes := view.Groups[cluster.ControlGroup].NodesOf(awaited)
	if len(nodes) < len(awaited) {
		return nil, rpc.Errorf(rpc.Conflict, "the copy on %s is from before a change of control's members", s.host.Name)
	}
	for _, addr := range r.Unheard() {
		name := nodeAt(view, addr)
		if name == "" || view.Node(name).Retiring {
			return nil, rpc.Errorf(rpc.Conflict, "the copy on %s may be from before control grew, and %s in its --control does not answer", s.host.Name, addr)
		}
		nodes = append(nodes, name)
	}
	return nodes, nil
}
