package labels

import (
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A sieve is a Bloom filter of a chunk's values. It is about a twentieth of what a scan needs of a block, so the sieves of a fleet
// stay in memory when its blocks do not, and a search for a rare value reads only the blocks that have it.
type sieve []uint64 // as many as a power of two

const (
	sieveProbes = 4
	// A sieve is halved until more of each word's bits would be set, which lets about 2% of other values through.
	sieveSetBits = 24
)

func sieveOf(c *chunk) sieve {
	s, rows := make(sieve, 1<<bits.Len(uint(len(c.tags)/4))), chunkCursor{chunk: c}
	for row := range c.tags {
		hash := xxhash.Sum64(rows.at(row))
		for probe := range sieveProbes {
			word, bit := s.place(hash, probe)
			*word |= bit
		}
	}
	for len(s) > 1 {
		half, set := make(sieve, len(s)/2), 0
		for i := range half {
			half[i] = s[i] | s[i+len(half)]
			set += bits.OnesCount64(half[i])
		}
		if set > sieveSetBits*len(half) {
			break
		}
		s = half
	}
	return s
}

func (s sieve) place(hash uint64, probe int) (word *uint64, bit uint64) {
	hash = bits.RotateLeft64(hash, probe*64/sieveProbes)
	return &s[hash/64&uint64(len(s)-1)], 1 << (hash % 64)
}

func (s sieve) mayHave(value string) bool {
	hash := xxhash.Sum64String(value)
	for probe := range sieveProbes {
		if word, bit := s.place(hash, probe); *word&bit == 0 {
			return false
		}
	}
	return true
}

// keepSieves notes which values a block has, of the labels that a match searches for.
func (c *Cache) keepSieves(m *Match, ref *blockRef, b *openBlock) {
	for label := range m.searchable {
		_, _ = c.sieves.Get(ref.keyOf(firstLabelChunk+label), func() (sieve, int64, error) { // It cannot fail.
			s := sieveOf(b.chunks[firstLabelChunk+label].chunk)
			return s, int64(entryBytes + 8*len(s)), nil
		})
	}
}

// rulesOut reports whether a block is known to have no row that matches.
func (c *Cache) rulesOut(m *Match, ref *blockRef) bool {
	for label, values := range m.searchable {
		s, err := c.sieves.Get(ref.keyOf(firstLabelChunk+label), func() (sieve, int64, error) { return nil, 0, errNotCached })
		if err == nil && !slices.ContainsFunc(values, s.mayHave) {
			return true
		}
	}
	return false
}
