// Package meters is the table of the meters that have points in the open window. It finds a meter by its id,
// gives it a dense number, remembers enough of its times to tell that nearly every new point is new, and
// keeps the meters in order of id. It lives in flat memory, and nothing in it reaches the disk.
package meters

import (
	"hash/maphash"
	"math"
	"math/bits"
	"time"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/region"
)

const (
	maxMeters = 1 << 28
	// Group is how many meters are worked on in each stage of a look-up. The loads of a stage do not depend
	// on each other, so the processor waits for their cache misses together.
	Group = 256
	// Era is the grain of time that Place goes by.
	Era = 1 << 40
)

// Ref is the place of a meter's record, in words. It is never 0.
type Ref uint32

// record is the fixed part of a meter's entry. The id follows idLen at once.
type record struct {
	until  uint64 // just past the newest time; 0 if there is none
	number uint32
	placed uint32 // one more than the partition of the newest point, or 0 if that is not known
	idLen  uint8
}

const idOffset = int(unsafe.Offsetof(record{}.idLen)) + 1

func recordWords(idLen int) int { return (idOffset + idLen + 7) / 8 }

// records holds the meters' entries end to end.
type records []uint64

func (r records) at(ref Ref) *record { return (*record)(unsafe.Pointer(&r[ref])) }

func (r records) id(ref Ref) []byte {
	rec := r.at(ref)
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(rec), idOffset)), rec.idLen)
}

func (r records) is(ref Ref, id []byte) bool { return string(r.id(ref)) == string(id) }

// Table is the table of meters. Its user must keep calls that change it apart from all others.
type Table struct {
	seed      maphash.Seed
	scale     uint64
	index     index
	records   region.Array[uint64]
	refs      region.Array[uint32] // by number
	histories histories
	lists     [][]uint32   // see View.Lists
	listed    int          // the meters numbered below this are in lists
	parent    *Table       // see Successor
	visited   int          // how many of the parent's meters Inherit has looked at
	heirs     batch.Points // the scratch space of Inherit
	forgotten uint64       // a meter that is in no table may have had any time below this
	expected  Ref          // the record after the one that was guessed last
	touched   uint64       // takes the results of loads that are made only to fill the cache
}

// New returns an empty table.
func New(lateWindow time.Duration) *Table { return newTable(slotScale(int64(lateWindow))) }

func newTable(scale uint64) *Table {
	return &Table{
		seed: maphash.MakeSeed(), scale: scale, index: newIndex(), histories: newHistories(), expected: 1,
		records: region.New[uint64](1 << 31), refs: region.New[uint32](maxMeters),
	}
}

// Len returns the number of meters, which are numbered from 0.
func (t *Table) Len() int { return len(t.refs.Items) }

// Bytes returns the memory in use.
func (t *Table) Bytes() int64 {
	return t.index.slots.Bytes() + t.records.Bytes() + t.refs.Bytes() + t.histories.bytes() + 4*int64(t.listed)
}

// Free gives the memory back, that of every View included.
func (t *Table) Free() {
	t.index.slots.Free()
	t.records.Free()
	t.refs.Free()
	t.histories.words.Free()
}

func (t *Table) hash(id []byte) uint32 { return skew(maphash.Bytes(t.seed, id)) }

// Find returns a meter's Ref, or 0.
func (t *Table) Find(id []byte) Ref { return t.find(id, t.hash(id)) }

func (t *Table) find(id []byte, hash uint32) Ref {
	ref, _ := t.search(id, hash, t.index.home(hash))
	return ref
}

// search goes on from a slot. It returns the meter's Ref, or 0 and the free slot at which it stopped.
func (t *Table) search(id []byte, hash, slot uint32) (Ref, uint32) {
	ref, slot := t.index.probe(slot, hash)
	for ref != 0 && !records(t.records.Items).is(ref, id) {
		ref, slot = t.index.probe(following(slot), hash)
	}
	return ref, slot
}

// intern adds a meter unless a search from the slot finds it.
func (t *Table) intern(id []byte, hash, slot uint32) (Ref, error) {
	ref, slot := t.search(id, hash, slot)
	if ref != 0 {
		return ref, nil
	}
	ref, number := Ref(max(1, len(t.records.Items))), t.Len()
	slot, err := t.index.makeRoom(hash, slot)
	if err == nil {
		err = t.histories.reserve(number)
	}
	if err == nil {
		err = t.records.Extend(int(ref) + recordWords(len(id)))
	}
	if err == nil {
		err = t.refs.Extend(number + 1)
	}
	if err != nil {
		return 0, err
	}
	all := records(t.records.Items)
	rec := all.at(ref)
	rec.number, rec.idLen = uint32(number), uint8(len(id))
	copy(all.id(ref), id)
	t.remember(rec, id, hash)
	t.refs.Items[number] = uint32(ref)
	t.index.set(slot, hash, ref)
	if t.Len()-t.listed >= maxUnlisted {
		t.ListAll()
	}
	return ref, nil
}

// remember gives a new record the times that earlier tables knew of its meter, or may have known.
func (t *Table) remember(rec *record, id []byte, hash uint32) {
	if t.parent != nil {
		if ref := t.parent.find(id, hash); ref != 0 {
			old := t.parent.at(ref)
			rec.until, *t.histories.edit(rec.number) = old.until, *t.parent.histories.read(old.number)
			return
		}
	}
	if rec.until = t.forgotten; rec.until != 0 {
		*t.histories.edit(rec.number) = history{math.MaxUint64, math.MaxUint64, math.MaxUint64}
	}
}

func (t *Table) at(ref Ref) *record { return records(t.records.Items).at(ref) }

// Number returns a meter's number.
func (t *Table) Number(ref Ref) uint32 { return t.at(ref).number }

// Numbers sets the number of each Ref that is not 0, and brings what Note needs into the processor's cache.
func (t *Table) Numbers(refs []Ref, numbers []uint32) {
	var starts [Group]uint32
	for i, ref := range refs {
		if ref != 0 {
			numbers[i] = t.Number(ref)
			starts[i] = t.histories.start(numbers[i])
		}
	}
	words, touched := t.histories.words.Items, uint64(0)
	for _, start := range starts[:len(refs)] {
		touched += words[start] + words[start+historyWords-1]
	}
	t.touched = touched
}

// Note records that a meter has a point at a time, which must not be negative. It returns false only if no
// earlier call named that meter and time.
func (t *Table) Note(ref Ref, time int64) bool {
	rec, until := t.at(ref), uint64(time)+1
	if rec.until == 0 {
		rec.until = until
		return false
	}
	slot, _ := bits.Mul64(until, t.scale)
	newest, _ := bits.Mul64(rec.until, t.scale)
	past := t.histories.edit(rec.number)
	if until <= rec.until {
		return past.mark(newest - slot)
	}
	rec.until = until
	past.advance(slot - newest)
	return false
}

// Place must come before the Note of a point that has a partition. It returns false only if an earlier call named
// that meter and partition, and a time in the same Era.
func (t *Table) Place(ref Ref, time int64, partition uint32) bool {
	rec := t.at(ref)
	novel := rec.placed != partition+1 || uint64(time)^(rec.until-1) >= Era
	if novel && uint64(time) >= rec.until {
		rec.placed = partition + 1
	}
	return novel
}

// Recall is Note for a point whose partition is not known.
func (t *Table) Recall(ref Ref, time int64) {
	t.Note(ref, time)
	t.at(ref).placed = 0
}
