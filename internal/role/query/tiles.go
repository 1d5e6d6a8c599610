package query

import (
	"bytes"

	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

// Where ids say nothing of a meter's place in the network, each meter of a report goes to another of perhaps 100,000 groups, and
// finding its cell is most of the cost. A map of slices waits for memory four times in a row for that. This table waits three times,
// and can do so for many names at once. journal/promql-on-the-stores.md has the figures.

// tileTable finds tiles of cells by name. The zero tileTable is empty.
type tileTable[C any] struct {
	// tiles are in the order in which they were added.
	tiles []namedTile[C]
	// Each slot is 0, or has the upper half of a name's hash and then its tile's index plus 1. At most half are in use.
	slots []uint64
	// slab has the cells of the next tiles.
	slab []C
}

// namedTile fills one line of the processor's cache.
type namedTile[C any] struct {
	cells []C
	long  *[]byte // the name, unless it is short
	short [31]byte
	size  uint8 // of that
}

func (t *namedTile[C]) name() []byte {
	if t.long != nil {
		return *t.long
	}
	return t.short[:t.size]
}

const (
	leastSlots = 16
	// A slab grows with the table, up to slabCells.
	slabCells = 256
)

// hashOfTile takes the two parts of a name, since reading bytes that have just been put together stalls the processor.
func hashOfTile(key []byte, number uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	return (xxhash.Sum64(key) + number*odd) >> 32
}

func hashOfName(name []byte) uint64 {
	return hashOfTile(name[:len(name)-8], binary.BigEndian.Uint64(name[len(name)-8:]))
}

// find returns the cells of a name, or nil.
func (t *tileTable[C]) find(name []byte, hash uint64) []C {
	mask := uint64(len(t.slots) - 1)
	for i := hash & mask; len(t.slots) > 0 && t.slots[i] != 0; i = (i + 1) & mask {
		if slot := t.slots[i]; slot>>32 == hash {
			if tile := &t.tiles[uint32(slot)-1]; bytes.Equal(tile.name(), name) {
				return tile.cells
			}
		}
	}
	return nil
}

// add returns so many empty cells for a name that the table lacks. They never move.
func (t *tileTable[C]) add(name []byte, hash uint64, cells int) []C {
	if len(t.slab) < cells {
		t.slab = make([]C, cells*max(1, min(len(t.tiles), slabCells/cells)))
	}
	tile := namedTile[C]{cells: t.slab[:cells:cells]}
	if t.slab = t.slab[cells:]; len(name) <= len(tile.short) {
		tile.size = uint8(copy(tile.short[:], name))
	} else {
		tile.long = new(bytes.Clone(name))
	}
	if len(t.tiles) == cap(t.tiles) {
		t.tiles = slices.Grow(t.tiles, len(t.tiles)) // append would grow a long list by only a quarter
	}
	if t.tiles = append(t.tiles, tile); 2*len(t.tiles) > len(t.slots) {
		old := t.slots
		t.slots = make([]uint64, max(leastSlots, 2*len(old)))
		for _, slot := range old {
			t.place(slot)
		}
	}
	t.place(hash<<32 | uint64(len(t.tiles)))
	return tile.cells
}

func (t *tileTable[C]) place(slot uint64) {
	mask := uint64(len(t.slots) - 1)
	i := slot >> 32 & mask
	for slot != 0 && t.slots[i] != 0 {
		i = (i + 1) & mask
	}
	t.slots[i] |= slot
}

// take empties the table, and returns its tiles.
func (t *tileTable[C]) take() (tiles []namedTile[C]) {
	if clear(t.slots); len(t.slots) > leastSlots {
		t.slots = nil
	}
	tiles, t.tiles = t.tiles, nil
	return tiles
}

// warmTiles is how many tiles a table has before its memory is worth fetching ahead, and warmNames for how many names it does so at once.
const warmTiles, warmNames = 2048, 32

// warm reads what the search for each of some hashes will. No read of one pass depends on another, so the
// processor waits for them together. It returns a sum that keeps the compiler from dropping the reads.
func (t *tileTable[C]) warm(hashes []uint64) (sum int) {
	mask, slots := uint64(len(t.slots)-1), make([]uint64, warmNames)[:len(hashes)]
	for i, hash := range hashes {
		first, second := t.slots[hash&mask], t.slots[(hash+1)&mask]
		if slots[i] = first; second>>32 == hash {
			slots[i] = second
		}
	}
	for _, slot := range slots {
		sum += int(t.tiles[max(1, uint32(slot))-1].size)
	}
	for _, slot := range slots {
		// A call of the cell's methods would be an indirect one, behind which the processor does not look.
		sum += int(*(*byte)(unsafe.Pointer(&t.tiles[max(1, uint32(slot))-1].cells[0])))
	}
	return sum
}
