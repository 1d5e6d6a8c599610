package control

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/planner"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// maxMaintenance bounds how long repair may be put off.
const maxMaintenance = 7 * 24 * time.Hour

// maintain puts nodes into maintenance, or ends it. It refuses if a group would
// have no majority without them.
func (l *leader) maintain(ticket cluster.Ticket, req cluster.MaintenanceRequest) (none, error) {
	if req.For < 0 || req.For > maxMaintenance {
		return none{}, rpc.Errorf(rpc.Invalid, "maintenance lasts from 0 to 7 days")
	}
	return none{}, l.obey(ticket, keepsake(req.Nodes), func(d *draft) error {
		for _, name := range slices.Compact(slices.Sorted(slices.Values(req.Nodes))) {
			old := d.view.Node(name)
			if old == nil {
				return rpc.Errorf(rpc.NotFound, "the cluster has no node named %.140q", name)
			}
			n := *old
			n.MaintenanceUntil = 0
			if req.For > 0 {
				n.MaintenanceUntil = d.view.Clock.Now() + int64(req.For)
			}
			d.setNode(n)
		}
		if req.For == 0 {
			return nil
		}
		return l.checkMajorities(d.view, req.Nodes)
	})
}

// checkMajorities returns an error if one of the nodes' groups needs it for a majority that has caught up.
func (l *leader) checkMajorities(view *cluster.View, excused []string) error {
	if l.listened() < currentFor {
		return errUnheard
	}
	reports := l.fresh(downAfter)
	var tooSmall error // waiting cures the other refusals, so they come first
	for _, g := range view.Groups {
		// A member that is leaving votes until its successor does, and the group needs a majority before and after.
		voting := slices.DeleteFunc(slices.Clone(g.Members), func(m cluster.Member) bool {
			r := replicaOf(reports[m.Node], m)
			return !r.Votes && (r.Replica != 0 || !m.Leaving && reports[m.Node] != nil)
		})
		for _, members := range [][]cluster.Member{g.Staying(), voting} {
			asked, absent := absentees(view, members, excused, reports)
			switch {
			case len(asked) == 0 || 2*(len(asked)+len(absent)) < len(members):
			case len(absent) > 0:
				return rpc.Errorf(rpc.Conflict, "%s would lose its majority without %s, since it lacks %s already", g.Name(), list(asked), list(absent))
			default:
				tooSmall = cmp.Or(tooSmall, rpc.Errorf(rpc.Conflict, "%s would lose its majority without %s", g.Name(), list(asked)))
			}
		}
	}
	return tooSmall
}

// absentees returns the members that are to be excused, and the others that cannot be counted on.
func absentees(view *cluster.View, members []cluster.Member, excused []string, reports map[string]*cluster.Report) (asked, absent []string) {
	for _, m := range members {
		switch node := view.Node(m.Node); {
		case slices.Contains(excused, m.Node):
			asked = append(asked, m.Node)
		case !node.Serves() || view.InMaintenance(node) || !replicaOf(reports[m.Node], m).CaughtUp:
			absent = append(absent, m.Node)
		}
	}
	return asked, absent
}

func list(names []string) string { return strings.Join(names, " and ") }

func (l *leader) retire(ticket cluster.Ticket, name string) (none, error) {
	return none{}, l.obey(ticket, &none{}, func(d *draft) error {
		old := d.view.Node(name)
		switch {
		case old == nil:
			return rpc.Errorf(rpc.NotFound, "the cluster has no node of that name")
		case old.Retiring:
			return nil
		}
		n := *old
		n.Retiring = true
		d.setNode(n)
		heard := l.asHeard(d.view)
		err := checkRetirement(heard, heard.Node(name))
		if err != nil && l.listened() < currentFor {
			return rpc.Errorf(rpc.Unavailable, "the new control leader has not heard from every node yet")
		}
		return err
	})
}

// reinstate lets a node that is retiring or retired take replicas and traffic again.
func (l *leader) reinstate(ticket cluster.Ticket, name string) (none, error) {
	return none{}, l.obey(ticket, &none{}, func(d *draft) error {
		old := d.view.Node(name)
		if old == nil {
			return rpc.Errorf(rpc.NotFound, "the cluster has no node of that name")
		}
		if n := *old; n.Retiring {
			n.Retiring, n.Retired = false, false
			d.setNode(n)
		}
		return nil
	})
}

var errUnheard = rpc.Errorf(rpc.Unavailable, "the new control leader has not heard from every node yet")

// asHeard returns a copy of the view in which exactly the nodes without a recent report are down,
// as in the status. The committed records lag behind that.
func (l *leader) asHeard(view *cluster.View) *cluster.View {
	heard, reports := *view, l.fresh(downAfter)
	heard.Nodes = slices.Clone(view.Nodes)
	for i := range heard.Nodes {
		heard.Nodes[i].Down = reports[heard.Nodes[i].Name] == nil
	}
	return &heard
}

// checkRetirement returns an error if a node's replicas have nowhere to go, or if control can
// survive the loss of a member now and could not afterwards.
func checkRetirement(view *cluster.View, leaver *cluster.Node) error {
	var stores, controls, controlsUp int
	for i := range view.Nodes {
		n := &view.Nodes[i]
		if n == leaver || n.Retiring {
			continue
		}
		if n.Has(cluster.Store) {
			stores++
		}
		if n.Has(cluster.Control) {
			controls++
		}
		if n.Has(cluster.Control) && !n.Down {
			controlsUp++
		}
	}
	// A node that stayed away, or that a recovery gave up, has left control
	// already.
	member := leaver.Has(cluster.Control) && (!leaver.Down ||
		slices.ContainsFunc(view.Groups[cluster.ControlGroup].Staying(), func(m cluster.Member) bool { return m.Node == leaver.Name }))
	switch {
	case member && (controls == 0 || controls+1 == planner.SafeControl):
		return rpc.Errorf(rpc.Conflict, "without %s, control would go from %d members to %d; first start another node with the control role", leaver.Name, controls+1, controls)
	case member && !leaver.Down && controlsUp < min(controls, planner.SafeControl):
		return rpc.Errorf(rpc.Conflict, "without %s, only %d of control's members would be up; first start the others, or another node with the control role", leaver.Name, controlsUp)
	case leaver.Has(cluster.Store) && stores < view.Settings.Replicas && view.HoldsReplica(leaver.Name):
		return rpc.Errorf(rpc.Conflict, "without %s, %d stores would be left for %d replicas; first add a store", leaver.Name, stores, view.Settings.Replicas)
	}
	return nil
}
