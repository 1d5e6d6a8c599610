package router

import (
	"math"
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

const (
	stride = point.LeadBytes // how many bytes of an id one level of an index looks at
	fanOut = 8               // keys in a node, which fill a cache line
)

// index finds the value for the range that holds an id. Each level compares a few bytes of the id as one
// integer, with no branch on the outcome. Starts that agree in those bytes are told apart by a deeper level,
// so a long shared prefix is read once and not at every comparison.
//
// A request usually finds the index gone from the processor's cache, so it is kept small.
type index[T any] struct {
	// tree is a B-tree of keys, root first. Node n of a tier holds the lowest key of each of the fanOut nodes
	// from n*fanOut on in the next tier. The first key is 0, and spare places hold one above all others.
	tree [][][fanOut]uint64
	// keys are those of the last tier, and then one above all others.
	keys []uint64
	// For each of them: the value of the last range whose start has that key or a lower one, and
	// the next level if the starts with that key go on.
	values []T
	deeper []*index[T]
}

// newIndex returns the index of the ranges with the given starts, which rise from the empty string.
func newIndex[T any](starts []string, values []T) *index[T] {
	return newLevel(starts, values, values[0], 0)
}

// newLevel indexes starts that share their first depth bytes. An id that sorts before them all gets below.
func newLevel[T any](starts []string, values []T, below T, depth int) *index[T] {
	x, keys := &index[T]{values: []T{below}, deeper: []*index[T]{nil}}, []uint64{0}
	for from, to := 0, 0; from < len(starts); from = to {
		key := point.LeadKey([]byte(starts[from][depth:]))
		for to < len(starts) && point.LeadKey([]byte(starts[to][depth:])) == key {
			to++
		}
		var deeper *index[T]
		if len(starts[from]) > depth+stride {
			deeper = newLevel(starts[from:to], values[from:to], x.values[len(x.values)-1], depth+stride)
		}
		keys, x.values, x.deeper = append(keys, key), append(x.values, values[to-1]), append(x.deeper, deeper)
	}
	for span := 1; span < len(keys); span *= fanOut {
		tier := make([][fanOut]uint64, (len(keys)-1)/(span*fanOut)+1)
		for i := range len(tier) * fanOut {
			if tier[i/fanOut][i%fanOut] = math.MaxUint64; i*span < len(keys) {
				tier[i/fanOut][i%fanOut] = keys[i*span]
			}
		}
		x.tree = slices.Insert(x.tree, 0, tier)
	}
	x.keys = slices.Concat(keys, []uint64{math.MaxUint64})
	return x
}

// A trail is the way from the top of one index to the range that the last look-up reached. A collector's ids
// usually share a prefix, and often a range, so the next look-up can follow it without a search.
type trail[T any] struct {
	turns []turn[T]
	// At the level after the last turn, the span keys from low on have the value at a place.
	low, span, place uint64
}

type turn[T any] struct {
	key    uint64
	deeper *index[T]
}

func (t *trail[T]) reset() { t.turns, t.span = t.turns[:0], 0 }

// find returns the value of the range that holds id, without reading it.
func (x *index[T]) find(id []byte, t *trail[T]) *T {
	for depth := 0; ; depth, id = depth+1, id[stride:] {
		key, at := point.LeadKey(id), uint64(0)
		if depth == len(t.turns) {
			if key-t.low < t.span {
				return &x.values[t.place]
			}
		} else if t.turns[depth].key == key {
			x = t.turns[depth].deeper
			continue
		}
		for _, tier := range x.tree {
			node := &tier[at]
			higher := countHigher(countHigher(countHigher(countHigher(0, node[1], key), node[2], key), node[3], key), node[4], key)
			higher += countHigher(countHigher(countHigher(0, node[5], key), node[6], key), node[7], key)
			at = at*fanOut + fanOut - 1 - higher
		}
		t.turns = t.turns[:depth]
		if x.keys[at] != key || x.deeper[at] == nil {
			t.low, t.span, t.place = x.keys[at]+1, x.keys[at+1]-x.keys[at]-1, at
			return &x.values[at]
		}
		x = x.deeper[at]
		t.turns, t.span = append(t.turns, turn[T]{key, x}), 0
	}
}

// countHigher adds 1 to count if a is higher than b. It compiles to a subtraction and an add with carry.
func countHigher(count, a, b uint64) uint64 {
	_, borrow := bits.Sub64(b, a, 0)
	count, _ = bits.Add64(count, 0, borrow)
	return count
}
