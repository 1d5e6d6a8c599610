package router

import (
	"math"
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// stride is how many bytes of an id one level of an index looks at.
const stride = point.LeadBytes

// index finds the number of the range that holds an id. Each level compares a few bytes of the id as one
// integer, with no branch on the outcome. Starts that agree in those bytes are told apart by a deeper level,
// so a long shared prefix is read once and not at every comparison.
type index struct {
	depth int // where in an id its bytes are
	// tree is a complete binary tree of the keys after the first, with the children of node n at 2n and 2n+1.
	// Spare nodes hold a key above all others.
	tree   []uint64
	leaves []leaf // by key; the first is 0
}

type leaf struct {
	key    uint64
	number int    // of the last range whose start has the key or a lower one
	deeper *index // the next level, if the starts with the key go on
}

// ranges is the ranges of ids with some starts, which rise from the empty string.
type ranges struct {
	starts []string
	index  *index
}

func newRanges(starts []string) ranges { return ranges{starts, newIndex(starts, 1, len(starts), 0)} }

// newIndex indexes starts[first:end], which share their first depth bytes.
func newIndex(starts []string, first, end, depth int) *index {
	x := &index{depth: depth, leaves: append(make([]leaf, 0, 8), leaf{number: first - 1})}
	for from, to := first, first; from < end; from = to {
		key := point.LeadKey([]byte(starts[from][depth:]))
		for to < end && point.LeadKey([]byte(starts[to][depth:])) == key {
			to++
		}
		var deeper *index
		if len(starts[from]) > depth+stride {
			deeper = newIndex(starts, from, to, depth+stride)
		}
		x.leaves = append(x.leaves, leaf{key, to - 1, deeper})
	}
	height := bits.Len(uint(len(x.leaves) - 1))
	x.tree = make([]uint64, 1<<height)
	for node := 1; node < len(x.tree); node++ {
		rank := (2*node+1)<<(height-bits.Len(uint(node))) - len(x.tree)
		x.tree[node] = math.MaxUint64
		if rank < len(x.leaves) {
			x.tree[node] = x.leaves[rank].key
		}
	}
	return x
}

// search is the memory for looking up a stage of ids.
type search struct {
	found [batch.StageLen]int
	// The room after a stage lets descend work on whole fours.
	keys, places [batch.StageLen + 3]uint64
}

// fewStarts is the most starts for which a stage gets an index of its own.
const fewStarts = 16

// findAll sets s.found to the range of each of a stage's ids. A collector's ids usually share a prefix that few of the starts
// have. An index of only those then tells the ids apart in one level.
func (r *ranges) findAll(s *search, ids *batch.Stage) {
	x := r.index
	if prefix := ids.SharedPrefix(); len(prefix) > 0 && ids.Len() > fewStarts {
		first, end := r.startsWith(prefix, x.find(prefix)+1)
		if first == end {
			for i := range ids.Len() {
				s.found[i] = first - 1
			}
			return
		}
		if end-first <= fewStarts {
			x = newIndex(r.starts, first, end, len(prefix))
		}
	}
	x.findAll(s, ids, 0, ids.Len())
}

// startsWith returns the starts that have a prefix, given the first start above that. It stops once they are over fewStarts.
func (r *ranges) startsWith(prefix []byte, above int) (first, end int) {
	has := func(start string) bool { return len(start) >= len(prefix) && start[:len(prefix)] == string(prefix) }
	first, end = above, above
	for end-first <= fewStarts && has(r.starts[first-1]) {
		first--
	}
	for end-first <= fewStarts && end < len(r.starts) && has(r.starts[end]) {
		end++
	}
	return first, end
}

// find returns the range of one id, which begins as the index's starts do.
func (x *index) find(id []byte) int {
	key, node, leaves := point.LeadKey(id[x.depth:]), uint64(1), uint64(len(x.tree))
	for node < leaves {
		node = child(node, x.tree[node], key)
	}
	l := &x.leaves[node-leaves]
	if l.key != key || l.deeper == nil {
		return l.number
	}
	return l.deeper.find(id)
}

// findAll sets s.found for the ids in [from, to), which begin as the index's starts do. Neighbours go on to a deeper level together.
func (x *index) findAll(s *search, ids *batch.Stage, from, to int) {
	searched := to
	if ids.LeadKeys(s.keys[from:to], from, x.depth) == 0 {
		searched = from + 1
	}
	descend(x.tree, s.keys[from:], s.places[from:], searched-from)
	for i := from; i < to; i++ {
		key, l := s.keys[i], &x.leaves[s.places[min(i, searched-1)]]
		if l.key != key || l.deeper == nil {
			s.found[i] = l.number
			continue
		}
		end := i + 1
		for end < to && s.keys[end] == key {
			end++
		}
		if end == i+1 {
			s.found[i] = l.deeper.find(ids.At(i).Meter())
		} else {
			l.deeper.findAll(s, ids, i, end)
		}
		i = end - 1
	}
}

// descend sets each of the first places to how many of a tree's keys are not above its key. It follows four keys at a time,
// so that the processor need not wait for each step.
func descend(tree, keys, places []uint64, count int) {
	leaves := uint64(len(tree))
	for i := 0; i < count; i += 4 {
		four, a, b, c, d := (*[4]uint64)(keys[i:]), uint64(1), uint64(1), uint64(1), uint64(1)
		for a < leaves {
			a, b, c, d = child(a, tree[a], four[0]), child(b, tree[b], four[1]), child(c, tree[c], four[2]), child(d, tree[d], four[3])
		}
		found := [4]uint64{a - leaves, b - leaves, c - leaves, d - leaves}
		if i+4 <= count {
			*(*[4]uint64)(places[i:]) = found
		} else {
			copy(places[i:count], found[:])
		}
	}
}

// child returns the right child of a node unless the key is below the node's. It compiles to two subtractions.
func child(node, nodeKey, key uint64) uint64 {
	_, below := bits.Sub64(key, nodeKey, 0)
	right, _ := bits.Sub64(2*node+1, 0, below)
	return right
}
