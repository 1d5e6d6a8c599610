package window

import (
	"slices"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

// leafRows is the most rows in a leaf of a series.
const leafRows = 512

// series holds a busy meter's points in order of time, so that a few of them are found without reading the rest.
type series struct {
	leaves []*run.Rows // at least one; none is empty
}

func newSeries(fields int) *series { return &series{[]*run.Rows{newLeaf(fields)}} }

func newLeaf(fields int) *run.Rows {
	rows := run.NewRows(fields)
	return &rows
}

func rowBytes(fields int) int { return 12 + 8*fields }

// search returns the last leaf that begins at or before a time, or else the first, and the time's place in it.
func (s *series) search(time int64) (leaf, at int, found bool) {
	leaf = len(s.leaves) - 1
	if times := s.leaves[leaf].Times; time > times[len(times)-1] {
		return leaf, len(times), false
	}
	leaf = sort.Search(leaf, func(i int) bool { return s.leaves[i+1].Times[0] > time })
	at, found = slices.BinarySearch(s.leaves[leaf].Times, time)
	return leaf, at, found
}

// put adds or replaces a point, and returns how many bytes that took.
func (s *series) put(time int64, partition uint32, values []point.Value) int {
	leaf, at, found := s.search(time)
	rows := s.leaves[leaf]
	if found {
		for field, value := range values {
			rows.Values[field][at] = value
		}
		return 0
	}
	if rows.Len() == leafRows {
		// A meter that keeps its order leaves full leaves behind.
		kept, next := leafRows/2, newLeaf(len(values))
		if at == leafRows && leaf == len(s.leaves)-1 {
			kept = leafRows
		}
		next.Resize(leafRows)
		next.Resize(0)
		next.Append(rows, kept, leafRows)
		rows.Resize(kept)
		s.leaves = slices.Insert(s.leaves, leaf+1, next)
		if at >= kept {
			rows, at = next, at-kept
		}
	}
	rows.Insert(at, time, partition, values)
	return rowBytes(len(values))
}

func (s *series) find(stored *row, time int64) {
	if leaf, at, found := s.search(time); found {
		stored.join(s.leaves[leaf], at)
	}
}

// collect does what run.Finder.Collect does.
func (s *series) collect(dst *run.Rows, sel *point.Selector) (until int64) {
	if sel.Newest {
		leaf, at, _ := s.search(sel.To - 1)
		rows := s.leaves[leaf]
		if at < rows.Len() && rows.Times[at] < sel.To {
			at++
		}
		dst.Append(rows, max(at-1, 0), at)
		return sel.To
	}
	leaf, from, _ := s.search(sel.From)
	rows := s.leaves[leaf]
	to, _ := slices.BinarySearch(rows.Times, sel.To)
	dst.Append(rows, from, max(from, to))
	if leaf+1 == len(s.leaves) {
		return sel.To
	}
	return min(s.leaves[leaf+1].Times[0], sel.To)
}
