package control

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// closedKept is how many ids of closed known losses a group's record keeps. They are needed only
// until the nodes have acted.
const closedKept = 32

// promptEvidence is a time too short for a group that was just rebuilt to lose
// entries again.
const promptEvidence = 5 * time.Second

// findings is what the nodes' reports say about the points of one group.
type findings struct {
	copies    []replicaData
	losses    []cluster.KnownLoss
	settled   []cluster.Settlement
	reclaimed []cluster.Reclaimed
}

// findingsIn returns the findings for each group of a view.
func findingsIn(reports map[string]*cluster.Report, view *cluster.View) []findings {
	all := make([]findings, len(view.Groups))
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		for _, a := range reports[name].Aside {
			if int(a.Group) < len(all) {
				all[a.Group].addCopy(replicaData{a, name}, &view.Groups[a.Group], view)
			}
		}
		for i := range reports[name].Replicas {
			if r := &reports[name].Replicas[i]; int(r.Group) < len(all) {
				all[r.Group].addReplica(r, &view.Groups[r.Group], view)
			}
		}
	}
	return all
}

func (f *findings) addCopy(c replicaData, g *cluster.Group, view *cluster.View) {
	f.copies = append(f.copies, c)
	if c.Surplus.ID != 0 {
		f.losses = append(f.losses, bounded(c.Surplus, g, c.Replica, view))
	}
	if c.Settled.Index != 0 && !slices.Contains(g.Closed, c.ID) {
		f.settled = append(f.settled, c.Settled)
	}
}

func (f *findings) addReplica(r *cluster.ReplicaReport, g *cluster.Group, view *cluster.View) {
	if r.Lacks.ID != 0 {
		f.losses = append(f.losses, bounded(r.Lacks, g, 0, view))
	}
	f.reclaimed = append(f.reclaimed, r.Reclaimed...)
}

func (f *findings) empty() bool {
	return len(f.copies)+len(f.losses)+len(f.reclaimed) == 0
}

// recordCopies updates each group's known losses and members from the reports: what nodes say of
// the copies that they have set aside, and what leaders say that their groups lack.
func (l *leader) recordCopies(d *draft) error {
	reports := l.fresh(downAfter)
	l.leaderless = l.leaderless.next(d.view, reports, vacancy{since: l.rt.Elapsed(), horizon: l.pointsBelow(d.view)})
	if l.listened() < downAfter {
		return nil
	}
	found, leaders := findingsIn(reports, d.view), leadersOf(reports)
	for _, old := range d.view.Groups {
		f := &found[old.ID]
		if len(old.Losses) == 0 && f.empty() {
			continue
		}
		g := old
		g.Members, g.Losses = slices.Clone(g.Members), slices.Clone(g.Losses)
		if g.ID != cluster.ControlGroup {
			l.declareLosses(&g, f, d.view)
		}
		for _, c := range f.copies {
			unbind(&g, c, d.view)
			closeLosses(&g, c)
		}
		closeShares(&g, d.view)
		if i := slices.IndexFunc(g.Losses, func(loss cluster.KnownLoss) bool { return loss.ID == leaders[g.ID].Disproves }); i >= 0 {
			noteClosed(&g, g.Losses[i].ID)
			g.Losses = slices.Delete(g.Losses, i, i+1)
		}
		g.Losses = slices.DeleteFunc(g.Losses, func(loss cluster.KnownLoss) bool { return len(loss.GivenUp) > 0 && isVoid(loss, g, d.view) })
		if !reflect.DeepEqual(g, old) {
			d.setGroup(g)
		}
	}
	leaderless := func(g cluster.Group) bool { return !leaders[g.ID].Leads }
	if d.view.Record.TookValues && !slices.ContainsFunc(d.view.Groups, leaderless) {
		d.revise()
		d.Record.TookValues = false
	}
	if d.Revision > d.view.Revision {
		return nil
	}
	return l.rebuildStranded(d, reports)
}

// bounded sets the end of a loss that a copy or a router's last acknowledgment has shown, if it is
// part of the loss from the group's last rebuilding. That is so if the group is known to have
// stopped before it was rebuilt, and the evidence either is from a member that was given up, or
// came right after the rebuilding.
func bounded(shown cluster.KnownLoss, g *cluster.Group, replica uint64, view *cluster.View) cluster.KnownLoss {
	if shown.Until != 0 {
		return shown
	}
	prompt := replica == 0 && view.Clock.Horizon < g.RebuiltAt+int64(promptEvidence)
	for _, loss := range g.Losses {
		if loss.ID == rebuildingLoss(g) && loss.Until < g.RebuiltAt && (prompt || slices.Contains(loss.GivenUp, replica)) {
			shown.Until = loss.Until
		}
	}
	return shown
}

// rebuildingLoss returns the id of the known loss from a group's last rebuilding, if there is
// one.
func rebuildingLoss(g *cluster.Group) uint64 { return (uint64(g.RebuiltAt)+uint64(g.ID))<<1 | 1 }

// isVoid reports whether the group had no partition during a known loss. Such a loss covers no
// points, and is never shown to an operator.
func isVoid(loss cluster.KnownLoss, g cluster.Group, view *cluster.View) bool {
	g.Losses = []cluster.KnownLoss{loss}
	return loss.Until <= view.Clock.Horizon && len(view.LostBy(&g, point.Selector{To: math.MaxInt64})) == 0
}

// unbind marks a member that set its own replica aside as having lost its disk, so that the planner
// replaces it.
func unbind(g *cluster.Group, c replicaData, view *cluster.View) {
	for i, m := range g.Members {
		if m.Replica == c.Replica && view.Intact(m) {
			g.Members[i].Disk = 0
		}
	}
}

// pointsBelow returns a time above every point that a group can have taken so far. The published horizon is the later one
// after the lead or --max-future has been lowered.
func (l *leader) pointsBelow(view *cluster.View) int64 {
	return max(l.reachedHorizon(), view.Clock.Horizon)
}

// declareLosses declares the losses that are new, and gives an end time to those that
// can no longer grow.
func (l *leader) declareLosses(g *cluster.Group, f *findings, view *cluster.View) {
	horizon, routerIsSilent := l.pointsBelow(view), l.routerIsSilent(view)
	for i := range g.Losses {
		if g.Losses[i].Until == timeline.Open && !g.Losses[i].CutOff && !routerIsSilent {
			g.Losses[i].Until = horizon
		}
	}
	for _, tail := range f.settled {
		noteSettled(g, tail)
	}
	for _, loss := range f.losses {
		switch i := slices.IndexFunc(g.Losses, func(other cluster.KnownLoss) bool { return other.ID == loss.ID }); {
		case slices.Contains(g.Closed, loss.ID):
		case i < 0:
			loss.Until = cmp.Or(loss.Until, horizon)
			l.declare(g, loss)
			// This known loss covers those entries from now on. Later entries of that history get a known loss
			// of their own.
			noteSettled(g, cluster.Settlement{Stamp: loss.Shown})
		case loss.Until != 0: // the report has closer bounds
			g.Losses[i].From, g.Losses[i].Until = loss.From, loss.Until
		}
	}
	for _, notice := range f.reclaimed {
		narrowLoss(g, notice, f)
	}
}

// narrowLoss moves the start of a known loss forward to where the group's leader says. A loss that a
// copy has shown is left alone, since the copy's own reports bound it.
func narrowLoss(g *cluster.Group, raised cluster.Reclaimed, f *findings) {
	i := slices.IndexFunc(g.Losses, func(loss cluster.KnownLoss) bool { return loss.ID == raised.Loss })
	if i >= 0 && !slices.ContainsFunc(f.copies, func(c replicaData) bool { return c.ID == raised.Loss && c.Differs() }) {
		g.Losses[i].From = max(g.Losses[i].From, min(raised.Below, g.Losses[i].Until-1))
	}
}

func (l *leader) declare(g *cluster.Group, loss cluster.KnownLoss) {
	l.log.Warn("a group has a known loss", "group", g.ID, "proven", loss.Proven, "from", time.Unix(0, loss.From).UTC())
	g.Losses = slices.Concat(g.Losses, []cluster.KnownLoss{loss})
	g.LossChangedAt = max(l.reachedHorizon(), g.LossChangedAt+1)
}

// closeLosses counts a fully salvaged copy toward each known loss that it names, and closes
// those that need no more copies.
func closeLosses(g *cluster.Group, c replicaData) {
	for _, id := range c.Closes {
		i := slices.IndexFunc(g.Losses, func(loss cluster.KnownLoss) bool { return loss.ID == id })
		if i < 0 || g.Losses[i].Strayed {
			continue
		}
		loss := &g.Losses[i]
		if at := slices.Index(loss.GivenUp, c.Replica); at >= 0 && c.Whole {
			loss.GivenUp, loss.Needed = slices.Concat(loss.GivenUp[:at], loss.GivenUp[at+1:]), loss.Needed-1
		}
		if at := loss.Awaited(&c.AsideReport); at >= 0 {
			loss.Awaits = slices.Concat(loss.Awaits[:at], loss.Awaits[at+1:])
			if len(loss.Awaits) == 0 {
				loss.Needed = 0
			}
		}
		if loss.Needed == 0 {
			g.Losses = slices.Delete(g.Losses, i, i+1)
			noteClosed(g, id)
		}
	}
}

func noteSettled(g *cluster.Group, done cluster.Settlement) {
	if !g.HasSettled(done.Stamp) {
		g.Settled = slices.Concat(g.Settled[max(0, len(g.Settled)+1-closedKept):], []cluster.Settlement{done})
	}
}

func noteClosed(g *cluster.Group, id uint64) {
	if !slices.Contains(g.Closed, id) {
		g.Closed = slices.Concat(g.Closed[max(0, len(g.Closed)+1-closedKept):], []uint64{id})
	}
}

// reviewLosses lists what is known to be missing, and the copies that are set aside. If accept is
// set, it also drafts the closing of every known loss, and the release of the copies that were kept
// for them.
func (l *leader) reviewLosses(d *draft, accept bool) (lost []cluster.Missing, aside []cluster.SetAside) {
	reports := l.fresh(downAfter)
	leaders := leadersOf(reports)
	for _, g := range d.view.Groups {
		lost = append(lost, missingOf(d.view, &g, accept)...)
		losses, closed := g.Losses, g.Closed
		for _, n := range d.view.Nodes {
			for _, c := range copiesOf(reports[n.Name], g.ID) {
				// A group with no leader may yet be rebuilt from the copy.
				released := accept && leaders[g.ID].Leads && (len(losses) > 0 || c.Differs())
				aside = append(aside, cluster.SetAside{
					Node: n.Name, Group: g.ID, Folder: cluster.AsideFolder(g.ID, c.ID), Reason: c.Reason, Surplus: c.Differs(), Released: released,
				})
				if released {
					noteClosed(&g, c.ID)
				}
			}
		}
		if accept && (len(losses) > 0 || !slices.Equal(closed, g.Closed)) {
			l.log.Warn("an operator has accepted the loss of points", "group", g.ID)
			for _, loss := range losses {
				noteClosed(&g, loss.ID)
			}
			g.Losses, g.AcceptedAt = nil, max(l.reachedHorizon(), g.AcceptedAt+1, g.LossChangedAt+1)
			g.LossChangedAt = g.AcceptedAt
			d.setGroup(g)
		}
	}
	for _, n := range d.view.Nodes {
		if next := waived(n); accept && !reflect.DeepEqual(next, n) {
			d.setNode(next)
		}
	}
	if accept && d.view.Record.Unread && !d.view.Record.Foreign {
		d.revise()
		d.Record.Unread = false
	}
	return lost, aside
}

func missingOf(view *cluster.View, g *cluster.Group, accepted bool) (lost []cluster.Missing) {
	for _, s := range view.LostBy(g, point.Selector{To: math.MaxInt64}) {
		m := cluster.Missing{Group: g.ID, Start: s.Keys.Start, End: s.Keys.End, From: time.Unix(0, s.From).UTC(), Accepted: accepted}
		m.Proven, m.MayHoldRefused = s.Proven, s.MayHoldRefused
		if s.Until != timeline.Open {
			m.Until = new(time.Unix(0, s.Until).UTC())
		}
		lost = append(lost, m)
	}
	return lost
}

// lossProblems returns the status problem for the known losses, if there are
// any.
func lossProblems(view *cluster.View) []cluster.Problem {
	lost := view.Lost(point.Selector{To: math.MaxInt64})
	if len(lost) == 0 {
		return nil
	}
	message := fmt.Sprintf("Points %s from %d spans, and reads that touch one say so. `wattshed recover --dry-run` lists them.", cluster.HowMissing(lost), len(lost))
	return []cluster.Problem{{Kind: "points_lost", Message: message}}
}
