package control

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// nodeProblems names the nodes that are down or full. A node that has no report is down.
func nodeProblems(view *cluster.View, reports map[string]*cluster.Report) (problems []cluster.Problem) {
	var down, full []string
	for _, n := range view.Nodes {
		switch {
		case n.Retiring:
		case reports[n.Name] == nil:
			down = append(down, n.Name)
		case n.Full:
			full = append(full, n.Name)
		}
	}
	if len(down) > 0 {
		problems = append(problems, cluster.Problemf("node_down",
			"Control does not hear from %s. Start or reconnect what is down, or retire it.", cluster.Named("node", down)))
	}
	if len(full) > 0 {
		problems = append(problems, cluster.Problemf("disk_full",
			"Only the reserve is left on the disk of %s, and a group refuses writes once most of its stores are full. Enlarge the disk, or add stores.",
			cluster.Named("store", full)))
	}
	routers := view.Routers()
	if len(routers) > 0 && !slices.ContainsFunc(routers, func(n *cluster.Node) bool { return reports[n.Name] != nil }) {
		problems = append(problems, cluster.Problemf("no_router", "Control hears from no router, so nothing is written or read. Start one."))
	}
	return problems
}

// groupProblems names the data groups that have lost their majority, or lack a copy.
func groupProblems(view *cluster.View, reports map[string]*cluster.Report) (problems []cluster.Problem) {
	var down, short []timeline.GroupID
	var missing []string
	for _, g := range view.Groups {
		if g.ID == cluster.ControlGroup || !g.Live {
			continue
		}
		var away []string
		current := 0
		for _, m := range g.Members {
			if reports[m.Node] == nil || !view.Intact(m) || view.Node(m.Node).Stuck {
				away = append(away, m.Node)
			} else if replicaOf(reports[m.Node], m).CaughtUp {
				current++
			}
		}
		switch {
		case current == 0 && len(away) > 0 && (2*len(away) >= len(g.Members) || len(g.Members)-len(away) <= view.Settings.Replicas/2):
			down, missing = append(down, g.ID), append(missing, away...)
		case current < view.Settings.Replicas:
			short = append(short, g.ID)
		}
	}
	if len(down) > 0 {
		slices.Sort(missing)
		problems = append(problems, cluster.Problemf("group_down",
			"The points of %s can be neither written nor read, for want of %s. Bring those back with their disks; if the disks are gone, see `wattshed recover --dry-run`.",
			cluster.Named("group", down), cluster.Named("store", slices.Compact(missing))))
	}
	if len(short) > 0 {
		problems = append(problems, cluster.Problemf("replicas_short",
			"There are fewer than %d current copies of %s. They return when the stores that are down or catching up have caught up, or been replaced.",
			view.Settings.Replicas, cluster.Named("group", short)))
	}
	return problems
}
