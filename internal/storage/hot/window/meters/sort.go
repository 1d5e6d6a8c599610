package meters

import (
	"cmp"
	"slices"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// minRadixKeys is the fewest keys that repay the counters of a radix sort.
const minRadixKeys = 128

type sortKey struct {
	bytes  uint64
	number uint32
}

var sortScratch = sync.Pool{New: func() any { return new([2][]sortKey) }}

// inOrder returns, in order of id, those of the meters numbered [from, to) that lie in a range.
func (v *View) inOrder(from, to int, keys point.KeyRange) []uint32 {
	scratch := sortScratch.Get().(*[2][]sortKey)
	defer sortScratch.Put(scratch)
	found := scratch[0][:0]
	for number := uint32(from); int(number) < to; number++ {
		if keys == (point.KeyRange{}) || keys.Contains(v.ID(number)) {
			found = append(found, sortKey{number: number})
		}
	}
	scratch[0], scratch[1] = found, slices.Grow(scratch[1][:0], len(found))
	v.sort(found, scratch[1][:len(found)], 0)
	list := make([]uint32, len(found))
	for i, key := range found {
		list[i] = key.number
	}
	return list
}

// sort orders meters whose ids agree up to depth, a few bytes at a time.
func (v *View) sort(keys, spare []sortKey, depth int) {
	for i := range keys {
		keys[i].bytes = point.LeadKey(v.ID(keys[i].number)[depth:])
	}
	if len(keys) < minRadixKeys {
		slices.SortFunc(keys, func(a, b sortKey) int { return cmp.Compare(a.bytes, b.bytes) })
	} else {
		radixSort(keys, spare[:len(keys)])
	}
	for len(keys) > 0 {
		equal := 1
		for equal < len(keys) && keys[equal].bytes == keys[0].bytes {
			equal++
		}
		if equal > 1 {
			v.sort(keys[:equal], spare, depth+point.LeadBytes)
		}
		keys = keys[equal:]
	}
}

// radixSort makes one pass for each byte in which the keys differ.
func radixSort(keys, spare []sortKey) {
	var differing uint64
	for _, key := range keys {
		differing |= key.bytes ^ keys[0].bytes
	}
	from, to := keys, spare
	for shift := 0; shift < 64; shift += 8 {
		if byte(differing>>shift) == 0 {
			continue
		}
		var places [256]uint32
		for _, key := range from {
			places[byte(key.bytes>>shift)]++
		}
		start := uint32(0)
		for digit, count := range &places {
			places[digit], start = start, start+count
		}
		for _, key := range from {
			place := &places[byte(key.bytes>>shift)]
			to[*place] = key
			*place++
		}
		from, to = to, from
	}
	copy(keys, from)
}
