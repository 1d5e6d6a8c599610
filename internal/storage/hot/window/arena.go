package window

import (
	"errors"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/storage/hot/window/region"
)

const (
	// maxMemtableBytes is what an address can reach. At half of it, the engine is crowded.
	maxMemtableBytes = math.MaxUint32
	// growthBytes is how much an arena takes at a time, which bounds the waste of a small one.
	growthBytes = 8 << 10
	// margin is how many bytes can be read at address 0, where they are zeros, and after all that is taken.
	margin = 2 * cellBytes
)

var errMemtableFull = errors.New("4 GiB of points are waiting for a checkpoint")

// arena is the memory of a memtable.
type arena struct {
	shared *Shared
	chunks [][]byte // the first grows on the heap, and the others are from the pool
	size   int      // of the chunks, as far as they are in use
	next   int      // the first free address
}

func newArena(shared *Shared) arena {
	return arena{shared: shared, chunks: [][]byte{make([]byte, margin)}, next: margin}
}

// at returns the memory from an address to the end of its chunk. The next take may move it.
func (a *arena) at(address uint32) []byte {
	return a.chunks[address/region.ChunkBytes][address%region.ChunkBytes:]
}

// take returns the address of some bytes, fewer than growthBytes, with arbitrary contents. The alignment is a
// power of two.
func (a *arena) take(bytes, alignment int) (uint32, error) {
	address := (a.next + alignment - 1) &^ (alignment - 1)
	if address+bytes+margin > a.size {
		if a.size > 0 && a.size%region.ChunkBytes == 0 {
			address = a.size
		}
		if err := a.grow(); err != nil {
			return 0, err
		}
	}
	a.next = address + bytes
	return uint32(address), nil
}

func (a *arena) grow() error {
	switch {
	case a.size+growthBytes > maxMemtableBytes:
		return errMemtableFull
	case a.size < region.ChunkBytes:
		a.chunks[0] = slices.Grow(a.chunks[0], growthBytes)[:a.size+growthBytes]
	case a.size%region.ChunkBytes == 0:
		chunk, err := a.shared.chunks.Get()
		if err != nil {
			return err
		}
		a.chunks = append(a.chunks, chunk)
	}
	a.size += growthBytes
	a.shared.unflushed.Add(growthBytes)
	return nil
}

func (a *arena) giveBack() {
	a.shared.chunks.Put(a.chunks[1:], a.shared.unflushed.Add(-int64(a.size)))
}
