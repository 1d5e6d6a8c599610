package planner

import (
	"slices"
	"time"
)

const (
	// mergeAge is how long a partition stands before the autopilot may join it to a neighbour.
	mergeAge = 30 * time.Second
	// cooledBelow is the part of its peak at which a partition's heat has passed.
	cooledBelow = 0.6
)

// merge removes every cut that balance can do without. It returns how many, and whether any lay beside a
// partition whose heat has passed. The cuts of scheme 1 stay, since they spread a regional surge before
// anything reacts. The pieces must be in key order.
func (l *layout) merge() (merged int, cooled bool) {
	var firstCuts []string
	for _, part := range l.view.Timeline.Schemes()[0].Begins {
		firstCuts = append(firstCuts, part.Keys.Start)
	}
	ripe := func(p *piece) bool {
		return !p.held && !p.surging() && p.group.usable && (p.origin == nil || l.age(p.origin) >= mergeAge)
	}
	cool := func(p *piece) bool { return p.origin != nil && p.rate < cooledBelow*l.planner.peaks[p.origin.ID] }
	var kept []*piece
	for _, p := range l.pieces {
		for len(kept) > 0 {
			lower := kept[len(kept)-1]
			if _, first := slices.BinarySearch(firstCuts, p.keys.Start); first || !ripe(lower) || !ripe(p) {
				break
			}
			home := commonHome(lower, p)
			if home == nil {
				break
			}
			cooled = cooled || cool(lower) || cool(p)
			lower.join(p, home)
			p, kept = lower, kept[:len(kept)-1]
			merged++
		}
		kept = append(kept, p)
	}
	l.pieces = kept
	return merged, cooled
}

// commonHome returns the group of a or of b that can best carry both, or nil if neither can.
func commonHome(a, b *piece) *group {
	costUp, okUp := moveCost(a, b.group)
	costDown, okDown := moveCost(b, a.group)
	switch {
	case okUp && (!okDown || costUp < costDown):
		return b.group
	case okDown:
		return a.group
	}
	return nil
}

// moveCost returns what moving p adds to the imbalance, and whether the move is harmless: it is tiny or
// improves the balance, and it leaves within the inner band every resource that it pushes outward.
func moveCost(p *piece, to *group) (cost float64, harmless bool) {
	harmless = to.whole || to == p.group
	p.group.differences(to, func(r *resource, sign float64) {
		after := r.load + sign*p.rate
		cost += r.importance * (after*after - r.load*r.load) / r.fair / 2
		if p.rate > 0 && (sign > 0 && after > r.high*r.fair || sign < 0 && after < r.low*r.fair) {
			harmless = false
		}
	})
	return cost, harmless && (cost <= 0 || p.rate < 2*leastMove*to.task().fair)
}
