package window

import (
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

// A parcel is a link to the meter's previous parcel, a length, and that many bytes of entries.
const (
	linkBytes   = 4
	parcelHead  = linkBytes + 1
	cellBytes   = 64
	cellsInPage = 64
	// maxSpills is how many spills a search reads before it indexes them instead.
	maxSpills = 16
	// readGroup is how many meters are read at a time, and loadedSpills how many of the spills of each.
	readGroup, loadedSpills = 64, 4
	// sampleEvery is how many points there are for each sampled time.
	sampleEvery = 1 << 10
)

// memtable holds the points applied since a checkpoint. Window.window guards it until it is frozen, and then it
// never changes.
//
// Points come in order of time and leave in order of id, so one of the two sides misses the cache. Each meter
// therefore gathers its entries in a cell, a parcel of one cache line. Cells lie in order of number, which is how
// meters tend to report, and a flush misses once for a meter's several points. A cell that would overflow is
// moved to a spill, a parcel of just its own length.
//
// A meter that is newer than the memtable has a cell with no room, so each of its entries spills. When a whole fleet is
// new, that spreads the taking of fresh memory over the memtable's life, where full cells would take it all at once.
type memtable struct {
	held.Count
	arena
	table   *table
	fields  int
	pages   []uint32 // the address of each page of cells, or 0
	roomy   uint32   // how many of the pages have cells with room
	base    int64    // the time of the first entry
	count   int
	touched byte // takes the results of loads that are made only to fill the cache
	samples []int64
	busy    map[uint32]*spillIndex // by meter number
	scratch [maxEntryBytes + numberSlack]byte

	oldest, last atomic.Int64 // of the times; may be read without the lock
}

// spillIndex finds the spilled entries of a very busy meter by their time.
type spillIndex struct {
	spills map[int64]uint32
	upTo   uint32
}

func newMemtable(cfg *Config, t *table) *memtable {
	m := &memtable{arena: newArena(cfg.Shared), table: t, fields: cfg.Fields, busy: map[uint32]*spillIndex{}}
	m.roomy = uint32(t.Len()+cellsInPage-1) / cellsInPage
	m.oldest.Store(math.MaxInt64)
	m.last.Store(-1)
	t.Retain()
	m.Free = func() {
		m.giveBack()
		t.Release()
	}
	return m
}

func (m *memtable) overlaps(from, to int64) bool {
	return m.oldest.Load() < to && m.last.Load() >= from
}

// width returns the size of a meter's cell.
func (m *memtable) width(meter uint32) uint32 {
	if meter/cellsInPage < m.roomy {
		return cellBytes
	}
	return parcelHead
}

// cell returns the address of a meter's cell, or 0 if it has none.
func (m *memtable) cell(meter uint32) uint32 {
	if page := meter / cellsInPage; int(page) < len(m.pages) && m.pages[page] != 0 {
		return m.pages[page] + meter%cellsInPage*m.width(meter)
	}
	return 0
}

func (m *memtable) addPage(meter uint32) error {
	page, size := int(meter/cellsInPage), cellsInPage*int(m.width(meter))
	m.pages = append(m.pages, make([]uint32, max(page+1-len(m.pages), 0))...)
	address, err := m.take(size, cellBytes)
	if m.pages[page] = address; err == nil {
		clear(m.at(address)[:size])
	}
	return err
}

// cache brings the cells of some meters into the processor's cache. These loads do not wait for each other.
func (m *memtable) cache(numbers []uint32) (touched byte) {
	for _, meter := range numbers {
		touched += m.at(m.cell(meter))[0]
	}
	return touched
}

func (m *memtable) add(meter uint32, time int64, partition uint32, values []point.Value) error {
	address := m.cell(meter)
	if address == 0 {
		if err := m.addPage(meter); err != nil {
			return err
		}
		address = m.cell(meter)
	}
	if m.count%sampleEvery == 0 {
		m.samples = append(m.samples, time)
		m.base = m.samples[0]
	}
	m.count++
	entry := m.scratch[:putEntry(m.scratch[:], time-m.base, partition, values)]
	cell := m.at(address)[:m.width(meter)]
	used := parcelHead + int(cell[linkBytes])
	if used+len(entry) > len(cell) {
		return m.spill(address, used, entry)
	}
	cell[linkBytes] += byte(copy(cell[used:], entry))
	return nil
}

// spill moves the used bytes of a cell to a new spill, with one more entry.
func (m *memtable) spill(cellAddress uint32, used int, entry []byte) error {
	address, err := m.take(used+len(entry), 1)
	if err != nil {
		return err
	}
	cell, spill := m.at(cellAddress), m.at(address)
	copy(spill, cell[:used])
	spill[linkBytes] += byte(copy(spill[used:], entry))
	binary.LittleEndian.PutUint32(cell, address)
	cell[linkBytes] = 0
	return nil
}

func (m *memtable) link(parcel uint32) uint32 { return binary.LittleEndian.Uint32(m.at(parcel)) }

// copyParcel appends a parcel's entries that are stamped in [from, to) to dst, in the order of their arrival.
func (m *memtable) copyParcel(dst *run.Rows, parcel uint32, from, to int64) {
	bytes := m.at(parcel)
	for at, end := parcelHead, parcelHead+int(bytes[linkBytes]); at < end; {
		distance, partition, values := getHead(bytes, at)
		if time := m.base + distance; time >= from && time < to {
			at = getValues(bytes, values, dst.Add(time, partition))
		} else {
			at = skipValues(bytes, values, m.fields)
		}
	}
}

// find appends to dst, which must be empty, a meter's entries of the given time in the latest parcel that has any.
// Only Apply may call it.
func (m *memtable) find(dst *run.Rows, meter uint32, time int64) {
	parcel := m.cell(meter)
	for range maxSpills {
		if parcel == 0 {
			return
		}
		if m.copyParcel(dst, parcel, time, time+1); dst.Len() > 0 {
			return
		}
		parcel = m.link(parcel)
	}
	if parcel = m.indexSpills(meter)[time]; parcel != 0 {
		m.copyParcel(dst, parcel, time, time+1)
	}
}

// indexSpills returns, for each time, the latest of a meter's spills that has it.
func (m *memtable) indexSpills(meter uint32) map[int64]uint32 {
	index := m.busy[meter]
	if index == nil {
		index = &spillIndex{spills: map[int64]uint32{}}
		m.busy[meter] = index
	}
	var added []uint32
	for spill := m.link(m.cell(meter)); spill != index.upTo; spill = m.link(spill) {
		added = append(added, spill)
	}
	rows := run.NewRows(m.fields)
	for _, spill := range slices.Backward(added) {
		rows.Reset()
		m.copyParcel(&rows, spill, 0, math.MaxInt64)
		for i := range rows.Len() {
			index.spills[rows.Row(i).Time()] = spill
		}
		index.upTo = spill
	}
	return index.spills
}

// cellReader reads the entries of a few meters at a time.
type cellReader struct {
	*memtable
	cells   [readGroup]uint32
	chain   []uint32
	touched byte
}

// load brings the cells of at most a readGroup of meters into the processor's cache, and their latest spills. It
// does so in stages, so that the misses of each overlap.
func (r *cellReader) load(numbers []uint32) {
	var all [readGroup]uint32
	parcels, touched := all[:len(numbers)], r.touched
	for i, meter := range numbers {
		parcels[i] = r.cell(meter)
	}
	copy(r.cells[:], parcels)
	for stage, links := 0, uint32(1); stage <= loadedSpills && links != 0; stage++ {
		links = 0
		for i, parcel := range parcels {
			bytes := r.at(parcel)
			touched += bytes[min(stage, 1)*cellBytes]
			parcels[i] = binary.LittleEndian.Uint32(bytes)
			links |= parcels[i]
		}
	}
	r.touched = touched
}

// collect appends the rows in [from, to) of the i-th loaded meter to dst, in the order of their arrival.
func (r *cellReader) collect(dst *run.Rows, i int, from, to int64) {
	r.chain = r.chain[:0]
	for parcel := r.cells[i]; parcel != 0; parcel = r.link(parcel) {
		r.chain = append(r.chain, parcel)
	}
	for i := len(r.chain) - 1; i >= 0; i-- {
		r.copyParcel(dst, r.chain[i], from, to)
	}
}
