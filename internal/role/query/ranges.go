package query

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// maxSpans bounds the spans of time that a request names.
const maxSpans = 256

func groupsOf(partitions []*timeline.Partition) []timeline.GroupID {
	groups := make([]timeline.GroupID, len(partitions))
	for i, p := range partitions {
		groups[i] = p.Group
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// byGroup returns each group's partitions in order of their first id.
func byGroup(partitions []*timeline.Partition) map[timeline.GroupID][]*timeline.Partition {
	groups := map[timeline.GroupID][]*timeline.Partition{}
	for _, p := range inKeyOrder(partitions) {
		groups[p.Group] = append(groups[p.Group], p)
	}
	return groups
}

func inKeyOrder(partitions []*timeline.Partition) []*timeline.Partition {
	return slices.SortedStableFunc(slices.Values(partitions), func(a, b *timeline.Partition) int { return strings.Compare(a.Keys.Start, b.Keys.Start) })
}

// extended adds a range to disjoint ones, none of which starts after it.
func extended(ranges []point.KeyRange, keys point.KeyRange) []point.KeyRange {
	last := len(ranges) - 1
	switch {
	case last < 0 || ranges[last].End != "" && ranges[last].End < keys.Start:
		return append(ranges, keys)
	case ranges[last].End != "" && (keys.End == "" || keys.End > ranges[last].End):
		ranges[last].End = keys.End
	}
	return ranges
}

// keysOf returns the ids of partitions that are in order of their first id, as disjoint ranges.
func keysOf(partitions []*timeline.Partition) (ranges []point.KeyRange) {
	for _, p := range partitions {
		ranges = extended(ranges, p.Keys)
	}
	return ranges
}

// rangesFrom leaves out the ranges that end at or before the meter. They must be disjoint and in order.
func rangesFrom(ranges []point.KeyRange, meter string) []point.KeyRange {
	return ranges[sort.Search(len(ranges), func(i int) bool { return ranges[i].End == "" || ranges[i].End > meter }):]
}

// firstRanges returns at most n ranges that cover the given ones.
func firstRanges(ranges []point.KeyRange, n int) []point.KeyRange {
	if len(ranges) <= n {
		return ranges
	}
	return append(ranges[:n-1:n-1], point.KeyRange{Start: ranges[n-1].Start})
}

// sharedKeys returns the ids that lie in the partitions of more than one group, as disjoint ranges in order.
func sharedKeys(partitions []*timeline.Partition) (shared []point.KeyRange) {
	var owned, seen []point.KeyRange
	groups := byGroup(partitions)
	for _, group := range groupsOf(partitions) {
		owned = append(owned, keysOf(groups[group])...)
	}
	slices.SortFunc(owned, func(a, b point.KeyRange) int { return strings.Compare(a.Start, b.Start) })
	for _, keys := range owned {
		if last := len(seen) - 1; last >= 0 && seen[last].Overlaps(keys) {
			shared = extended(shared, point.KeyRange{Start: keys.Start, End: block.LowerEnd(seen[last].End, keys.End)})
		}
		seen = extended(seen, keys)
	}
	return shared
}

// shareOf narrows the selector to the meters and the spans of time that one group's partitions have, so that a
// meter which has moved costs each group only the segments of its own years.
func shareOf(partitions []*timeline.Partition, sel point.Selector, grain int64) point.Selector {
	share := sel
	share.Meters = nil
	for _, p := range partitions {
		share.During = append(share.During, point.Span{From: p.From, To: p.Until})
	}
	for _, keys := range keysOf(partitions) {
		i, _ := slices.BinarySearch(sel.Meters, keys.Start)
		for ; i < len(sel.Meters) && (keys.End == "" || sel.Meters[i] < keys.End); i++ {
			share.Meters = append(share.Meters, sel.Meters[i])
		}
	}
	share.During = joined(share.During, grain)
	share.From, share.To = max(sel.From, share.During[0].From), min(sel.To, share.During[len(share.During)-1].To)
	if len(share.During) == 1 || len(share.During) > maxSpans {
		share.During = nil
	}
	return share
}

// joined widens the spans to multiples of grain, and makes one of those that meet.
func joined(spans []point.Span, grain int64) []point.Span {
	slices.SortFunc(spans, func(a, b point.Span) int { return cmp.Compare(a.From, b.From) })
	all := spans[:0]
	for _, s := range spans {
		s = point.Span{From: roundDown(s.From, grain), To: roundUp(s.To, grain)}
		if last := len(all) - 1; last >= 0 && s.From <= all[last].To {
			all[last].To = max(all[last].To, s.To)
		} else {
			all = append(all, s)
		}
	}
	return all
}
