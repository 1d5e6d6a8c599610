package energy

import (
	"math"
	"slices"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A Break is a step that is not sound. If a summary hides it, these are the nearest readings that the summary has.
type Break struct{ Before, After point.Reading }

// These bound the work on a total that breaks all the time. The end of a long detour is sought among mostAhead breaks, and a
// spell among mostPairs pairs of them.
const mostAhead, mostPairs = 64, 1 << 18

// tie keeps rounding from deciding between equal sizes.
const tie = 1e-7

// verdicts is the memory in which a chain works out what its breaks mean.
type verdicts struct {
	breaks []Break
	// broken has the index of each break's Link, and unanswered of those that no short detour explains.
	broken, unanswered []int
	// falls has the least fall of each hour that has any.
	falls []fall
	// ends is room for the Links that may end a long detour.
	ends []int
	// positions has the number of steps up to the end of each Link, and counted the import plus export of the sound ones.
	positions []int64
	counted   []Amount
}

// estimate marks those of some resolved Links that are in doubt, and gives each what it is estimated to add.
func (n *chain) estimate(links []Link) {
	n.survey(links)
	n.markGuards(links)
	n.markReturns(links)
	n.unanswered = n.unanswered[:0]
	free := 1 // the first Link that is in no detour
	for b := 0; b < len(n.broken); {
		i := n.broken[b]
		first, last, found := n.detour(links, b, free)
		explained := false
		if found {
			rise := n.bridge(links, first, last)
			explained = n.positions[last]-n.positions[first] <= Guard && 2*math.Abs(rise.Float()) < math.Abs(rawSize(links, i))
			free = last + 1
		}
		for ; b < len(n.broken) && n.broken[b] <= max(i, last); b++ {
			if !explained {
				n.unanswered = append(n.unanswered, n.broken[b])
			}
		}
	}
	n.markSpells(links)
}

// survey fills the lists of the verdicts, and gives the breaks what they add by themselves.
func (n *chain) survey(links []Link) {
	n.broken, n.positions, n.counted = n.broken[:0], append(n.positions[:0], 0), append(n.counted[:0], Amount{})
	var counted Amount
	for i := 1; i < len(links); i++ {
		before, l := &links[i-1], &links[i]
		switch l.Verdict {
		case Sound:
			counted.join(l.Gross())
		case Open:
			wrap, _ := n.step(before.Reading, l.Reading, before.StillSince)
			l.take(wrap)
			fallthrough
		default:
			if n.broken = append(n.broken, i); isSure(before, l) {
				n.breaks = append(n.breaks, Break{before.Reading, l.Reading})
			}
		}
		n.positions, n.counted = append(n.positions, n.positions[i-1]+l.Steps), append(n.counted, counted)
	}
}

// rawSize returns by how much a Link's reading differs from the one before.
func rawSize(links []Link, i int) float64 { return links[i].Value.Float() - links[i-1].Value.Float() }

// markGuards marks each Link that has a step within the guard of a break.
func (n *chain) markGuards(links []Link) {
	next := 1
	for _, b := range n.broken {
		near, _ := slices.BinarySearch(n.positions, n.positions[b-1]+1-Guard)
		for next = max(next, near); next < len(links) && n.positions[next-1] < n.positions[b]+Guard; next++ {
			links[next].doubted = true
		}
	}
}

// detour looks for the Links by which the total leaves its course and jumps back to it, of which the first or the last is the break
// with an index. The other is the nearest that will do, and is not before the Link free.
func (n *chain) detour(links []Link, b, free int) (first, last int, found bool) {
	i := n.broken[b]
	last, ahead := n.wayBack(links, b)
	if next, isBreak := slices.BinarySearch(n.broken, last); isBreak {
		if other, _ := n.wayBack(links, next); other > 0 && n.isLikelier(links, i, last, other) {
			last, ahead = 0, math.MaxInt64
		}
	}
	for j := i - 1; j >= free && n.positions[i]-n.positions[j] < min(ahead, Guard+1); j-- {
		if n.isDetour(links, i, j) {
			return j, i, true
		}
	}
	return i, last, last > 0
}

// isLikelier reports whether the detour from j to k is likelier than that from i to j. The time between two faults looks like a
// detour too, but a true total moves, and a fault is short.
func (n *chain) isLikelier(links []Link, i, j, k int) bool {
	if stuck, otherStuck := equal(links[i-1].Value, links[j].Value), equal(links[j-1].Value, links[k].Value); stuck != otherStuck {
		return stuck
	}
	return n.positions[k]-n.positions[j] < n.positions[j]-n.positions[i]
}

// wayBack returns the first Link that ends a detour from the break with an index, and after how many steps, or else 0 and no end of those.
// Beyond the guard, it must come within a day, and be a break or catch up after a standstill that lasted since this one.
func (n *chain) wayBack(links []Link, b int) (last int, steps int64) {
	i := n.broken[b]
	for j := i + 1; j < len(links) && n.positions[j]-n.positions[i] <= Guard; j++ {
		if n.isDetour(links, i, j) {
			return j, n.positions[j] - n.positions[i]
		}
	}
	n.ends = append(n.ends[:0], n.broken[b+1:min(len(n.broken), b+1+mostAhead)]...)
	moves := i + sort.Search(len(links)-i, func(d int) bool { return n.counted[i+d] != n.counted[i] })
	if at, _ := slices.BinarySearch(n.ends, moves); moves < len(links) && links[moves].catchesUp {
		n.ends = slices.Insert(n.ends, at, moves)
	}
	for _, j := range n.ends {
		if links[j].Time-links[i].Time > longestSpell {
			break
		}
		if n.isDetour(links, i, j) {
			return j, n.positions[j] - n.positions[i]
		}
	}
	return 0, math.MaxInt64
}

// isDetour reports whether the break i and the step j are the ends of a detour. One step across it must be sound, and j must be over
// that, and over four times what is counted between the two. Unless j is a break, is next to i or leaves 0, it must be over the slack, since summaries
// hide lesser steps.
func (n *chain) isDetour(links []Link, i, j int) bool {
	first, last := min(i, j), max(i, j)
	// A reading of 0 is more likely a false one, or a new start, than the course.
	if links[i].Steps > 1 || links[j].Steps > 1 || links[first-1].Value.IsZero() || links[last].Value.IsZero() {
		return false
	}
	size, least := math.Abs(rawSize(links, j)), 4*n.counted[last-1].minus(n.counted[first]).Float()
	if links[j].Verdict == Sound {
		if size = n.counted[j].minus(n.counted[j-1]).Float(); last > first+1 && !links[j-1].Value.IsZero() {
			least = max(least, n.Kind.Slack)
		}
	}
	if size <= least+tie {
		return false
	}
	rise, sound := n.across(links, first, last)
	return sound && size > math.Abs(rise.Float())+tie
}

// across returns what one step across some Links would add, and whether that would be sound or a wrap.
func (n *chain) across(links []Link, first, last int) (_ Amount, sound bool) {
	before := &links[first-1]
	adds, sound := n.step(before.Reading, links[last].Reading, before.StillSince)
	return adds, sound || adds != Amount{}
}

// bridge spreads the rise across some Links evenly over their time, and returns it.
func (n *chain) bridge(links []Link, first, last int) Amount {
	rise, _ := n.across(links, first, last)
	left, length := rise, links[last].Time-links[first-1].Time
	for i := first; i <= last; i++ {
		part := left
		if i < last && length > 0 {
			part = rise.share(links[i].Time-links[i-1].Time, length)
		}
		left = left.minus(part)
		links[i].Parts, links[i].doubted = Parts{}, true
		links[i].take(part)
	}
	return rise
}

// markSpells marks all that lies between a break and one that undoes it.
func (n *chain) markSpells(links []Link) {
	for u := 1; u < len(n.unanswered); u++ {
		from, to := n.unanswered[u-1], n.unanswered[u]
		if n.positions[to-1]-n.positions[from] > 2*Guard && n.isSpell(links, n.unanswered[:u], n.unanswered[u:]) {
			for i := from; i < to; i++ {
				links[i].doubted = true
			}
		}
	}
}

// isSpell reports whether one of the later breaks undoes one of the earlier. It takes that for granted if they are too many to try.
func (n *chain) isSpell(links []Link, earlier, later []int) bool {
	tried := 0
	for _, i := range slices.Backward(earlier) {
		if links[later[0]].Time-links[i].Time > longestSpell {
			break
		}
		for _, j := range later {
			if links[j].Time-links[i].Time > longestSpell {
				break
			}
			if tried++; tried > mostPairs || n.undoes(links, i, j) {
				return true
			}
		}
	}
	return false
}

// undoes reports whether break j goes the other way than i, and leads to a reading that is sound after the one before i.
// The total may have wrapped meanwhile, and a hidden break may go either way.
func (n *chain) undoes(links []Link, i, j int) bool {
	if links[i].Steps > 1 || links[j].Steps > 1 {
		return true
	}
	wrapped := n.Kind.Modulus > 0 && links[j].Value.Float() < links[i-1].Value.Float()
	if !wrapped && rawSize(links, i)*rawSize(links, j) >= 0 {
		return false
	}
	_, sound := n.across(links, i, j)
	return sound
}
