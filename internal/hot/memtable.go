package hot

import (
	"encoding/binary"
	"math"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/hot/region"
	"github.com/veltra-grid/wattshed/internal/hot/run"
	"github.com/veltra-grid/wattshed/internal/point"
)

const (
	// maxMemtableBytes is what a link can reach. A checkpoint is wanted at half of it.
	maxMemtableBytes = math.MaxUint32
	// maxChainSteps is how far a search follows a meter's chain before it indexes the chain instead.
	maxChainSteps = 64
	// chainGroup is how many chains are read at a time. The pages of many more would not stay in the TLB.
	chainGroup = 64
	// entryReach is how far past its start the loads of a usual entry go.
	entryReach = 23
	// sampleEvery is how many points there are for each sampled time.
	sampleEvery = 1 << 10
)

// memtable holds the points applied since a checkpoint, in the order of their arrival. Each entry links to
// its meter's previous one, and 0 ends the chain. Entries never change, so the memtable as it once was is the
// entries below its size at the time. Engine.window guards it until it is frozen.
type memtable struct {
	counted
	table   *table
	heads   region.Array[uint32] // by meter number
	entries region.Array[byte]
	size    int
	base    int64 // the time of the first entry
	count   int
	samples []int64
	busy    map[uint32]*chainIndex // by meter number

	// These may be read without the lock, and cover whole entries only.
	published    atomic.Uint32 // the size
	oldest, last atomic.Int64
}

// chainIndex finds the entries of a very busy meter by their time.
type chainIndex struct {
	entries map[int64]uint32
	upTo    uint32
}

func newMemtable(t *table, unflushed *atomic.Int64) *memtable {
	m := &memtable{table: t, size: 1, busy: map[uint32]*chainIndex{}}
	m.heads, m.entries = region.New[uint32](1<<28), region.New[byte](maxMemtableBytes)
	m.oldest.Store(math.MaxInt64)
	m.last.Store(-1)
	t.retain()
	m.free = func() {
		unflushed.Add(-int64(m.published.Load()))
		m.heads.Free()
		m.entries.Free()
		t.release()
	}
	return m
}

func (m *memtable) overlaps(from, to int64) bool {
	return m.oldest.Load() < to && m.last.Load() >= from
}

// reserve makes room for the given number of points, of any meters in the table.
func (m *memtable) reserve(points int) error {
	if err := m.heads.Extend(m.table.Len()); err != nil {
		return err
	}
	return m.entries.Extend(m.size + points*maxEntryBytes + entryReach)
}

func (m *memtable) add(meter uint32, time int64, partition uint32, values []point.Value) {
	if m.count%sampleEvery == 0 {
		m.samples = append(m.samples, time)
		m.base = m.samples[0]
	}
	entries, at := m.entries.Items, m.size
	binary.LittleEndian.PutUint32(entries[at:], m.heads.Items[meter])
	m.heads.Items[meter] = uint32(at)
	at = putTime(entries, at+linkBytes, time-m.base)
	at = putNumber(entries, at, uint64(partition))
	m.size = putValues(entries, at, values)
	m.count++
}

func (m *memtable) head(meter uint32) uint32 {
	if int(meter) >= len(m.heads.Items) {
		return 0
	}
	return m.heads.Items[meter]
}

func (m *memtable) link(entry uint32) uint32 {
	return binary.LittleEndian.Uint32(m.entries.Items[entry:])
}

func (m *memtable) time(entry uint32) int64 {
	distance, _ := getTime(m.entries.Items, int(entry)+linkBytes)
	return m.base + distance
}

// copyEntry appends an entry to dst if it is stamped in [from, to).
func (m *memtable) copyEntry(dst *run.Rows, entry uint32, from, to int64) {
	distance, at := getTime(m.entries.Items, int(entry)+linkBytes)
	if time := m.base + distance; time >= from && time < to {
		partition, _, at := getNumber(m.entries.Items, at)
		getValues(m.entries.Items, at, dst.Add(time, uint32(partition)))
	}
}

// find returns a meter's latest entry with the given time, or 0. Only Apply may call it.
func (m *memtable) find(meter uint32, time int64) uint32 {
	entry := m.head(meter)
	for steps := 0; steps < maxChainSteps; steps++ {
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
	for entry = m.head(meter); entry > index.upTo; entry = m.link(entry) {
		index.entries[m.time(entry)] = max(entry, index.entries[m.time(entry)])
	}
	index.upTo = m.head(meter)
	return index.entries[time]
}

// chainReader reads the chains of a memtable as it was at one size.
type chainReader struct {
	*memtable
	visible uint32
	chain   []uint32
	touched byte
}

// cache brings the chains of at most a chainGroup of meters into the processor's cache. It follows them side by
// side, so that their misses overlap.
func (r *chainReader) cache(numbers []uint32) {
	var buffer [chainGroup]uint32
	entries, touched := buffer[:len(numbers)], r.touched
	for i, meter := range numbers {
		entries[i] = r.head(meter)
	}
	for steps := 0; len(entries) > 0 && steps < maxChainSteps; steps++ {
		left := 0
		for _, entry := range entries {
			entries[left] = entry
			left += int(min(entry, 1))
		}
		entries = entries[:left]
		for i, entry := range entries {
			touched += r.entries.Items[entry+entryReach]
			entries[i] = r.link(entry)
		}
	}
	r.touched = touched
}

// collect appends a meter's rows in [from, to) to dst, in the order of their arrival.
func (r *chainReader) collect(dst *run.Rows, meter uint32, from, to int64) {
	r.chain = r.chain[:0]
	for entry := r.head(meter); entry != 0; entry = r.link(entry) {
		if entry < r.visible {
			r.chain = append(r.chain, entry)
		}
	}
	for i := len(r.chain) - 1; i >= 0; i-- {
		r.copyEntry(dst, r.chain[i], from, to)
	}
}
