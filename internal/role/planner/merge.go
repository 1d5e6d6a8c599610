package planner

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

const (
	// mergeAge is how long a partition stands before the autopilot may join it to a neighbour.
	mergeAge = 30 * time.Second
	// cooledBelow is the part of its peak at which a partition's heat has passed.
	cooledBelow = 0.75
	// Schemes that follow each other within sameHeat are taken to answer the same heatwave.
	sameHeat = int64(time.Minute)
)

// foundation returns the scheme that first dealt the ids across the groups. Its cuts stay for good, since they
// spread a regional surge before anything reacts.
func (l *layout) foundation() timeline.Scheme {
	schemes := l.view.Timeline.Founding()
	if len(schemes) > 1 && len(schemes[0].Begins) == 1 && schemes[1].RequestID == "" {
		return schemes[1]
	}
	return schemes[0]
}

// spent returns the pieces that were made for a heatwave which has passed: those that have cooled, and those
// that were moved at about the same time to make room for them.
func (l *layout) spent() map[*piece]bool {
	var made []int64
	founded := l.foundation().Effective
	for _, p := range l.pieces {
		cooled := p.rate < cooledBelow*p.peak && p.peak-p.rate > 2*leastMove*p.group.task().fair
		if from := p.origin.From; cooled && from > founded && !slices.Contains(made, from) {
			made = append(made, from)
		}
	}
	spent := map[*piece]bool{}
	for _, p := range l.pieces {
		if slices.ContainsFunc(made, func(from int64) bool { return max(from-p.origin.From, p.origin.From-from) <= sameHeat }) {
			spent[p] = true
		}
	}
	return spent
}

// merge removes every cut that the balance does not need, and every cut beside a spent piece even
// if that harms the balance. It returns how many it removed. The pieces must be in key order.
func (l *layout) merge(spent map[*piece]bool) (merged int) {
	lasting := l.lastingCuts()
	ripe := func(p *piece) bool {
		return !p.held && !p.surging() && p.group.usable && (p.origin == nil || l.age(p.origin) >= mergeAge)
	}
	var kept []*piece
	for _, p := range l.pieces {
		for len(kept) > 0 {
			lower := kept[len(kept)-1]
			if _, lasts := slices.BinarySearch(lasting, p.keys.Start); lasts || !ripe(lower) || !ripe(p) {
				break
			}
			home := commonHome(lower, p, spent[lower] || spent[p])
			if home == nil {
				break
			}
			lower.join(p, home)
			p, kept = lower, kept[:len(kept)-1]
			merged++
		}
		kept = append(kept, p)
	}
	l.pieces = kept
	return merged
}

// commonHome returns the group of a or of b that can best carry both, or nil if neither can and the
// merge is not forced.
func commonHome(a, b *piece, forced bool) *group {
	costUp, okUp := moveCost(a, b.group)
	costDown, okDown := moveCost(b, a.group)
	if forced {
		okUp, okDown = b.group.sound && b.group.mayTake(a.group), a.group.sound && a.group.mayTake(b.group)
	}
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
	harmless = to.sound && to.mayTake(p.group) || to == p.group
	p.group.differences(to, func(r *resource, sign float64) {
		after := r.load + sign*p.rate
		cost += r.importance * (after*after - r.load*r.load) / r.fair / 2
		if p.rate > 0 && (sign > 0 && after > r.high*r.fair || sign < 0 && after < r.low*r.fair) {
			harmless = false
		}
	})
	return cost, harmless && (cost <= 0 || p.rate < 2*leastMove*to.task().fair)
}
