package planner

import (
	"cmp"
	"slices"
)

const (
	// maxSweeps bounds the search for the groups' targets.
	maxSweeps = 40
	// leastMove is the smallest move worth making, as a part of a group's fair share.
	leastMove = 0.03
	// maxMoves bounds the pieces that one pass moves.
	maxMoves = 4096
)

// A flow is the load that a group is to give up, or to take if negative.
type flow struct {
	group *group
	rate  float64
}

// balance brings every resource within its inner band, as far as it can. Ranges match the flows only roughly,
// so a second pass takes up what the first left over.
func (l *layout) balance() {
	l.shift()
	l.shift()
}

// shift first works out how much load each group should give or take, as if load were a fluid, and then
// finds the ranges to match. Netting the flows first means that no range moves only to make room for another.
func (l *layout) shift() {
	var givers, takers []flow
	for _, f := range l.flows() {
		if f.rate > 0 {
			givers = append(givers, f)
		} else if f.rate < 0 {
			takers = append(takers, flow{f.group, -f.rate})
		}
	}
	byRate := func(a, b flow) int { return cmp.Compare(a.rate, b.rate) }
	slices.SortStableFunc(givers, byRate)
	moves := 0
	for _, giver := range slices.Backward(givers) {
		least := leastMove * giver.group.task().fair
		for ; giver.rate >= least && moves < maxMoves; moves++ {
			taker := &takers[0]
			for i := range takers {
				if takers[i].rate > taker.rate {
					taker = &takers[i]
				}
			}
			p := l.carve(giver.group, min(giver.rate, taker.rate), least)
			if p == nil {
				break
			}
			p.moveTo(taker.group)
			giver.rate -= p.rate
			taker.rate -= p.rate
		}
	}
}

// flows shifts load between pairs of groups, starting from the group with the highest price, until
// every resource is within its inner band or no shift helps. It returns the net flows and leaves
// the layout as it was.
func (l *layout) flows() []flow {
	given := make([]float64, len(l.groups))
	movable := map[*group]float64{}
	order := slices.DeleteFunc(slices.Clone(l.usable), func(g *group) bool { return l.narrow && g.surplus })
	for sweep, shifted := 0, true; shifted && sweep < maxSweeps; sweep++ {
		shifted = false
		slices.SortStableFunc(order, func(a, b *group) int { return cmp.Compare(b.price(), a.price()) })
		cheapest := l.cheapest()
		for _, g := range order {
			to, rate := bestTaker(g, cheapest)
			if to == nil {
				continue
			}
			if _, known := movable[g]; !known {
				movable[g] = l.movable(g)
			}
			if rate = min(rate, movable[g]-given[g.id]); rate < leastMove/2*g.task().fair {
				continue
			}
			g.add(-rate)
			to.add(rate)
			given[g.id] += rate
			given[to.id] -= rate
			shifted, cheapest = true, l.cheapest()
		}
	}
	flows := make([]flow, len(l.usable))
	for i, g := range l.usable {
		flows[i] = flow{g, given[g.id]}
		g.add(given[g.id])
	}
	return flows
}

// cheapest returns the group with the most room that is not in reserve, and if possible is open.
func (l *layout) cheapest() *group {
	serves := func(g *group) bool { return !l.narrow || needed(g) }
	return l.roomiest(func(g *group) bool { return serves(g) && g.open() }, serves)
}

// bestTaker returns the best group for g to shift load to. It considers the cheapest group of all,
// and those that share a store with g. A shift must help some resource that is outside its inner
// band.
func bestTaker(g, cheapest *group) (best *group, bestRate float64) {
	bestGain := 0.0
	consider := func(other *group) {
		needed := false
		g.differences(other, func(r *resource, sign float64) { needed = needed || r.astray() && (r.ratio()-1)*sign < 0 })
		if !needed || !other.mayTake(g) || !other.whole && cheapest.whole {
			return
		}
		if rate, gain := g.bestShift(other); gain > bestGain {
			best, bestRate, bestGain = other, rate, gain
		}
	}
	consider(cheapest)
	for _, store := range g.stores() {
		for _, other := range store.groups {
			consider(other)
		}
	}
	return best, bestRate
}

// movable returns the load that can leave g. What an operator put there stays. So does its busiest meter,
// which cannot be divided and would be no lighter elsewhere.
func (l *layout) movable(g *group) float64 {
	free, busiest := 0.0, 0.0
	for _, p := range g.pieces {
		if p.held {
			continue
		}
		free += p.rate
		if p.rate > g.task().fair/4 {
			for _, s := range l.sampled(p) {
				busiest = max(busiest, s.weight)
			}
		}
	}
	return free - busiest
}

// carve returns a piece of g with about the wanted load or less, or nil if there is none worth moving. It
// tries the busiest pieces first, since they move the most load for the fewest meters, and cuts one only if
// no whole one will do.
func (l *layout) carve(g *group, want, least float64) *piece {
	if want < least {
		return nil
	}
	pieces := slices.DeleteFunc(slices.Clone(g.pieces), func(p *piece) bool { return p.held || p.rate <= 0 })
	slices.SortStableFunc(pieces, func(a, b *piece) int { return cmp.Compare(b.rate, a.rate) })
	fits := func(p *piece) bool { return p.rate <= want+least }
	if i := slices.IndexFunc(pieces, fits); i == 0 || i > 0 && pieces[i].rate >= want/2 {
		return pieces[i]
	}
	for _, p := range pieces {
		if fits(p) {
			return p
		}
		// The top goes first, so that ids which keep arriving above all others follow it to an emptier group.
		samples := l.sampled(p)
		if count, rate := take(samples, want, true); rate >= least/2 {
			return l.cutAt(p, len(samples)-count)
		}
		if count, rate := take(samples, want, false); rate >= least/2 {
			l.cutAt(p, count)
			return p
		}
	}
	return nil
}

// cutAt cuts p so that it keeps the given number of its samples.
func (l *layout) cutAt(p *piece, keep int) *piece {
	samples := l.sampled(p)
	return l.cut(p, cutBetween(samples[keep-1].meter, samples[keep].meter))
}
