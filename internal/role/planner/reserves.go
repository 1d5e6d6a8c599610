package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

const (
	// A store is robbed if its host takes over robbedShare of its time, and robbedMargin more than those of the front take on average.
	robbedShare, robbedMargin = 0.2, 0.05
	// Each move adds partitions to the timeline, which every node holds. So once the whole front has been replaced within about
	// churnMemory, a host must take churnStep more to be left, and so on.
	churnStep, churnMemory = 0.15, time.Hour
	// An idle store hardly shows what it lacks. So one that was robbed or slow is passed over for shortMemory.
	shortMemory = 10 * time.Minute
	// Stolen shares count as equal within stolenStep.
	stolenStep = 0.05
)

// A standing is how well a group would do in the front. Lower is better.
type standing int

const (
	fresh    standing = iota
	doubtful          // it is sound, but a store has been short of something
	unsound
)

// robbery returns by how much a store's host takes more of its time than is bearable. It is negative for most.
func (p *Planner) robbery(s *nodeState) float64 {
	return s.stolen - max(robbedShare, p.meanStolen+robbedMargin)
}

// churn has a fading count of how often the whole front has been replaced.
type churn struct {
	fronts float64
	faded  time.Duration
}

func (c *churn) add(now time.Duration, fronts float64) {
	c.fronts, c.faded = c.fronts*math.Exp(-float64(now-c.faded)/float64(churnMemory))+fronts, now
}

// slow reports whether a store has had to give up a leadership, or has been short of something for a while. What happens
// around an outage says little of the store.
func (p *Planner) slow(s *nodeState) bool {
	struggles := s.deposed.lasted(effectTime) || s.pressed.lasted(effectTime)
	return s.yielded > 0 && s.relieved > p.outageUntil || struggles && !p.inOutage()
}

func (l *layout) standing(g *group) standing {
	if !g.sound {
		return unsound
	}
	p := l.planner
	short := func(store *resource) bool {
		s, node := peek(p.nodes, store.store), l.view.Node(store.store)
		lately := s.shortAt != 0 && p.now-s.shortAt < shortMemory
		crowded := s.usage.Meters > easyTable && len(g.pieces) == 0
		return lately || crowded || store.closed || s.fill() > easyFill || node.Retiring || l.view.InMaintenance(node)
	}
	if slices.ContainsFunc(g.stores(), short) {
		return doubtful
	}
	return fresh
}

// fill returns the part of its room that a store's replicas take.
func (s *nodeState) fill() float64 {
	if s.usage.DiskTotal == 0 {
		return 0
	}
	return fraction(s.held, s.held+max(0, s.usage.DiskFree-s.usage.Reserve()))
}

// fill returns the mean of the group's stores. By the fullest, an empty store between two full ones would never have its turn.
func (l *layout) fill(g *group) (mean float64) {
	for _, store := range g.stores() {
		mean += peek(l.planner.nodes, store.store).fill() / float64(len(g.stores()))
	}
	return mean
}

// fullest returns the fill of the group's fullest store.
func (l *layout) fullest(g *group) (most float64) {
	for _, store := range g.stores() {
		most = max(most, peek(l.planner.nodes, store.store).fill())
	}
	return most
}

// enlist adds the best reserves to the front, and reports whether it found as many as were asked for.
func (l *layout) enlist(count int) bool {
	for range count {
		g := l.bestReserve(nil)
		if g == nil {
			return false
		}
		g.surplus, l.redrawn = false, true
	}
	return true
}

// bestReserve returns the group that should join the front next, or nil. It is to take the ranges of leaver, unless that is nil.
// Only those with about the emptiest disks are considered, so every store gets its turn.
func (l *layout) bestReserve(leaver *group) *group {
	const slack = 0.25 // of what a turn adds to a disk
	if !l.narrow {
		return nil
	}
	choice := l.standingBest(slices.DeleteFunc(slices.Clone(l.usable), func(g *group) bool { return len(g.pieces) > 0 }))
	emptiest, fullest := math.Inf(1), 0.0
	for _, g := range choice {
		emptiest = min(emptiest, l.fill(g))
	}
	for _, g := range l.front() {
		fullest = max(fullest, l.fill(g))
	}
	limit := emptiest + slack*min(turnGap, max(0, fullest-emptiest))
	return l.bestOf(slices.DeleteFunc(choice, func(g *group) bool { return l.fill(g) > limit }), l.formerHomes(leaver))
}

// standingBest returns those of some groups that share no store with the front, and have the best standing.
func (l *layout) standingBest(groups []*group) (best []*group) {
	least := unsound
	for _, g := range groups {
		if slices.ContainsFunc(g.stores(), func(store *resource) bool { return countNeeded(store.groups) > 0 }) {
			continue
		}
		switch s := l.standing(g); {
		case s < least:
			least, best = s, append(best[:0], g)
		case s == least:
			best = append(best, g)
		}
	}
	return best
}

// bestOf returns one of some groups, or nil. It prefers a favourite, then the quietest hosts, and then a leader in
// the zone that has the fewest, so that the loss of a zone takes few elections.
func (l *layout) bestOf(groups []*group, favourites map[timeline.GroupID]bool) *group {
	if len(groups) == 0 {
		return nil
	}
	zoneOf := func(g *group) string {
		if leader := l.view.Node(l.view.Groups[g.id].Leader); leader != nil {
			return leader.Zone
		}
		return ""
	}
	leaders := map[string]int{}
	for _, g := range l.front() {
		leaders[zoneOf(g)]++
	}
	noise := func(g *group) (most int) {
		for _, store := range g.stores() {
			most = max(most, int(peek(l.planner.nodes, store.store).stolen/stolenStep))
		}
		return most
	}
	return slices.MinFunc(groups, func(a, b *group) int {
		return cmp.Or(oneIf(favourites[b.id])-oneIf(favourites[a.id]), noise(a)-noise(b), leaders[zoneOf(a)]-leaders[zoneOf(b)])
	})
}

// formerHomes returns the groups that have held the first meters of g, which may be nil. Going back to one of those adds no group to
// what a read of their history must ask.
func (l *layout) formerHomes(g *group) map[timeline.GroupID]bool {
	homes := map[timeline.GroupID]bool{}
	if g == nil || len(g.pieces) == 0 {
		return homes
	}
	for _, part := range l.view.Timeline.Touching(point.Selector{Meters: []string{g.pieces[0].keys.Start}, To: l.view.Clock.Now()}) {
		homes[part.Group] = true
	}
	return homes
}
