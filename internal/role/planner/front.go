package planner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// A request with scattered ids waits for the slowest of all the stores that take live points. So in a large cluster only as many
// groups take them as the load needs. Those are the front, and the rest are in reserve. The groups of a narrow front share no
// store, so whichever member leads has the same work, and the loss of a zone adds none. Schemes widen, narrow and move the front,
// which copies nothing. It has no record of its own: it is the groups that have current partitions. See journal/write-front.md.

const (
	// firstWidth is the front of a new cluster that has room for it. On one-core machines it carries 40 million meters through a
	// heatwave. A front that is too narrow shows it within seconds. One of all groups may never show that it is too wide, since the
	// messages that it causes keep its stores busy.
	firstWidth = 32
	// One scheme replaces at most one group in replacedPart, since meters cost more on the first time that a group sees them.
	replacedPart = 4
	// frontGap is how long a change of the front takes to show, once it is in force.
	frontGap = 5 * time.Second
	// A group leaves the front once one of its stores has been away for awayFor. Its new points then have all their copies again.
	awayFor = 10 * time.Second
	// A group stays for at least shortestTurn, or for twice the late window, in which its stores still hold the meters.
	shortestTurn = 20 * time.Second
	// Its turn ends early once its disks are fuller than a reserve's by turnGap of their room.
	turnGap = 0.05
)

// frontBounds are the widths that a narrow front may have.
type frontBounds struct{ least, most int }

func boundsOfFront(view *cluster.View) frontBounds {
	stores := 0
	for i := range view.Nodes {
		stores += oneIf(view.Nodes[i].Has(cluster.Store) && !view.Nodes[i].Retiring)
	}
	// Groups that are picked one by one leave gaps, so about one store for each group stays out.
	b := frontBounds{view.Settings.LeastFront(), stores / (view.Settings.Replicas + 1)}
	if view.Format < cluster.FormatFront || !worthNarrowing(b.least, b.most) {
		b.most = 0
	}
	return b
}

// worthNarrowing reports whether one width is enough below another to pay for moving the meters.
func worthNarrowing(to, from int) bool { return 3*to <= 2*from }

// first returns the width of a new cluster's front, or 0 if it has all groups.
func (b frontBounds) first() int {
	if b.most < firstWidth {
		return 0
	}
	return max(firstWidth, b.least)
}

// frontOf returns the groups that have current partitions, and whether they make a narrow front.
func frontOf(view *cluster.View) (groups map[timeline.GroupID]bool, narrow bool) {
	groups = view.Front()
	bounds := boundsOfFront(view)
	if view.Timeline.Cutovers() <= 0 && len(view.Timeline.Current()) <= 1 { // the ids have yet to be dealt out
		return groups, bounds.first() > 0
	}
	return groups, len(groups) <= bounds.most
}

// markReserves keeps load off the groups outside a narrow front. If that has too few groups, it adds some, which balancing then fills.
func (l *layout) markReserves(front map[timeline.GroupID]bool) {
	for _, g := range l.usable {
		g.surplus = !front[g.id]
	}
	least := l.bounds.least
	if l.view.Timeline.Cutovers() <= 0 && len(l.pieces) <= 1 {
		least = l.bounds.first()
	}
	l.enlist(least - len(front))
}

// front returns the usable groups that are to take live points.
func (l *layout) front() []*group {
	return slices.DeleteFunc(slices.Clone(l.usable), func(g *group) bool { return g.surplus })
}

// width returns how many groups that share no store could do the work of the front's stores.
func (l *layout) width() int {
	stores := 0
	for _, store := range l.stores {
		stores += oneIf(countNeeded(store.groups) > 0)
	}
	return max(1, stores/l.view.Settings.Replicas)
}

// useAllGroups puts every group in the front.
func (l *layout) useAllGroups() {
	for _, g := range l.usable {
		g.surplus = false
	}
	l.narrow, l.redrawn = false, true
	l.markSurplus()
	l.shareOut()
}

// widenFront adds groups once the front's leaders are too busy, or its tables of meters too full.
func (l *layout) widenFront() string {
	if !l.narrow {
		return ""
	}
	width := l.width()
	wanted, cause := l.shortage(width)
	if wanted <= width {
		return ""
	}
	if wanted > l.bounds.most || !l.enlist(wanted-width) {
		l.useAllGroups()
	}
	l.shareOut()
	l.freeSplits()
	l.balance()
	if !slices.ContainsFunc(l.pieces, (*piece).changed) {
		return ""
	}
	return fmt.Sprintf("%s, so the front widens from %d groups to %d", cause, width, countNeeded(l.usable))
}

// narrowFront keeps the best groups of a front that has long had more than its load needs.
func (l *layout) narrowFront() string {
	memory := &l.planner.front
	if !memory.roomy.lasted(memory.patience) || l.planner.shaken() || l.planner.inOutage() {
		return ""
	}
	former, wanted := l.front(), l.narrowestFor(max(memory.peak, l.total))
	if !l.mayNarrowTo(wanted) {
		return ""
	}
	l.narrow, l.redrawn = true, true
	kept := 0
	for _, g := range former {
		g.surplus = !g.pinned()
		kept += oneIf(g.pinned())
	}
	for ; kept < wanted; kept++ {
		g := l.bestOf(l.standingBest(former), nil)
		if g == nil || !g.sound {
			return ""
		}
		g.surplus = false
	}
	if !l.mayNarrowTo(kept) && kept > wanted {
		return ""
	}
	l.shareOut()
	l.freeSplits()
	// Taking the ranges in order puts neighbours on different groups.
	for _, p := range l.pieces {
		if p.group.surplus {
			p.moveTo(l.roomiest(needed))
		}
	}
	if len(l.alarms()) > 0 {
		l.balance()
	}
	return fmt.Sprintf("%.0f points/s need fewer groups, so the front narrows from %d to %d", memory.peak, len(former), kept)
}

// mayNarrowTo reports whether a width is far enough below the present one.
func (l *layout) mayNarrowTo(width int) bool {
	front, narrow := l.planner.front.width, l.planner.front.narrow
	return width <= l.bounds.most && (!narrow || worthNarrowing(width, front))
}

// mendFront replaces the groups of the front that keep requests waiting, or soon may.
func (l *layout) mendFront() string {
	// After an outage, which stores are back first says nothing of them.
	if !l.narrow || l.planner.inOutage() || l.sinceLastScheme() < frontGap {
		return ""
	}
	return l.replaceGroups(func(g *group) (string, func(*group) bool) {
		return l.ailment(g), func(heir *group) bool { return l.standing(heir) == fresh }
	})
}

// ailment returns what is wrong with a group of the front, or "".
func (l *layout) ailment(g *group) string {
	p := l.planner
	for _, store := range g.stores() {
		s := peek(p.nodes, store.store)
		// A store may be slow because of what it was given, and then the next would be too. So that cause must wait.
		slow := p.slow(s) && store.ratio() <= store.tooHigh && l.tenure(g) >= blindReturn && p.now-p.front.changed >= blindReturn
		switch {
		case s.away.lasted(awayFor):
			return fmt.Sprintf("store %s is away", store.store)
		case p.robbery(s) > churnStep*p.front.churn.fronts:
			return fmt.Sprintf("store %s loses %.0f%% of its time to its host", store.store, 100*s.stolen)
		case slow && p.front.churn.fronts < 1:
			return fmt.Sprintf("store %s cannot keep up", store.store)
		case countNeeded(store.groups) > 1:
			return fmt.Sprintf("store %s is in two groups of the front", store.store)
		}
	}
	return ""
}

// turnFront replaces the groups that have had their turn. In one hot retention the front passes over the whole cluster.
func (l *layout) turnFront() string {
	settings := &l.view.Settings
	if !l.narrow {
		return ""
	}
	least := max(shortestTurn, 2*settings.LateWindow)
	turn := max(least, settings.HotRetention/time.Duration(l.bounds.most)*time.Duration(l.width()))
	return l.replaceGroups(func(g *group) (string, func(*group) bool) {
		tenure, fullest := l.tenure(g), l.fullest(g)
		if tenure < turn && (tenure < shortestTurn || fullest < turnGap) {
			return "", nil
		}
		return "its disks have had their share", func(heir *group) bool {
			emptier := tenure >= turn && l.fill(heir) < l.fill(g) || l.fullest(heir)+turnGap < fullest
			return emptier && (l.standing(heir) == fresh || heir.sound && fullest > easyFill)
		}
	})
}

// replaceGroups asks of each group of the front why it should leave, and which heir would do. It moves all the ranges of those that have
// a reason to the best reserve, if that one will do. Those that have served longest go first.
func (l *layout) replaceGroups(ask func(*group) (why string, suits func(heir *group) bool)) (reason string) {
	front, replaced := l.front(), 0
	slices.SortStableFunc(front, func(a, b *group) int { return cmp.Compare(l.tenure(b), l.tenure(a)) })
	for _, g := range front {
		why, suits := ask(g)
		if why == "" || len(g.pieces) == 0 || g.pinned() || l.planner.unfenced(g.id) || replaced == max(1, len(front)/replacedPart) {
			continue
		}
		heir := l.bestReserve(g)
		if heir == nil || !suits(heir) {
			continue
		}
		l.succeed(g, heir)
		reason = cmp.Or(reason, fmt.Sprintf("group %d takes the place of %d in the front, since %s", heir.id, g.id, why))
		replaced++
	}
	if replaced > 1 {
		reason += fmt.Sprintf(", and %d more groups are replaced", replaced-1)
	}
	return reason
}

// succeed gives a reserve the ranges of a group, and its place in the front.
func (l *layout) succeed(g, heir *group) {
	g.surplus, heir.surplus, l.redrawn = true, false, true
	for len(g.pieces) > 0 {
		g.pieces[0].moveTo(heir)
	}
	l.shareOut()
}

// tenure returns how long a group has been in the front, as far as this planner or the timeline can tell.
func (l *layout) tenure(g *group) time.Duration {
	seen := peek(l.planner.groups, g.id).inFront
	tenure := time.Duration(0)
	if seen.on {
		tenure = seen.last - seen.first
	}
	for _, p := range g.pieces {
		if p.origin != nil && p.origin.Version > 1 && p.origin.Group == g.id {
			tenure = max(tenure, l.age(p.origin))
		}
	}
	return tenure
}

// pinned reports whether an operator has put a range on the group, and that hold still lasts.
func (g *group) pinned() bool {
	return slices.ContainsFunc(g.pieces, func(p *piece) bool { return p.held && !p.split })
}

// freeSplits lets the pieces of requested splits move with the front. Such a request asks only for cuts.
func (l *layout) freeSplits() {
	for _, p := range l.pieces {
		p.held = p.held && !p.split
	}
}
