package control

import (
	"maps"
	"reflect"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A restored cluster forms as a new one does, but with the groups and the timeline of its source. A group is live
// only once its leader has all its hot points, so the cluster takes no request before it can answer in full.

// maxRestoredGroups is far above the groups of the largest cluster.
const maxRestoredGroups = 1 << 14

// checkRestore validates a request to restore. It refuses one that differs from the request that
// made the groups, since the cluster would then lack data, or serve it under another timeline.
func checkRestore(view *cluster.View, restore *cluster.Restore) error {
	var origins map[timeline.GroupID]*cluster.Origin
	groups := 0
	if restore != nil {
		if restore.Portrait == nil || restore.Portrait.Groups < 2 || restore.Portrait.Groups > maxRestoredGroups {
			return rpc.Errorf(rpc.Invalid, "the request to restore lacks the groups of its source")
		}
		if err := restore.CheckPrograms(view); err != nil {
			return err
		}
		if view.Format < restore.Format { // From then on, no node of an earlier release can join.
			return waitingFor("the cluster's format to rise")
		}
		origins, groups = restore.Origins, restore.Portrait.Groups
	}
	if len(view.Groups) == 1 || restore == nil && view.Formed() {
		return nil
	}
	made := map[timeline.GroupID]*cluster.Origin{}
	for _, g := range view.Groups {
		if g.Origin != nil {
			made[g.ID] = g.Origin
		}
	}
	if len(view.Groups) < groups || !maps.EqualFunc(made, origins, func(a, b *cluster.Origin) bool { return reflect.DeepEqual(a, b) }) {
		return rpc.Errorf(rpc.Conflict, "these nodes have begun to form a cluster from other data; a restore needs empty ones")
	}
	return nil
}

// onlyKeepsLonger reports whether a request repeats an unfinished restore, and differs only in a
// longer cold retention. The command derives that retention from the age of the source's data, so
// it grows between attempts.
func onlyKeepsLonger(view *cluster.View, req cluster.InitRequest) bool {
	longer := view.Settings
	longer.ColdRetention = max(longer.ColdRetention, req.Settings.ColdRetention)
	return req.Restore != nil && !view.Formed() && reflect.DeepEqual(longer, req.Settings)
}

// foundGroups drafts the source's groups, under their own numbers, and its revocations. It is called with l.mu held.
func (l *leader) foundGroups(d *draft, restore *cluster.Restore) error {
	changes, err := l.planner.Found(d.view, restore.Portrait.Groups-1, restore.Room, l.rt.Elapsed())
	if err != nil {
		return rpc.Errorf(rpc.Conflict, "%v", err)
	}
	d.revise()
	d.Revoked = d.Revoked.With(restore.Portrait.Revoked)
	for i, change := range changes {
		id := timeline.GroupID(i + 1)
		g := cluster.Group{ID: id, Origin: restore.Origins[id]}
		if g.Origin != nil && len(g.Origin.Lenders) > 0 {
			g.Lenders, g.Loans = g.Origin.Lenders, cluster.LoansNeeded
		}
		g.FirstLabels = restore.Labels[id]
		d.setGroup(withBoots(l.changed(d.view, g, change), change, l.markOf))
	}
	return nil
}

// waitingForSource returns why a restored cluster has not formed. It is called with l.mu held.
func (l *leader) waitingForSource() error {
	for _, name := range slices.Sorted(maps.Keys(l.reports)) {
		for _, p := range l.reports[name].Problems {
			switch {
			case l.rt.Elapsed()-l.reports[name].at > downAfter:
			case p.Kind == "cold_damaged":
				return rpc.Errorf(rpc.Conflict, "%s The same command then goes on.", p.Message)
			case p.Kind == "cold_unreadable":
				return rpc.Errorf(rpc.Failed, "%s", p.Message)
			}
		}
	}
	return waitingFor("the stores to load the newest points")
}

// takeTimeline drafts the staged timeline as the cluster's own, with its horizon and the spans that were known to lack points.
func (l *leader) takeTimeline(d *draft, restore *cluster.Restore) error {
	line, source := l.machine.staged.Load(), restore.Portrait
	if line == nil || line.Version() != restore.Version || line.Hash() != restore.Hash {
		return waitingFor("the source's timeline")
	}
	d.revise()
	d.Folded = line.Past().Version
	d.changeEdits(editlog.Restored(source.Edits))
	d.Clock.Version, d.Clock.Hash, d.Clock.Horizon = line.Version(), line.Hash(), max(d.Clock.Horizon, source.Horizon)
	for _, g := range d.view.Groups[1:] {
		g.Losses = source.Losses[g.ID]
		// Nothing shows how long the source ran after its last manifest, or by what clocks. So the loss has no end until it is accepted.
		if from, ok := restore.CutOffs[g.ID]; ok {
			g.Losses = append(slices.Clip(g.Losses), cluster.KnownLoss{ID: l.rt.Rand() | 1, From: from, Until: timeline.Open, Needed: 1, CutOff: true})
		}
		if len(g.Losses) > 0 {
			g.LossChangedAt = max(d.Clock.Horizon, g.LossChangedAt)
			d.setGroup(g)
		}
	}
	return nil
}

// recordLoans lets a restored group release its loans once every member has its own copy of all the
// data, and records the release when a member reports it.
func (l *leader) recordLoans(d *draft) error {
	if !d.view.Formed() || !slices.ContainsFunc(d.view.Groups, func(g cluster.Group) bool { return len(g.Lenders) > 0 }) {
		return nil
	}
	reports := l.fresh(downAfter)
	for _, g := range d.view.Groups {
		needs := func(m cluster.Member) bool {
			r := replicaOf(reports[m.Node], m)
			return !r.CaughtUp || r.Loans < cluster.LoansUnneeded
		}
		released := func(m cluster.Member) bool { return replicaOf(reports[m.Node], m).Loans == cluster.LoansReleased }
		switch {
		case g.Loans == cluster.LoansNeeded && !slices.ContainsFunc(g.Members, needs):
			g.Loans = cluster.LoansUnneeded
			d.setGroup(g)
		case g.Loans == cluster.LoansUnneeded && slices.ContainsFunc(g.Members, released):
			g.Lenders, g.Loans = nil, cluster.LoansReleased
			d.setGroup(g)
		}
	}
	return nil
}
