package energy

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// A chain needs single steps only within the guard of a break. The ends of a run count as breaks, since one may lie just beyond.

// shorten leaves the run with as few Links as give the same energy, whatever comes before and after it. None can be counted yet,
// since a fall at any earlier time may mark it.
func (n *chain) shorten() { n.refine() }

// hasBreak reports whether any step between some Links is not known to be sound.
func hasBreak(links []Link) bool {
	for i := 1; i < len(links); i++ {
		if links[i].Verdict != Sound {
			return true
		}
	}
	return false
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
