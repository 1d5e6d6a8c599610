package router

import (
	"encoding/binary"
	"math/bits"
)

// stride is how many bytes of an id one level of an index looks at.
const stride = 7

// index finds which of a list of ranges holds an id. Each level compares a few bytes of the id as one
// integer, with no branch on the outcome. Starts that agree in those bytes are told apart by a deeper level,
// so a long shared prefix is read once and not at every comparison.
type index struct {
	keys    []uint64 // distinct and rising, from 0
	entries []entry
}

type entry struct {
	last   int    // the last range whose start has this key or a lower one
	deeper *index // if the starts with this key go on
}

// newIndex returns the index of the ranges with the given starts, which rise from the empty string.
func newIndex(starts []string) *index { return newLevel(starts, 0, 0) }

// newLevel indexes starts, which are those of the ranges from first on and share their first depth bytes.
func newLevel(starts []string, first, depth int) *index {
	x := &index{keys: []uint64{0}, entries: []entry{{last: first - 1}}}
	for from, to := 0, 0; from < len(starts); from = to {
		key := levelKey([]byte(starts[from][depth:]))
		for to < len(starts) && levelKey([]byte(starts[to][depth:])) == key {
			to++
		}
		e := entry{last: first + to - 1}
		if len(starts[from]) > depth+stride {
			e.deeper = newLevel(starts[from:to], first+from, depth+stride)
		}
		x.keys, x.entries = append(x.keys, key), append(x.entries, e)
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
		key, keys, at := levelKey(id), x.keys, 0
		for n := len(keys); n > 1; n -= n / 2 {
			_, above := bits.Sub64(key, keys[at+n/2], 0)
			at += n / 2 & int(above-1)
		}
		e := x.entries[at]
		if keys[at] != key || e.deeper == nil {
			return e.last
		}
		x, id = e.deeper, id[stride:]
	}
}
