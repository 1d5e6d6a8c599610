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
	for at, i := range places {
		s.keys[at] = sortKey{lead: point.LeadKey(points.Meter(int(i))), place: i}
	}
	s.deal(s.keys, 0)
	for at, k := range s.keys {
		places[at] = k.place
	}
}

// A sortKey stands for a point. Scattered ids mostly differ in their lead, and then need not be fetched for a comparison.
type sortKey struct {
	lead  uint64
	place int32
	pile  uint32 // while it is dealt out
}

// A sorter is a merge sort that leaves alone what is in order already. A batch is a few requests, each of which is often sorted or
// nearly so, and slices.SortFunc gains nothing from that. See journal/backlog-at-full-size.md.
type sorter struct {
	points      *batch.Points
	keys, spare []sortKey
	piles       []int32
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

// dealFrom is the fewest keys that are worth dealing out, and no more than pilesPerKey are made for each.
const dealFrom, pilesPerKey = 128, 4

// deal sorts keys by first dealing them out by the highest bytes in which their leads differ. That mispredicts no branch, where each
// comparison of scattered ids would half the time. The ids share so many bytes, which their leads leave out.
func (s *sorter) deal(keys []sortKey, shared int) {
	if len(keys) < dealFrom {
		s.sort(keys)
		return
	}
	var differing uint64
	for i := range keys {
		differing |= keys[i].lead ^ keys[0].lead
	}
	if differing == 0 {
		s.dealByRests(keys, shared+point.LeadBytes)
		return
	}
	piles, shift := choosePiles(keys, differing)
	s.piles = column.Resized(s.piles, piles)
	ends := s.piles // of each pile's keys, once they are dealt
	clear(ends)
	for i := range keys {
		ends[keys[i].pile]++
	}
	for pile, start := 0, int32(0); pile < len(ends); pile++ {
		ends[pile], start = start, start+ends[pile]
	}
	for _, k := range s.spare[:copy(s.spare, keys)] {
		end := &ends[k.pile]
		keys[*end], *end = k, *end+1
	}
	for start, end := 0, 1; start < len(keys); end++ {
		if end == len(keys) || (keys[end].lead^keys[start].lead)>>shift != 0 {
			if end-start > 1 {
				s.deal(keys[start:end], shared)
			}
			start = end
		}
	}
}

// dealByRests sorts keys whose leads are all the same, and stand for so many bytes.
func (s *sorter) dealByRests(keys []sortKey, shared int) {
	if len(s.points.Meter(int(keys[0].place))) <= shared {
		s.sort(keys) // They are of one meter.
		return
	}
	for i := range keys {
		keys[i].lead = point.LeadKey(s.points.Meter(int(keys[i].place))[shared:])
	}
	s.deal(keys, shared)
}

// choosePiles gives each key a pile by the bits of its lead from a shift up, and returns how many there are. Ids use few of a byte's
// values, so only those count.
func choosePiles(keys []sortKey, differing uint64) (piles int, shift uint) {
	for i := range keys {
		keys[i].pile = 0
	}
	for piles = 1; differing != 0 && piles < len(keys); differing &= 1<<shift - 1 {
		next := uint(bits.Len64(differing)-1) &^ 7 % 64
		var ranks [1 << 8]uint32
		for i := range keys {
			ranks[byte(keys[i].lead>>next)] = 1
		}
		used := uint32(0)
		for b := range ranks {
			ranks[b], used = used, used+ranks[b]
		}
		if piles*int(used) > pilesPerKey*len(keys) {
			break
		}
		for i := range keys {
			keys[i].pile = keys[i].pile*used + ranks[byte(keys[i].lead>>next)]
		}
		piles, shift = piles*int(used), next
	}
	return piles, shift
}

func (s *sorter) sort(keys []sortKey) {
	const fewKeys = 12
	if len(keys) <= fewKeys {
		for i := 1; i < len(keys); i++ {
			for at := i; at > 0 && s.less(keys[at], keys[at-1]); at-- {
				keys[at], keys[at-1] = keys[at-1], keys[at]
			}
		}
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
