package run

import "math/bits"

// filterKeysPerWord gives about one false answer in a hundred.
const filterKeysPerWord = 5

// filter is a Bloom filter that keeps all the bits of a key in one word. An empty filter admits every key.
type filter []uint64

func newFilter[K uint32 | uint64](keys []K) filter {
	f := make(filter, (len(keys)+filterKeysPerWord-1)/filterKeysPerWord)
	for _, key := range keys {
		word, mask := f.locate(uint64(key))
		f[word] |= mask
	}
	return f
}

func (f filter) locate(key uint64) (word, mask uint64) {
	high, low := bits.Mul64(key^0x2d358dccaa6c78a5, 0x8bb84b93962eacc9)
	hash := (high ^ low) * 0x9e3779b97f4a7c15
	word, _ = bits.Mul64(hash, uint64(len(f)))
	return word, 1<<(hash>>8&63) | 1<<(hash>>14&63) | 1<<(hash>>20&63) | 1<<(hash>>26&63)
}

func (f filter) admits(key uint64) bool {
	if len(f) == 0 {
		return true
	}
	word, mask := f.locate(key)
	return f[word]&mask == mask
}
