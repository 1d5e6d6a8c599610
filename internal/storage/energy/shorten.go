package energy

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// A chain needs single steps only within the guard of a break. The ends of a run count as breaks, since one may lie just beyond.

// shorten leaves the run with as few Links as give the same energy, whatever comes before and after it.
func (n *chain) shorten() {
	switch run := n.rest.Links[n.run:]; {
	case n.terms.OnlyBreaks:
		n.refine()
	case !hasBreak(run):
		// The first booking spares most Links their division by the hour.
		n.bookSoundMiddle()
		n.refine()
		n.bookSoundMiddle()
	default:
		if n.refine(); n.bookMiddle() {
			n.refine()
		}
	}
}

// hasBreak reports whether any step between some Links is not known to be sound.
func hasBreak(links []Link) bool {
	for i := 1; i < len(links); i++ {
		if links[i].Verdict != Sound {
			return true
		}
	}
	return false
}

// bookSoundMiddle is bookMiddle for a run with no break. One outside it reaches no further than the guard and a day.
func (n *chain) bookSoundMiddle() {
	run := n.rest.Links[n.run:]
	if from, to := middleOf(run, Guard+2, Margin); from+1 < to {
		for i := from; i < to; i++ {
			n.book(&run[i-1], &run[i])
		}
		n.joinBooked(n.run+from, n.run+to)
	}
}

// joinBooked puts one Link in the place of some that have been counted.
func (n *chain) joinBooked(from, to int) {
	last := &n.rest.Links[to-1]
	all := Link{Reading: last.Reading, StillSince: last.StillSince, Verdict: Sound, Guessed: last.Guessed, Booked: true}
	for i := from; i < to; i++ {
		all.Steps += n.rest.Links[i].Steps
	}
	n.rest.Links = slices.Replace(n.rest.Links, from, to, all)
}

// refine splits the run's Links by the hour and near its breaks, as far as their readings have been kept. It joins those of an hour that
// are far from any.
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
	put := func(l *Link, far bool) {
		if !far || !mayJoin || !n.join(&out[len(out)-2], &out[len(out)-1], l) {
			out = append(out, *l)
		}
		mayJoin = far
	}
	for i := range run {
		l := &run[i]
		if l.Verdict != Sound {
			put(l, false)
			behind = 0
			continue
		}
		head, tail := max(0, Guard-behind), max(0, Guard-ahead[i])
		behind += l.Steps
		if l.kept == 0 {
			// A step that catches up stays even once it is booked, since the standstill before it may not be.
			put(l, head+tail == 0 && !l.catchesUp && (l.Booked || !l.Guessed && !run[i-1].Guessed))
			continue
		}
		for from := int64(0); from < l.Steps; {
			far, to := from >= head && from < l.Steps-tail, from+1
			if far {
				to = l.Steps - tail
			}
			part := n.partOf(l, from, to)
			part.follow(&out[len(out)-1])
			put(&part, far)
			from += part.Steps
		}
	}
	n.rest.Links, n.spare = append(n.rest.Links[:n.run], out...), out
	n.keptTimes, n.keptIntegers = n.keptTimes[:0], n.keptIntegers[:0]
}

// join makes a Sound Link stand for the next too, and reports whether it could.
func (n *chain) join(before, l, next *Link) bool {
	if l.Booked != next.Booked || hourOf(l.Time) != hourOf(next.Time) {
		return false
	}
	if !l.Booked {
		if n.moveTo(before.Time); next.Time > n.place.To {
			return false
		}
	}
	l.Largest = max(l.largest(), next.largest())
	l.add(next.Parts)
	l.Reading, l.Steps, l.StillSince, l.Guessed = next.Reading, l.Steps+next.Steps, next.StillSince, next.Guessed
	return true
}

// partOf returns the Link of a kept Link's steps from one number up to another, or of as many of them as end in one hour.
func (n *chain) partOf(l *Link, from, to int64) Link {
	first := int64(l.kept) - l.Steps - 1
	times, integers := n.keptTimes[first+from:first+to+1], n.keptIntegers[first+from:]
	var largest int64
	end, nextHour := 1, later(hourOf(times[1]), hour)
	for ; end < len(times) && (end == 1 || times[end] < nextHour); end++ {
		largest = max(largest, integers[end]-integers[end-1], integers[end-1]-integers[end])
	}
	part := linkOf(times[:end], column.Scaled{Integers: integers[:end], Scale: int(l.scale)}, n.Kind.Quantity == point.Net)
	part.Largest = decimal(largest, int(l.scale)).Float()
	return part
}

// bookMiddle counts the Links that lie so deep in the run that nothing outside it bears on them, and reports whether there are any.
// One Link then stands for those that in turn bear on no others.
func (n *chain) bookMiddle() bool {
	run := n.rest.Links[n.run:]
	from, to := middleOf(run, contextSteps, contextTime)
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
	if first, end := middleOf(run[from:to], contextSteps, contextTime); first < end {
		n.joinBooked(n.run+from+first, n.run+from+end)
	}
	return true
}

// middleOf returns the range of those of some Links that have so many steps, and so much time, on both sides among them.
func middleOf(links []Link, leastSteps, leastTime int64) (from, to int) {
	from, to = 1, len(links)
	for steps := int64(0); from < to && (steps < leastSteps || links[from-1].Time-links[0].Time < leastTime); from++ {
		steps += links[from].Steps
	}
	for steps := int64(0); from < to && (steps < leastSteps || links[len(links)-1].Time-links[to-1].Time < leastTime); to-- {
		steps += links[to-1].Steps
	}
	return from, to
}
