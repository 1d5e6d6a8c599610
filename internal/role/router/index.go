package router

import (
	"math"
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// stride is how many bytes of an id one level of an index looks at.
const stride = point.LeadBytes

// index finds the value for the range that holds an id. Each level compares a few bytes of the id as one
// integer, with no branch on the outcome. Starts that agree in those bytes are told apart by a deeper level,
// so a long shared prefix is read once and not at every comparison.
type index[T any] struct {
	// tree is a complete binary tree of the keys after the first, with the children of node n at 2n and 2n+1.
	// Spare nodes hold a key above all others.
	tree   []uint64
	leaves []leaf[T] // by key; the first is 0
}

type leaf[T any] struct {
	key    uint64
	value  T         // of the last range whose start has the key or a lower one
	deeper *index[T] // the next level, if the starts with the key go on
}

// newIndex returns the index of the ranges with the given starts, which rise from the empty string.
func newIndex[T any](starts []string, values []T) *index[T] {
	return newLevel(starts, values, values[0], 0)
}

// newLevel indexes starts that share their first depth bytes. An id that sorts before them all gets below.
func newLevel[T any](starts []string, values []T, below T, depth int) *index[T] {
	x := &index[T]{leaves: []leaf[T]{{value: below}}}
	for from, to := 0, 0; from < len(starts); from = to {
		key := point.LeadKey([]byte(starts[from][depth:]))
		for to < len(starts) && point.LeadKey([]byte(starts[to][depth:])) == key {
			to++
		}
		var deeper *index[T]
		if len(starts[from]) > depth+stride {
			deeper = newLevel(starts[from:to], values[from:to], x.leaves[len(x.leaves)-1].value, depth+stride)
		}
		x.leaves = append(x.leaves, leaf[T]{key, values[to-1], deeper})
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
type search[T any] struct {
	found [batch.StageLen]T
	// The room after a stage lets descend work on whole fours.
	keys, places [batch.StageLen + 3]uint64
}

// findAll sets s.found to the values for the ids in [from, to), which share their first depth bytes. A collector's
// ids usually share a prefix, so neighbours go on to a deeper level together.
func (x *index[T]) findAll(s *search[T], ids *batch.Stage, from, to, depth int) {
	searched := to
	if ids.LeadKeys(s.keys[from:to], from, depth) == 0 {
		searched = from + 1
	}
	descend(x.tree, s.keys[from:], s.places[from:], searched-from)
	for i := from; i < to; i++ {
		key, l := s.keys[i], &x.leaves[s.places[min(i, searched-1)]]
		if l.key != key || l.deeper == nil {
			s.found[i] = l.value
			continue
		}
		end := i + 1
		for end < to && s.keys[end] == key {
			end++
		}
		l.deeper.findAll(s, ids, i, end, depth+stride)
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
