package planner

import (
	"slices"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// trickle is the share of a group's load below which a long-ended partition's load is split evenly among its
// successors, without looking at its samples.
const trickle = 0.03

// attribute returns the load of each piece's meters. The load on a partition that has ended counts
// for the partitions that replace it, where those meters' points will go once their stamps pass the
// threshold. So a change shows in the figures before it takes effect, however late the points are,
// and is not made twice.
func (l *layout) attribute() []seconds {
	loads := make([]seconds, len(l.pieces))
	var samples []sample
	for _, g := range dataGroups(l.view) {
		past := peek(l.planner.groups, g.ID).history
		tallies, total := past.tallies(l.planner.now), 0.0
		for i := range tallies {
			total += tallies[i].points.sum(0, keptSeconds)
		}
		for i := range tallies {
			part, points := l.view.Timeline.Partition(tallies[i].partition), &tallies[i].points
			if part == nil {
				continue
			}
			traced := part.Until > l.view.Clock.Now()-int64(remembered) || points.sum(0, keptSeconds) > trickle*total
			first, last := l.overlapping(part.Keys)
			if traced {
				addSource(l.pieces[first:last], g.ID)
			}
			for second := range points {
				if samples = samples[:0]; traced && last-first > 1 && points[second] > 0 {
					samples = past.appendSamples(samples, part.Keys, second, 1)
				}
				divide(l.pieces[first:last], loads[first:last], second, points[second], samples)
			}
		}
	}
	return loads
}

// overlapping returns the span of the current partitions that overlap keys.
func (l *layout) overlapping(keys point.KeyRange) (first, last int) {
	above := func(i int) bool { return keys.End != "" && l.pieces[i].keys.Start >= keys.End }
	return l.index(keys.Start), sort.Search(len(l.pieces), above)
}

func addSource(overlapping []*piece, g timeline.GroupID) {
	for _, overlap := range overlapping {
		if !slices.Contains(overlap.sources, g) {
			overlap.sources = append(overlap.sources, g)
		}
	}
}

// divide shares one second's points among the overlapping partitions: as the samples fall, or evenly if there are none.
func divide(overlapping []*piece, loads []seconds, second int, points float64, samples []sample) {
	sum := 0.0
	for _, s := range samples {
		sum += s.weight
	}
	for _, s := range samples {
		at := sort.Search(len(overlapping), func(i int) bool { return overlapping[i].keys.Start > s.meter }) - 1
		loads[at][second] += points * s.weight / sum
	}
	if len(samples) == 0 && points > 0 {
		for i := range loads {
			loads[i][second] += points / float64(len(loads))
		}
	}
}
