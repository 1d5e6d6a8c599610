package run

import (
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Ranks is a set of a roster's meters. Its ranges are in order, and none is empty.
type Ranks []rankRange

// rankRange is the ranks from low up to high.
type rankRange struct{ low, high uint32 }

// Ranks returns the meters of some ranges of ids, which are in order and apart.
func (r *Roster) Ranks(keys []point.KeyRange) (meters Ranks, _ error) {
	var c rosterCursor
	for _, some := range keys {
		low, high, err := c.ranks(r, some)
		if err != nil {
			return nil, err
		}
		if low < high {
			meters = append(meters, rankRange{low, high})
		}
	}
	return meters, nil
}

// appendRowsOf is appendRows for the pieces of some meters.
func (s *section) appendRowsOf(dst []uint64, meters Ranks, skip point.FieldSet, room *scratch) []uint64 {
	first := sort.Search(len(meters), func(i int) bool { return meters[i].high > s.ranks[0] })
	for _, some := range meters[first:] {
		from, to := s.within(some.low, some.high)
		if from < to {
			dst = s.appendRows(dst, from, to, skip, room)
		}
		if to == len(s.ranks) {
			break
		}
	}
	return dst
}
