package region

import "unsafe"

const (
	chunkWords     = ChunkBytes / 8
	firstSlabWords = 1 << 9
)

// Arena hands out words that never move. Its first few slabs come from the heap, so that a small one costs no mapping.
type Arena struct {
	slabs  [][]uint64
	chunks [][]byte // the slabs that are not on the heap
	used   int      // of the last slab
	words  int
}

// Take returns n zero words, at least one and far fewer than a chunk has, and their address. That is never 0.
func (a *Arena) Take(n int) (words []uint64, address uint32, err error) {
	if len(a.slabs) == 0 || a.used+n > len(a.slabs[len(a.slabs)-1]) {
		if err := a.grow(n); err != nil {
			return nil, 0, err
		}
	}
	words, address = a.slabs[len(a.slabs)-1][a.used:][:n], uint32(len(a.slabs)*chunkWords+a.used)
	a.used, a.words = a.used+n, a.words+n
	clear(words)
	return words, address, nil
}

func (a *Arena) grow(n int) error {
	if (len(a.slabs)+2)*chunkWords > 1<<32 {
		return ErrFull
	}
	if size := max(firstSlabWords, a.words, n); 8*size <= heapBytes {
		a.slabs, a.used = append(a.slabs, make([]uint64, size)), 0
		return nil
	}
	chunk, err := takeChunk(false)
	if err == nil {
		a.chunks = append(a.chunks, chunk)
		a.slabs, a.used = append(a.slabs, unsafe.Slice((*uint64)(unsafe.Pointer(&chunk[0])), chunkWords)), 0
	}
	return err
}

// From returns the words from an address on, as far as they lie together.
func (a *Arena) From(address uint32) []uint64 {
	return a.slabs[address/chunkWords-1][address%chunkWords:]
}

// Bytes returns the memory in use.
func (a *Arena) Bytes() int { return 8 * a.words }

// Free gives the memory back.
func (a *Arena) Free() {
	giveBack(a.chunks)
	*a = Arena{}
}
