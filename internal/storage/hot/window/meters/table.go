// Package meters is the table of the meters that have points in the open window. It finds a meter by its id,
// numbers the meters in the order in which they first report, remembers enough of their times to tell that nearly
// every new point is new, and lists them in order of id. Numbers differ from replica to replica.
package meters

import (
	"hash/maphash"
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/hot/window/region"
)

const (
	// Group is how many meters are worked on in each stage of a look-up. The loads of a stage do not depend
	// on each other, so the processor waits for their cache misses together.
	Group = 256
	// None is the number of no meter.
	None = math.MaxUint32
	// spareStates divides the items of a chunk, so that states keep consecutive indexes.
	spareStates = 16
)

// names holds the ids by number.
type names struct {
	text    region.Array[byte]   // each id after a byte of length
	offsets region.Array[uint32] // into text
}

// Len returns the number of meters, which are numbered from 0.
func (n *names) Len() int { return n.offsets.Len() }

// ID returns a meter's id, which stays valid as long as the table does.
func (n *names) ID(number uint32) []byte { return n.idAt(*n.offsets.At(number)) }

func (n *names) idAt(offset uint32) []byte {
	text := n.text.From(offset)
	return text[1 : 1+int(text[0])]
}

func (n *names) is(number uint32, id []byte) bool {
	return int(number) < n.Len() && string(n.ID(number)) == string(id)
}

// Table is the table of meters. Its user must keep calls that change it apart from all others. After an error it
// can only be read and freed.
type Table struct {
	names
	history
	seed    maphash.Seed
	index   index
	tags    region.Array[byte] // a byte of each meter's hash, by number
	lists   []*List            // see View.Lists
	listed  int                // the meters numbered below this are in lists
	growing bool               // most meters of the last Group were new, so the next is not searched twice
	touched uint64             // takes the results of loads that are made only to fill the cache
}

// New returns an empty table.
func New(lateWindow time.Duration) *Table { return newTable(tickScale(int64(lateWindow))) }

func newTable(scale uint64) *Table {
	return &Table{seed: maphash.MakeSeed(), index: newIndex(), history: history{scale: scale}}
}

// Bytes returns the memory in use.
func (t *Table) Bytes() int64 {
	return t.text.Bytes() + t.offsets.Bytes() + indexBytes(t.Len()) + t.tags.Bytes() + t.states.Bytes() + t.gaps.Bytes() + t.panels.bytes() +
		t.lags.Bytes() + 4*int64(t.listed) // the lists
}

// Free gives the memory back, that of every View included.
func (t *Table) Free() {
	t.text.Free()
	t.offsets.Free()
	t.index.slots.Free()
	t.tags.Free()
	t.states.Free()
	t.lags.Free()
	t.gaps.Free()
	t.panels.all.Free()
}

func (t *Table) hash(id []byte) uint32 { return skew(maphash.Bytes(t.seed, id)) }

// Find returns a meter's number, or None.
func (t *Table) Find(id []byte) uint32 {
	hash := t.hash(id)
	number, _ := t.search(id, hash, t.index.home(hash))
	return number
}

// search goes on from a slot. It returns the meter's number, or None and the free slot at which it stopped.
func (t *Table) search(id []byte, hash, slot uint32) (number, stop uint32) {
	number, slot = t.index.probe(slot, hash)
	for number != None && !t.is(number, id) {
		number, slot = t.index.probe(following(slot), hash)
	}
	return number, slot
}

// intern returns a meter's number, and adds the meter if it is new.
func (t *Table) intern(id []byte, hash uint32) (uint32, error) {
	number, slot := t.search(id, hash, t.index.home(hash))
	if number != None {
		return number, nil
	}
	slot, err := t.index.makeRoom(hash, slot)
	if err == nil {
		number, err = t.add(id, hash)
	}
	if err != nil {
		return None, err
	}
	t.index.set(slot, hash, number)
	return number, nil
}

// growAhead extends the arrays that are kept longer than the meters. The states go last, since their length stands for all.
func (t *Table) growAhead() error {
	if _, err := t.tags.Take(spareStates); err != nil {
		return err
	}
	if _, err := t.lags.Take(spareStates); err != nil {
		return err
	}
	_, err := t.states.Take(spareStates)
	return err
}

// add gives a meter the next number, and leaves the index to the caller.
func (t *Table) add(id []byte, hash uint32) (number uint32, err error) {
	if t.Len() == t.states.Len() {
		err = t.growAhead()
	}
	var offset uint32
	if err == nil {
		offset, err = t.text.Take(1 + len(id))
	}
	if err == nil {
		number, err = t.offsets.Take(1)
	}
	if err != nil {
		return None, err
	}
	text := t.text.From(offset)
	text[0] = byte(copy(text[1:], id))
	*t.offsets.At(number), *t.tags.At(number) = offset, byte(hash)
	return number, nil
}

// addAll adds at most a Group of different meters, which the table must not have.
func (t *Table) addAll(ids [][]byte) error {
	var hashes [Group]uint32
	first := uint32(t.Len())
	for i, id := range ids {
		hashes[i] = t.hash(id)
		if _, err := t.add(id, hashes[i]); err != nil {
			return err
		}
	}
	t.index.cache(hashes[:len(ids)])
	for i, hash := range hashes[:len(ids)] {
		if err := t.index.insert(hash, first+uint32(i)); err != nil {
			return err
		}
	}
	return nil
}

// listIfDue keeps the meters that are in no list few, and reports whether that took a new list.
func (t *Table) listIfDue() bool {
	due := t.Len()-t.listed >= maxUnlisted
	if due {
		t.ListAll()
	}
	return due
}
