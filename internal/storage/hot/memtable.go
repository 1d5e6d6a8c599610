package hot

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/region"
	"github.com/veltra-grid/wattshed/internal/storage/hot/run"
)

const (
	// maxMemtableBytes is what a link can reach. At half of it, the engine is crowded.
	maxMemtableBytes = math.MaxUint32
	// growthBytes is how much a memtable takes at a time, which bounds the waste of a small one.
	growthBytes = 16 << 10
	// maxChainSteps is how far a search follows a meter's chain before it indexes the chain instead.
	maxChainSteps = 64
	// chainGroup is how many chains are read at a time.
	chainGroup = 64
	// sampleEvery is how many points there are for each sampled time.
	sampleEvery = 1 << 10
)

var errMemtableFull = errors.New("4 GiB of points are waiting for a checkpoint")

// memtable holds the points applied since a checkpoint. Each entry links to its meter's previous one, and 0
// ends the chain. Engine.window guards a memtable until it is frozen, and then it never changes.
//
// Entries lie in the order of their arrival. That makes a flush miss the cache for each of them, but only the
// leader flushes.
type memtable struct {
	counted
	shared   *Shared
	table    *table
	heads    region.Array[uint32] // by meter number
	chunks   [][]byte             // the first grows on the heap, and the others are from the pool
	size     int                  // of the chunks, as far as they are in use
	next     uint32               // where the next entry goes
	maxEntry uint32               // the most bytes that writing an entry touches
	base     int64                // the time of the first entry
	count    int
	touched  uint32 // takes the results of loads that are made only to fill the cache
	samples  []int64
	busy     map[uint32]*chainIndex // by meter number

	oldest, last atomic.Int64 // of the times; may be read without the lock
}

// chainIndex finds the entries of a very busy meter by their time.
type chainIndex struct {
	entries map[int64]uint32
	upTo    uint32
}

func newMemtable(cfg *Config, t *table) *memtable {
	m := &memtable{
		shared: cfg.Shared, table: t, heads: region.New[uint32](1 << 28), chunks: make([][]byte, 1),
		maxEntry: uint32(max(linkBytes+(2+cfg.Fields)*rawBytes, entryReach+1)),
		next:     1, busy: map[uint32]*chainIndex{},
	}
	m.oldest.Store(math.MaxInt64)
	m.last.Store(-1)
	t.retain()
	m.free = func() {
		m.shared.unflushed.Add(-int64(m.size))
		m.shared.chunks.Put(m.chunks[1:])
		m.heads.Free()
		t.release()
	}
	return m
}

func (m *memtable) overlaps(from, to int64) bool {
	return m.oldest.Load() < to && m.last.Load() >= from
}

// at returns the memory from an address to the end of its chunk.
func (m *memtable) at(address uint32) []byte {
	return m.chunks[address/region.ChunkBytes][address%region.ChunkBytes:]
}

// add appends an entry for a meter that heads has room for.
func (m *memtable) add(meter uint32, time int64, partition uint32, values []point.Value) error {
	if int(m.next+m.maxEntry) > m.size {
		if err := m.grow(); err != nil {
			return err
		}
	}
	if m.count%sampleEvery == 0 {
		m.samples = append(m.samples, time)
		m.base = m.samples[0]
	}
	m.count++
	entry, head := m.at(m.next), &m.heads.Items[meter]
	binary.LittleEndian.PutUint32(entry, *head)
	*head = m.next
	m.next += uint32(putValues(entry, putNumber(entry, putTime(entry, linkBytes, time-m.base), uint64(partition)), values))
	return nil
}

// cache brings the heads of some meters into the processor's cache. Stores that miss would wait for each other,
// but these loads do not.
func (m *memtable) cache(numbers []uint32) {
	touched := m.touched
	for _, meter := range numbers {
		touched += m.head(meter)
	}
	m.touched = touched
}

// grow makes room for an entry, which never straddles two chunks.
func (m *memtable) grow() error {
	switch {
	case m.size+2*growthBytes > maxMemtableBytes:
		return errMemtableFull
	case m.size < region.ChunkBytes:
		m.chunks[0] = slices.Grow(m.chunks[0], growthBytes)[:m.size+growthBytes]
	case m.size%region.ChunkBytes == 0:
		chunk, err := m.shared.chunks.Get()
		if err != nil {
			return err
		}
		m.chunks, m.next = append(m.chunks, chunk), uint32(m.size)
	}
	m.size += growthBytes
	m.shared.unflushed.Add(growthBytes)
	return nil
}

func (m *memtable) head(meter uint32) uint32 {
	if int(meter) >= len(m.heads.Items) {
		return 0
	}
	return m.heads.Items[meter]
}

func (m *memtable) link(entry uint32) uint32 { return binary.LittleEndian.Uint32(m.at(entry)) }

func (m *memtable) time(entry uint32) int64 {
	distance, _ := getTime(m.at(entry), linkBytes)
	return m.base + distance
}

// copyEntry appends an entry to dst if it is stamped in [from, to).
func (m *memtable) copyEntry(dst *run.Rows, entry uint32, from, to int64) {
	bytes := m.at(entry)
	distance, at := getTime(bytes, linkBytes)
	if time := m.base + distance; time >= from && time < to {
		partition, _, at := getNumber(bytes, at)
		getValues(bytes, at, dst.Add(time, uint32(partition)))
	}
}

// find returns a meter's latest entry with the given time, or 0. Only Apply may call it.
func (m *memtable) find(meter uint32, time int64) uint32 {
	entry := m.head(meter)
	for range maxChainSteps {
		if entry == 0 || m.time(entry) == time {
			return entry
		}
		entry = m.link(entry)
	}
	index := m.busy[meter]
	if index == nil {
		index = &chainIndex{entries: map[int64]uint32{}}
		m.busy[meter] = index
	}
	var added []uint32
	for entry := m.head(meter); entry != index.upTo; entry = m.link(entry) {
		added = append(added, entry)
	}
	for _, entry := range slices.Backward(added) {
		index.entries[m.time(entry)], index.upTo = entry, entry
	}
	return index.entries[time]
}

// chainReader reads the chains of a few meters at a time.
type chainReader struct {
	*memtable
	chains  [][]uint32 // the entries of each meter, the latest first
	touched byte
}

// load finds the entries of at most a chainGroup of meters, and brings them into the processor's cache. It
// follows the chains side by side, so that their misses overlap.
func (r *chainReader) load(numbers []uint32) {
	var entries [chainGroup]uint32
	var buffer [chainGroup]uint8
	r.chains = slices.Grow(r.chains[:0], len(numbers))[:len(numbers)]
	open, touched := buffer[:len(numbers)], r.touched
	for i, meter := range numbers {
		entries[i], open[i], r.chains[i] = r.head(meter), uint8(i), r.chains[i][:0]
	}
	for len(open) > 0 {
		left := 0
		for _, i := range open {
			open[left] = i
			left += int((uint64(entries[i]) + math.MaxUint32) >> 32)
		}
		open = open[:left]
		for _, i := range open {
			bytes := r.at(entries[i])
			touched += bytes[entryReach]
			r.chains[i], entries[i] = append(r.chains[i], entries[i]), binary.LittleEndian.Uint32(bytes)
		}
	}
	r.touched = touched
}

// collect appends the rows in [from, to) of the i-th loaded meter to dst, in the order of their arrival.
func (r *chainReader) collect(dst *run.Rows, i int, from, to int64) {
	for chain := r.chains[i]; len(chain) > 0; chain = chain[:len(chain)-1] {
		r.copyEntry(dst, chain[len(chain)-1], from, to)
	}
}
