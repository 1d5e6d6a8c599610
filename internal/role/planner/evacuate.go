package planner

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

const (
	// lostFor is how long a group must have been unable to take writes before its ranges leave.
	lostFor = 3 * time.Second
	// repairGrace is how long repair has to start, once it is due, before the ranges leave instead.
	repairGrace = 10 * time.Second
	// unfencedFor is how long a group that gave no fence is left out, so that the ranges of others can leave.
	unfencedFor = 3 * time.Second
)

// NoteUnfenced records that control could not get a fence from a group, so that its
// partitions could not end.
func (p *Planner) NoteUnfenced(id timeline.GroupID, now time.Duration) {
	entry(p.groups, id).unfencedUntil = now + unfencedFor
}

func (p *Planner) unfenced(id timeline.GroupID) bool { return p.now < peek(p.groups, id).unfencedUntil }

// evacuate moves every range off the groups that cannot take writes. If there is a sound group to
// move to, it also empties those with a store that is full or cannot be replaced. Like the other
// steps, it returns its reason, or "" if the draft is not to be used.
func (l *layout) evacuate() string {
	var reasons []string
	for _, record := range dataGroups(l.view) {
		g := l.groups[record.ID]
		if len(g.pieces) == 0 || !canFence(l.view, &record) || l.planner.unfenced(record.ID) {
			continue
		}
		reason, homes := l.eviction(g, &record)
		for i, suits := range homes {
			homes[i] = func(home *group) bool { return home != g && suits(home) }
		}
		if reason == "" || l.roomiest(homes...) == nil {
			continue
		}
		reasons = append(reasons, fmt.Sprintf("group %d %s", g.id, reason))
		if heir := l.bestReserve(g); heir != nil && slices.ContainsFunc(homes, func(suits func(*group) bool) bool { return suits(heir) }) {
			l.succeed(g, heir)
		}
		for len(g.pieces) > 0 {
			g.pieces[0].moveTo(l.roomiest(homes...))
		}
	}
	switch len(reasons) {
	case 0:
		return ""
	case 1:
		return reasons[0]
	}
	return fmt.Sprintf("%s, and %d more groups must be left too", reasons[0], len(reasons)-1)
}

// eviction returns why a group's ranges must leave it, or "", and the tests of where they may go.
func (l *layout) eviction(g *group, record *cluster.Group) (reason string, homes []func(*group) bool) {
	p := l.planner
	sound := func(g *group) bool { return g.sound }
	roomy := func(g *group) bool { return g.sound && g.open() }
	if !g.usable {
		if !peek(p.groups, g.id).lost.lasted(lostFor) {
			return "", nil
		}
		switch {
		case !p.hasMajority(l.view, record):
			reason = "lost its majority"
		case p.beyondRouters(l.view, record):
			reason = "does not answer the routers"
		default:
			reason = "has no room on its disks"
		}
		return reason, []func(*group) bool{roomy, sound, anyGroup}
	}
	for _, m := range record.Staying() {
		node := l.view.Node(m.Node)
		switch {
		case node.Full && !node.Down:
			return fmt.Sprintf("is on store %s, which is full", m.Node), []func(*group) bool{roomy}
		case p.overdue(l.view, node, p.patience+repairGrace) && l.canSpareUnsound():
			return fmt.Sprintf("has no replacement for store %s", m.Node), []func(*group) bool{roomy}
		}
	}
	return "", nil
}

// canSpareUnsound reports whether the sound groups could carry all the load with ease.
func (l *layout) canSpareUnsound() bool {
	sound := 0
	for _, g := range l.usable {
		sound += oneIf(g.sound)
	}
	share := float64(sound) / float64(len(l.usable))
	return share > 0.5 && l.planner.mean.cpu/share < cpuTight && l.fullestTable()/share < tablesFit && !l.planner.disturbances.refusing()
}

// markSurplus picks the groups that a cluster which has shrunk does better without. Each group that takes points
// costs its stores messages and syncs, however few the points.
func (l *layout) markSurplus() {
	stores := len(l.stores)
	if len(l.usable) <= max(2*minGroups, stores*3/2) || slices.ContainsFunc(l.usable, func(g *group) bool { return !g.sound }) {
		return
	}
	left, active := len(l.usable), map[*resource]int{}
	for _, store := range l.stores {
		active[store] = len(store.groups)
	}
	for _, g := range slices.Backward(l.usable) {
		needed := slices.ContainsFunc(g.stores(), func(store *resource) bool { return active[store] <= l.view.Settings.Replicas })
		if needed || left <= max(minGroups, stores) {
			continue
		}
		g.surplus, left = true, left-1
		for _, store := range g.stores() {
			active[store]--
		}
	}
}

// consolidate empties the surplus groups, which new stores can then take over.
func (l *layout) consolidate() string {
	if slices.ContainsFunc(l.view.Groups, func(g cluster.Group) bool { return len(g.Staying()) < len(g.Members) }) {
		return "" // which groups are surplus is still changing
	}
	emptied := 0
	for _, g := range l.usable {
		free := slices.DeleteFunc(slices.Clone(g.pieces), func(p *piece) bool { return p.held })
		if !g.surplus || len(free) == 0 {
			continue
		}
		for _, p := range free {
			p.moveTo(l.roomiest(needed))
		}
		emptied++
	}
	if emptied == 0 {
		return ""
	}
	if len(l.alarms()) > 0 {
		l.balance()
	}
	return fmt.Sprintf("the stores have more groups than they need, so %d of them take no more points", emptied)
}

func needed(g *group) bool { return !g.surplus }
