package annex

import (
	"bytes"
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// sortPlaces orders the places of some points by meter and time. Those of the same point keep their order.
func (s *sorter) sortPlaces(points *batch.Points, places []int32) {
	s.points, s.keys, s.spare = points, column.Resized(s.keys, len(places)), column.Resized(s.spare, len(places))
	keys := s.keys
	for at, i := range places {
		keys[at] = sortKey{point.LeadKey(points.Meter(int(i))), i}
	}
	s.deal(keys)
	for at, k := range keys {
		places[at] = k.place
	}
}

// A sortKey stands for a point. Scattered ids mostly differ in their lead, and then need not be fetched for a comparison.
type sortKey struct {
	lead  uint64
	place int32
}

// A sorter is a merge sort that leaves alone what is in order already. A batch is a few requests, each of which is often sorted or
// nearly so, and slices.SortFunc gains nothing from that. See journal/backlog-at-full-size.md.
type sorter struct {
	points      *batch.Points
	keys, spare []sortKey
}

func (s *sorter) less(a, b sortKey) bool {
	if a.lead != b.lead {
		return a.lead < b.lead
	}
	return s.precedes(a, b)
}

// precedes is less for keys of any lead.
func (s *sorter) precedes(a, b sortKey) bool {
	order := bytes.Compare(s.points.Meter(int(a.place)), s.points.Meter(int(b.place)))
	return order < 0 || order == 0 && s.points.Times[a.place] < s.points.Times[b.place]
}

// dealFrom is the fewest keys that are worth dealing out.
const dealFrom = 64

// deal sorts keys by first dealing them out by the highest byte in which their leads differ. That mispredicts no branch, where each
// comparison of scattered ids would half the time.
func (s *sorter) deal(keys []sortKey) {
	var differing uint64
	for i := 1; len(keys) >= dealFrom && i < len(keys); i++ {
		differing |= keys[i].lead ^ keys[0].lead
	}
	if differing == 0 {
		s.sort(keys)
		return
	}
	shift := (bits.Len64(differing) - 1) &^ 7 % 64
	var ends [1 << 8]int32 // of each byte's keys, once they are dealt
	for _, k := range keys {
		ends[byte(k.lead>>shift)]++
	}
	for b, start := 0, int32(0); b < len(ends); b++ {
		ends[b], start = start, start+ends[b]
	}
	for _, k := range s.spare[:copy(s.spare, keys)] {
		end := &ends[byte(k.lead>>shift)]
		keys[*end], *end = k, *end+1
	}
	start := int32(0)
	for _, end := range &ends {
		if end-start > 1 {
			s.deal(keys[start:end])
		}
		start = end
	}
}

func (s *sorter) sort(keys []sortKey) {
	if len(keys) < 2 {
		return
	}
	right := len(keys) / 2
	s.sort(keys[:right])
	s.sort(keys[right:])
	to := right
	for to > 0 && s.less(keys[right], keys[to-1]) {
		to--
	}
	for left := s.spare[:copy(s.spare, keys[to:right])]; len(left) > 0; to++ {
		if right < len(keys) && s.less(keys[right], left[0]) {
			keys[to], right = keys[right], right+1
		} else {
			keys[to], left = left[0], left[1:]
		}
	}
}

// pickPoints copies the points at some places, in that order. The cache misses of these short loops overlap, so they cost less than
// one miss after another in the long loops that follow.
func pickPoints(picked, all *batch.Points, places []int32) {
	idBytes := 0
	picked.Reset(all.Fields)
	picked.Extend(len(places), len(all.IDs))
	for at, i := range places {
		idBytes += len(all.Meter(int(i)))
		picked.IDEnds[at] = uint32(idBytes)
	}
	pick(picked.Partitions, all.Partitions, places)
	pick(picked.Times, all.Times, places)
	for at, i := range places {
		row := picked.ValuesOf(at)
		for field, value := range all.ValuesOf(int(i)) {
			row[field] = value
		}
	}
	for at, i := range places {
		copy(picked.Meter(at), all.Meter(int(i)))
	}
	picked.Truncate(len(places))
}

func pick[T any](picked, all []T, places []int32) {
	for at, i := range places {
		picked[at] = all[i]
	}
}
