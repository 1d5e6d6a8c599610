package control

import (
	"maps"
	"slices"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/planner"
)

// groupLeader is a leader's account of its group.
type groupLeader struct {
	node string
	cluster.ReplicaReport
}

// leadersOf returns each group's leader of the highest term.
func leadersOf(reports map[string]*cluster.Report) map[timeline.GroupID]groupLeader {
	leaders := map[timeline.GroupID]groupLeader{}
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		for _, r := range reports[name].Replicas {
			if r.Leads && r.Term > leaders[r.Group].Term {
				leaders[r.Group] = groupLeader{name, r}
			}
		}
	}
	return leaders
}

// recordGroups notes which groups have come alive and which new members may fence, and forgets the members
// that have left for good.
func (l *leader) recordGroups(d *draft) error {
	reports := l.fresh(downAfter)
	leaders := leadersOf(reports)
	allChosen := sync.OnceValue(func() bool { return len(planner.Witnesses(d.view, l.ableWitnesses(d.view, reports))) == 0 })
	for _, old := range d.view.Groups {
		g, leader := old, leaders[old.ID]
		// A group gets no points before it has its witnesses. Without them, a restart beside a dead member stalls it, and
		// only a group with no points can then be rebuilt without an operator.
		witnessed := func() bool { return len(leader.Witnesses) > 0 || len(g.Witnesses) == 0 && allChosen() }
		// Such a rebuilding leaves one member, whose disk alone would decide what the group holds.
		replicated := func() bool { return g.EmptyAt == 0 || 2*countVoters(&g, reports) > d.view.Settings.Replicas }
		g.Live = g.Live || leader.Leads && replicated() && witnessed()
		g.Members = slices.Clone(g.Members)
		left := func(m cluster.Member) bool {
			return m.Leaving && leader.ConfRevision >= g.Revision && !slices.Contains(leader.Conf, m.Replica)
		}
		waiting := vouch(&g, reports, func(m cluster.Member) bool { return left(m) || !d.view.Intact(m) })
		noted := l.keepUnchecked(&g, d.view, reports, leader)
		forgetLeavers(&g, left, waiting)
		if noted || g.Live != old.Live || !slices.Equal(g.Members, old.Members) {
			d.setGroup(g)
		}
	}
	return nil
}

// countVoters returns how many of a group's members report that they have a vote.
func countVoters(g *cluster.Group, reports map[string]*cluster.Report) (voters int) {
	for _, m := range g.Members {
		if replicaOf(reports[m.Node], m).Votes {
			voters++
		}
	}
	return voters
}

// forgetLeavers drops the members that have left. While a new member waits, one stays listed if its pledge can bound the new one's
// fences. Any other would only keep its store from replacing the silent member whose pledge is awaited.
func forgetLeavers(g *cluster.Group, left func(cluster.Member) bool, waiting bool) {
	g.Members = slices.DeleteFunc(g.Members, func(m cluster.Member) bool { return left(m) && (!waiting || m.FencesFrom == timeline.Open) })
}

// planGroups commits the planner's new groups and changes of membership.
func (l *leader) planGroups(d *draft) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.forming && len(d.view.Groups) == 1 {
		return nil
	}
	next := timeline.GroupID(len(d.view.Groups))
	for _, change := range l.planner.Groups(d.view, l.rt.Elapsed()) {
		g := cluster.Group{ID: next}
		if change.New {
			next++
		} else {
			g = d.view.Groups[change.Group]
		}
		l.log.Info("changing a group", "group", g.ID, "add", change.Add, "leader", change.Leader, "reason", change.Reason)
		d.setGroup(withBoots(l.changed(d.view, g, change), change, l.markOf))
	}
	return nil
}

// planWitnesses commits the planner's changes to the groups' witnesses.
func (l *leader) planWitnesses(d *draft) error {
	able := l.ableWitnesses(d.view, l.fresh(downAfter))
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, change := range l.planner.WitnessesDue(d.view, able, l.rt.Elapsed()) {
		g := d.view.Groups[change.Group]
		g.Witnesses = change.Witnesses
		d.setGroup(g)
	}
	return nil
}

// ableWitnesses returns what the reports say of the nodes' witness files, and of the cold store.
func (l *leader) ableWitnesses(view *cluster.View, reports map[string]*cluster.Report) planner.Able {
	has := func(r *cluster.Report, kinds ...string) bool {
		return r != nil && slices.ContainsFunc(r.Problems, func(p cluster.Problem) bool { return slices.Contains(kinds, p.Kind) })
	}
	able := planner.Able{
		Failing: func(node string) bool { return has(reports[node], cluster.WitnessFailing) }, Cold: view.ColdWitness(l.agent.Site()),
		MissesCold: func(node string) bool { return has(reports[node], "cold_store_failing") },
	}
	for _, r := range reports {
		if has(r, "wrong_bucket") {
			able.Cold = ""
		}
	}
	return able
}

// markOf returns the mark in a node's last report. It needs the leader's lock.
func (l *leader) markOf(node string) (mark cluster.Mark) {
	if last := l.reports[node]; last.Report != nil {
		mark = last.Mark
	}
	return mark
}

// withBoots records, in a group that the change has just founded, the current boot of each
// member's node.
func withBoots(g cluster.Group, change planner.GroupChange, markOf func(node string) cluster.Mark) cluster.Group {
	for i, m := range g.Members {
		if mark := markOf(m.Node); change.New && mark.Disk == m.Disk {
			g.Members[i].Boot = mark.Nonce
		}
	}
	return g
}

func (s *Service) changed(view *cluster.View, g cluster.Group, change planner.GroupChange) cluster.Group {
	g.Members = slices.Clone(g.Members)
	// A newcomer takes the place after the member that it replaces, since the order decides which of them rests.
	place := len(g.Members)
	for i, m := range g.Members {
		if !m.Leaving && slices.Contains(change.Remove, m.Replica) {
			g.Members[i].Leaving, g.Members[i].Since, place = true, view.Revision+1, i+1
			g.Members[i].Away = change.Away
		}
		// A member that is kept after all may fence only as a new member may, since no node has needed
		// its pledge since it began to leave.
		if slices.Contains(change.Keep, m.Replica) {
			m.Leaving, m.Away, m.Since, m.FencesFrom = false, false, view.Revision+1, timeline.Open
			g.Members[i] = m
		}
	}
	for _, name := range change.Add {
		// A random id is never used twice, not even by a control group that was rebuilt from a copy.
		m := cluster.Member{Replica: s.rt.Rand()>>1 | 1, Node: name, Disk: view.Node(name).Disk, Since: view.Revision + 1}
		if change.New {
			g.Founders = append(g.Founders, m.Replica)
		} else if g.ID != cluster.ControlGroup {
			m.FencesFrom = timeline.Open
		}
		g.Members, place = slices.Insert(g.Members, place, m), place+1
	}
	if change.Leader != "" {
		g.Leader = change.Leader
	}
	return g
}
