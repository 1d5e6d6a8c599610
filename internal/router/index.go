package router

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

const (
	stride = 7 // how many bytes of an id one level of an index looks at
	fanOut = 8 // keys in a node, which fill a cache line
)

// index finds which of a list of ranges holds an id. Each level compares a few bytes of the id as one
// integer, with no branch on the outcome. Starts that agree in those bytes are told apart by a deeper level,
// so a long shared prefix is read once and not at every comparison.
type index struct {
	entries []entry // in order of key, from 0
	// tree is a B-tree over the entries' keys, root first. Node n of a tier holds the lowest key of each of
	// the fanOut nodes from n*fanOut on in the next tier. Spare places hold a key above all others.
	tree [][][fanOut]uint64
}

type entry struct {
	key    uint64
	last   int    // the last range whose start has this key or a lower one
	deeper *index // if the starts with this key go on
}

// newIndex returns the index of the ranges with the given starts, which rise from the empty string.
func newIndex(starts []string) *index { return newLevel(starts, 0, 0) }

// newLevel indexes starts, which are those of the ranges from first on and share their first depth bytes.
func newLevel(starts []string, first, depth int) *index {
	x := &index{entries: []entry{{last: first - 1}}}
	for from, to := 0, 0; from < len(starts); from = to {
		key := levelKey([]byte(starts[from][depth:]))
		for to < len(starts) && levelKey([]byte(starts[to][depth:])) == key {
			to++
		}
		e := entry{key: key, last: first + to - 1}
		if len(starts[from]) > depth+stride {
			e.deeper = newLevel(starts[from:to], first+from, depth+stride)
		}
		x.entries = append(x.entries, e)
	}
	for span := 1; span < len(x.entries); span *= fanOut {
		tier := make([][fanOut]uint64, (len(x.entries)-1)/(span*fanOut)+1)
		for i := range len(tier) * fanOut {
			if tier[i/fanOut][i%fanOut] = math.MaxUint64; i*span < len(x.entries) {
				tier[i/fanOut][i%fanOut] = x.entries[i*span].key
			}
		}
		x.tree = slices.Insert(x.tree, 0, tier)
	}
	return x
}

// levelKey orders ids by their first stride bytes. Its lowest byte is the id's length, up to stride+1, which
// tells a short id from one that goes on with zero bytes.
func levelKey(id []byte) uint64 {
	if len(id) > stride {
		return binary.BigEndian.Uint64(id)&^0xff | (stride + 1)
	}
	key := uint64(len(id))
	for i, c := range id {
		key |= uint64(c) << (56 - 8*i)
	}
	return key
}

// find returns the number of the range that holds id.
func (x *index) find(id []byte) int {
	for {
		key, at := levelKey(id), uint64(0)
		for _, tier := range x.tree {
			node := &tier[at]
			higher := countHigher(countHigher(countHigher(countHigher(0, node[1], key), node[2], key), node[3], key), node[4], key)
			higher += countHigher(countHigher(countHigher(0, node[5], key), node[6], key), node[7], key)
			at = at*fanOut + fanOut - 1 - higher
		}
		e := &x.entries[at]
		if e.key != key || e.deeper == nil {
			return e.last
		}
		x, id = e.deeper, id[stride:]
	}
}

// countHigher adds 1 to count if a is higher than b. It compiles to a subtraction and an add with carry.
func countHigher(count, a, b uint64) uint64 {
	_, borrow := bits.Sub64(b, a, 0)
	count, _ = bits.Add64(count, 0, borrow)
	return count
}
