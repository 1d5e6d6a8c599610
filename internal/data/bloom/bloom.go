// Package bloom has a Bloom filter that keeps all the bits of a key in one word. Files store its words, so its hash must not change.
package bloom

import "math/bits"

// keysPerWord gives about one false answer in a hundred.
const keysPerWord = 5

// A Filter admits every key that was added to it, and few others. An empty Filter admits every key.
type Filter []uint64

// Words returns the length of a Filter for so many keys.
func Words(keys int) int { return (keys + keysPerWord - 1) / keysPerWord }

// Of returns a Filter of some keys.
func Of[K uint32 | uint64](keys []K) Filter {
	f := make(Filter, Words(len(keys)))
	for _, key := range keys {
		f.Add(uint64(key))
	}
	return f
}

// Add makes the Filter, which must not be empty, admit a key.
func (f Filter) Add(key uint64) {
	word, mask := f.locate(key)
	f[word] |= mask
}

func (f Filter) locate(key uint64) (word, mask uint64) {
	high, low := bits.Mul64(key^0x2d358dccaa6c78a5, 0x8bb84b93962eacc9)
	hash := (high ^ low) * 0x9e3779b97f4a7c15
	word, _ = bits.Mul64(hash, uint64(len(f)))
	return word, 1<<(hash>>8&63) | 1<<(hash>>14&63) | 1<<(hash>>20&63) | 1<<(hash>>26&63)
}

// Admits reports whether the key may have been added.
func (f Filter) Admits(key uint64) bool {
	if len(f) == 0 {
		return true
	}
	word, mask := f.locate(key)
	return f[word]&mask == mask
}
