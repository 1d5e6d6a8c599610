package energy

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// A chain needs single steps only within the guard of a break. The ends of a run count as breaks, since one may lie just beyond.

// shorten leaves the run with as few Links as give the same energy, whatever comes before and after it.
func (n *chain) shorten() {
	n.refine()
	if !n.terms.OnlyBreaks && n.bookMiddle() {
		n.refine()
	}
}

// refine splits the run's Links near its breaks, as far as their readings have been kept, and joins those that are far from any.
func (n *chain) refine() {
	run := n.rest.Links[n.run:]
	// ahead has the number of steps from the end of each Link up to the next break.
	n.positions = slices.Grow(n.positions[:0], len(run))[:len(run)]
	ahead, steps := n.positions, int64(0)
	for i := len(run) - 1; i >= 0; i-- {
		if ahead[i], steps = steps, steps+run[i].Steps; run[i].Verdict != Sound {
			steps = 0
		}
	}
	out, behind, mayJoin := n.spare[:0], int64(0), false
	for i := range run {
		l := &run[i]
		if l.Verdict != Sound {
			out, behind, mayJoin = append(out, *l), 0, false
			continue
		}
		head, tail := max(0, Guard-behind), max(0, Guard-ahead[i])
		// A step that catches up stays even once it is booked, since the standstill before it may not be.
		far := head+tail == 0 && !l.catchesUp && (l.Booked || !l.Guessed && !run[i-1].Guessed)
		switch {
		case far && mayJoin && n.join(&out[len(out)-2], &out[len(out)-1], l):
		case far || l.kept == 0:
			out = append(out, *l)
		default:
			out = n.split(out, l, head, tail)
		}
		out[len(out)-1].kept = 0
		behind, mayJoin = behind+l.Steps, far
	}
	n.rest.Links, n.spare = append(n.rest.Links[:n.run], out...), out
	n.keptTimes, n.keptIntegers = n.keptTimes[:0], n.keptIntegers[:0]
}

// join makes a Sound Link stand for the next too, and reports whether it could.
func (n *chain) join(before, l, next *Link) bool {
	if l.Booked != next.Booked {
		return false
	}
	if !l.Booked {
		if n.moveTo(before.Time); next.Time > n.place.To {
			return false
		}
	}
	l.add(next.Parts)
	l.Reading, l.Steps, l.StillSince, l.Guessed = next.Reading, l.Steps+next.Steps, next.StillSince, next.Guessed
	return true
}

// split appends a Link as one for each of so many first and last steps, and one for the rest.
func (n *chain) split(out []Link, l *Link, head, tail int64) []Link {
	first := int64(l.kept) - l.Steps - 1
	times, integers := n.keptTimes[first:l.kept], n.keptIntegers[first:l.kept]
	for from, to := int64(0), int64(0); from < l.Steps; from = to {
		if to = from + 1; from >= head {
			to = max(to, l.Steps-tail)
		}
		part := linkOf(times[from:to+1], column.Scaled{Integers: integers[from : to+1], Scale: int(l.scale)}, n.Kind.Quantity == point.Net)
		part.follow(&out[len(out)-1])
		out = append(out, part)
	}
	return out
}

// bookMiddle counts the Links that lie so deep in the run that nothing outside it bears on them, and reports whether there are any.
// One Link then stands for those that in turn bear on no others.
func (n *chain) bookMiddle() bool {
	run := n.rest.Links[n.run:]
	from, to := middleOf(run)
	if from >= to {
		return false
	}
	n.copied, n.breaks = append(n.copied[:0], run...), n.breaks[:0]
	judged := n.copied
	n.estimate(judged)
	for i := from; i < to; i++ {
		n.book(&judged[i-1], &judged[i])
		run[i].Booked = true
	}
	if first, end := middleOf(run[from:to]); first < end {
		inner := run[from+first : from+end]
		all := Link{Reading: inner[len(inner)-1].Reading, StillSince: inner[len(inner)-1].StillSince, Verdict: Sound, Booked: true}
		for i := range inner {
			all.Steps += inner[i].Steps
		}
		n.rest.Links = slices.Replace(n.rest.Links, n.run+from+first, n.run+from+end, all)
	}
	return true
}

// middleOf returns the range of those of some Links that have a whole context on both sides among them.
func middleOf(links []Link) (from, to int) {
	from, to = 1, len(links)
	for steps := int64(0); from < to && (steps < contextSteps || links[from-1].Time-links[0].Time < contextTime); from++ {
		steps += links[from].Steps
	}
	for steps := int64(0); from < to && (steps < contextSteps || links[len(links)-1].Time-links[to-1].Time < contextTime); to-- {
		steps += links[to-1].Steps
	}
	return from, to
}
