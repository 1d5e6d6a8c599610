package meters

import (
	"math"
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/storage/hot/window/region"
)

const (
	segmentSlots = 1 << 10
	segmentMask  = segmentSlots - 1
	segmentFull  = segmentSlots * 13 / 16
	// lineSlots fill a line of the processor's cache.
	lineSlots = 8
)

// index is an extendible hash table from a 32-bit hash to meters' numbers. It grows by splitting one small segment at a
// time, so no insertion pauses for long. A slot holds the hash above one more than the number, or 0. The high bits of a
// hash choose the segment, and the low bits the line of slots at which linear probing starts.
type index struct {
	slots     region.Array[uint64]
	directory []uint32 // for each prefix of depth bits, a segment
	depth     uint
	segments  []segment
}

type segment struct {
	used  uint16
	depth uint8 // how many high bits all its hashes share
}

func newIndex() index {
	x := index{directory: []uint32{0}, segments: []segment{{}}}
	_, _ = x.slots.Take(segmentSlots) // so little comes from the heap, and cannot fail
	return x
}

// indexBytes returns the usual size of an index of so many meters. The true size varies a little with the table's random seed, and
// counting that would let a simulation take another course each time.
func indexBytes(meters int) int64 {
	const slotBytes, meterBytes = 8, 14.25
	return max(segmentSlots*slotBytes, int64(meterBytes*float64(meters)))
}

// skew turns an even hash into one whose highest values are twice as common as its lowest. Segments then fill at
// different speeds and split at a steady rate, where even ones would all split together.
func skew(even uint64) uint32 {
	square, _ := bits.Mul64(even, even)
	return uint32((even - square/4) / 3 >> 30)
}

func (x *index) prefix(hash uint32) uint32 { return uint32(uint64(hash) << x.depth >> 32) }

// home returns the slot at which the search for a hash starts.
func (x *index) home(hash uint32) uint32 {
	return x.directory[x.prefix(hash)]*segmentSlots + hash&segmentMask&^(lineSlots-1)
}

func following(slot uint32) uint32 { return slot&^segmentMask | (slot+1)&segmentMask }

// probe returns the first number with the hash at or after a slot, or None, and the slot where it stopped.
func (x *index) probe(slot, hash uint32) (number, stop uint32) {
	slots := x.slotsOf(slot / segmentSlots)
	for at := slot; ; at++ {
		if entry := slots[at&segmentMask]; uint32(entry>>32) == hash || entry == 0 {
			return uint32(entry) - 1, slot&^segmentMask | at&segmentMask
		}
	}
}

// cache brings into the processor's cache the lines that searches for at most a Group of hashes would read. It does so
// in stages, so that the misses of each overlap.
func (x *index) cache(hashes []uint32) {
	var lasts [Group]uint32
	var entries [Group]uint64
	for i, hash := range hashes {
		lasts[i] = x.home(hash) + lineSlots - 1
	}
	for count := len(hashes); count > 0; {
		for i, last := range lasts[:count] {
			entries[i] = *x.slots.At(last)
		}
		full := 0
		for i, last := range lasts[:count] {
			lasts[full] = following(last) + lineSlots - 1
			full += int(min(entries[i], 1))
		}
		count = full
	}
}

// makeRoom takes the first free slot for a hash, and returns where that is once its segment has room.
func (x *index) makeRoom(hash, slot uint32) (uint32, error) {
	for ; x.segments[slot/segmentSlots].used >= segmentFull; slot = x.free(hash) {
		if err := x.split(hash); err != nil {
			return 0, err
		}
	}
	return slot, nil
}

// expect splits the segments of an empty index until so many hashes would just not fill them.
func (x *index) expect(hashes int) error {
	// below returns the share of the hashes that lie below one, which undoes skew.
	below := func(hash uint64) float64 { return 2 - math.Sqrt(4-3*float64(hash)/(1<<32)) }
	for hash := uint64(0); hash < 1<<32; {
		end := hash + 1<<(32-x.segments[x.home(uint32(hash))/segmentSlots].depth)
		if (below(end)-below(hash))*float64(hashes) <= segmentFull {
			hash = end
		} else if err := x.split(uint32(hash)); err != nil {
			return err
		}
	}
	return nil
}

// pile puts an entry in its segment after those before it, which misses the cache far less often than a search for its slot would. It reports
// false if the segment is full. The index must have had only piled entries, and cannot be searched before spread.
func (x *index) pile(hash, number uint32) bool {
	segment := x.directory[x.prefix(hash)]
	used := x.segments[segment].used
	if used < segmentFull {
		x.set(segment*segmentSlots+uint32(used), hash, number)
	}
	return used < segmentFull
}

// spread moves the piled entries to their slots.
func (x *index) spread() {
	for segment := range uint32(len(x.segments)) {
		deal([2]*[segmentSlots]uint64{x.slotsOf(segment)}, 64)
	}
}

// insert adds an entry that the index lacks.
func (x *index) insert(hash, number uint32) error {
	slot, err := x.makeRoom(hash, x.free(hash))
	if err == nil {
		x.set(slot, hash, number)
	}
	return err
}

// free returns the first free slot for a hash. A line fills from its start, so counting its entries takes no branch.
func (x *index) free(hash uint32) uint32 {
	for slot := x.home(hash); ; slot = following(slot + lineSlots - 1) {
		line := (*[lineSlots]uint64)(x.slots.From(slot))
		if line[lineSlots-1] == 0 {
			return slot + uint32(min(line[0], 1)+min(line[1], 1)+min(line[2], 1)+min(line[3], 1)+min(line[4], 1)+min(line[5], 1)+min(line[6], 1))
		}
	}
}

func (x *index) set(slot, hash, number uint32) {
	*x.slots.At(slot) = uint64(hash)<<32 | uint64(number+1)
	x.segments[slot/segmentSlots].used++
}

// split moves the upper half of the hashes of the segment that holds hash to a new segment.
func (x *index) split(hash uint32) error {
	if _, err := x.slots.Take(segmentSlots); err != nil {
		return err
	}
	old := x.home(hash) / segmentSlots
	depth := x.segments[old].depth + 1
	if uint(depth) > x.depth {
		doubled := make([]uint32, 2*len(x.directory))
		for i := range doubled {
			doubled[i] = x.directory[i/2]
		}
		x.directory, x.depth = doubled, x.depth+1
	}
	half := uint32(1) << (x.depth - uint(depth))
	upper := x.prefix(hash)&^(half-1) | half
	for i := range half {
		x.directory[upper+i] = uint32(len(x.segments))
	}
	used := deal([2]*[segmentSlots]uint64{x.slotsOf(old), x.slotsOf(uint32(len(x.segments)))}, 64-depth)
	x.segments[old] = segment{used[0], depth}
	x.segments = append(x.segments, segment{used[1], depth})
	return nil
}

func (x *index) slotsOf(segment uint32) *[segmentSlots]uint64 {
	return (*[segmentSlots]uint64)(x.slots.From(segment * segmentSlots))
}

// deal shares the entries of a segment between it and an empty one, by one of their bits. It returns how many each has.
func deal(halves [2]*[segmentSlots]uint64, bit uint8) (used [2]uint16) {
	const lines = segmentSlots / lineSlots
	var entries [segmentSlots]uint64
	count := 0
	for _, entry := range halves[0] {
		entries[count] = entry
		count += int(min(entry, 1))
	}
	clear(halves[0][:])
	var filled [2][lines]uint8
	for _, entry := range entries[:count] {
		half, line := entry>>bit&1, entry>>32/lineSlots%lines
		for filled[half][line] == lineSlots {
			line = (line + 1) % lines
		}
		halves[half][line*lineSlots+uint64(filled[half][line])] = entry
		filled[half][line]++
		used[half]++
	}
	return used
}
