package window

import (
	"math"
	"sync/atomic"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/region"
)

// A cell is a head and cellEntries entries of one meter, partition and layout. An unused entry is zero. The head has the
// partition above a link to the meter's next cell. A page is a byte for each of its meters, which counts that meter's
// further cells, and then the meters' first cells.
const (
	cellEntries = 3
	pageMeters  = 64
	pageHead    = pageMeters / 8
	lineWords   = 8
	// A meter with more than maxCells is busy.
	maxCells = 32

	layoutBits = 3
	maxLayouts = 1 << layoutBits
	plain      = 0 // the number of the plain layout
	// maxMemtableBytes is what a link can reach. At half of it, the window is crowded.
	maxMemtableBytes = 8 << (32 - layoutBits)
	// timesEvery is how many points there are for each sampled time.
	timesEvery = 1 << 10
)

// link is the address of a cell or a page, above the number of its layout. It is 0 for none.
type link uint32

// busyLink is in the first cell of a busy meter, which stays empty.
const busyLink link = 1

func (l link) address() uint32 { return uint32(l) >> layoutBits }

func (l link) layout() int { return int(l) % maxLayouts }

// memtable holds the points applied since a checkpoint. Window.lock guards it until it is frozen, and then it
// never changes.
//
// It is a few frames of fixed width, by meter number, interleaved so that a meter's points share a cache line. Meters
// are numbered in the order in which they report, so Apply walks through it in sequence. A flush leaves in order of id,
// and misses the cache once for a meter. A cell that is full is moved out, and linked from the empty one.
type memtable struct {
	held.Count
	shared  *Shared
	table   *table
	words   region.Array[uint64]
	pages   []link
	layouts [maxLayouts]*layout
	current int                // the layout of new cells
	busy    map[uint32]*series // by meter number
	points  int
	misfits int     // since the current layout was learnt
	laidAt  int     // how many points there were then
	amended bool    // some point has two entries
	times   []int64 // a sample
	heap    int     // the bytes of the busy meters' rows
	size    int     // in bytes, as Shared counts it
	touched uint64  // takes the results of loads that are made only to fill the cache

	oldest, last atomic.Int64 // of the times; may be read without the lock
}

func newMemtable(cfg *Config, t *table) *memtable {
	m := &memtable{shared: cfg.Shared, table: t, busy: map[uint32]*series{}}
	m.words.Pool, m.layouts[plain] = &cfg.Shared.chunks, plainLayout(cfg.Fields)
	_, _ = m.words.Take(lineWords) // so little comes from the heap, and cannot fail; no cell has address 0
	m.oldest.Store(math.MaxInt64)
	m.last.Store(-1)
	t.Retain()
	m.Free = func() {
		m.words.Free()
		m.shared.unflushed.Add(-int64(m.size))
		t.Release()
	}
	return m
}

func (m *memtable) overlaps(from, to int64) bool {
	return m.oldest.Load() < to && m.last.Load() >= from
}

func (m *memtable) cellWords(layout int) int { return 1 + cellEntries*m.layouts[layout].words }

func (m *memtable) cell(l link) []uint64 { return m.words.From(l.address())[:m.cellWords(l.layout())] }

// first returns a meter's first cell, or 0 if it has none.
func (m *memtable) first(meter uint32) link {
	if int(meter/pageMeters) >= len(m.pages) || m.pages[meter/pageMeters] == 0 {
		return 0
	}
	page := m.pages[meter/pageMeters]
	return page + link(pageHead+int(meter%pageMeters)*m.cellWords(page.layout()))<<layoutBits
}

func (m *memtable) take(words, layout int) (link, error) {
	address, err := m.words.Take(words)
	if err == nil && m.words.Bytes() > maxMemtableBytes {
		err = region.ErrFull
	}
	return link(address<<layoutBits) + link(layout), err
}

// openPage gives a meter's page the current layout. The cells that it had become its meters' second.
func (m *memtable) openPage(meter uint32) error {
	number := int(meter / pageMeters)
	m.pages = append(m.pages, make([]link, max(number+1-len(m.pages), 0))...)
	if padding := -m.words.Len() & (lineWords - 1); padding > 0 {
		if _, err := m.words.Take(padding); err != nil {
			return err
		}
	}
	page, err := m.take(pageHead+pageMeters*m.cellWords(m.current), m.current)
	if err != nil {
		return err
	}
	if old := m.pages[number]; old != 0 {
		words := m.words.From(page.address())
		copy(words[:pageHead], m.words.From(old.address()))
		for i := range pageMeters {
			next := m.first(uint32(number*pageMeters + i))
			if cell := m.cell(next); cell[1] == 0 {
				next = link(cell[0])
			}
			words[pageHead+i*m.cellWords(m.current)] = uint64(next)
		}
	}
	m.pages[number] = page
	return nil
}

// packed is at most a meters.Group of points, with their entries in the current layout.
type packed struct {
	numbers    []uint32 // meters.None leaves a point out
	times      []int64
	partitions []uint32
	values     []point.Value
	entries    [meters.Group * (1 + point.MaxFields)]uint64
	misfit     [meters.Group]bool
	cells      [meters.Group]*uint64 // each point's first cell
}

// add stores some points, at least one, whose times lie from oldest to last.
func (m *memtable) add(p *packed, count int, oldest, last int64) error {
	l, before := m.layouts[m.current], m.points
	l.pack(p.entries[:], p.misfit[:], p.times, p.values)
	if err := m.store(p); err != nil {
		return err
	}
	m.points += count
	if oldest < m.oldest.Load() {
		m.oldest.Store(oldest)
	}
	if last > m.last.Load() {
		m.last.Store(last)
	}
	if (before+timesEvery-1)/timesEvery != (m.points+timesEvery-1)/timesEvery {
		m.times = append(m.times, p.times[len(m.times)%len(p.times)])
	}
	if size := int(m.words.Bytes()) + m.heap; size != m.size {
		m.shared.unflushed.Add(int64(size - m.size))
		m.size = size
	}
	return nil
}

// store puts packed points into their cells.
func (m *memtable) store(p *packed) error {
	var start *uint64
	for i := 0; ; i++ {
		for start != m.words.At(0) { // a small array moves as it grows
			start = m.words.At(0)
			if err := m.findCells(p); err != nil {
				return err
			}
		}
		if words := m.layouts[m.current].words; words == 1 {
			i = p.addWords(i)
		} else {
			i = p.addUsual(i, words)
		}
		if i == len(p.numbers) {
			return nil
		}
		if err := m.addOther(p, i); err != nil {
			return err
		}
	}
}

// findCells sets the points' first cells, and opens the pages that lack the current layout. It brings the cells into the
// processor's cache, with loads that do not wait for each other.
func (m *memtable) findCells(p *packed) error {
	cellWords, touched := m.cellWords(m.current), m.touched
	for i := 0; i < len(p.numbers); {
		meter := p.numbers[i]
		if meter == meters.None {
			p.cells[i], i = nil, i+1
			continue
		}
		page := meter / pageMeters
		if int(page) >= len(m.pages) || m.pages[page].layout() != m.current {
			if err := m.openPage(meter); err != nil {
				return err
			}
		}
		cells := unsafe.Pointer(m.words.At(m.pages[page].address() + pageHead))
		for numbers := p.numbers; uint(i) < uint(len(numbers)) && numbers[i]/pageMeters == page; i++ {
			cell := (*uint64)(unsafe.Add(cells, 8*cellWords*int(numbers[i]%pageMeters)))
			p.cells[uint8(i)], touched = cell, touched+*cell
		}
	}
	m.touched = touched
	return nil
}

// addUsual stores the points from a place on as long as they have room in their meters' first cells, and returns the
// place of the first that has not.
func (p *packed) addUsual(from, words int) int {
	for i := from; i < len(p.partitions); i++ {
		first := p.cells[uint8(i)]
		if first != nil && (p.misfit[uint8(i)] || link(*first) == busyLink ||
			!enter(unsafe.Slice(first, 1+cellEntries*words), p.partitions[i], p.entries[i*words:][:words])) {
			return i
		}
	}
	return len(p.partitions)
}

// addWords is addUsual for entries of one word.
func (p *packed) addWords(from int) int {
	partitions := p.partitions
	for i := uint(from); i < uint(len(partitions)); i++ {
		cell := (*[1 + cellEntries]uint64)(unsafe.Pointer(p.cells[uint8(i)]))
		switch {
		case cell == nil:
		case p.misfit[uint8(i)] || link(cell[0]) == busyLink:
			return int(i)
		case cell[1] == 0:
			cell[0], cell[1] = uint64(partitions[i])<<32|uint64(link(cell[0])), p.entries[uint8(i)]
		case cell[3] == 0 && uint32(cell[0]>>32) == partitions[i]:
			cell[2+cell[2]&1] = p.entries[uint8(i)]
		default:
			return int(i)
		}
	}
	return len(partitions)
}

// addOther stores a point that has no room in its meter's first cell.
func (m *memtable) addOther(p *packed, i int) error {
	meter, partition, fields := p.numbers[i], p.partitions[i], len(m.layouts[plain].fields)
	values := p.values[i*fields:][:fields]
	words := m.layouts[m.current].words
	behind, entry := link(*p.cells[i]), p.entries[i*words:][:words]
	if behind == busyLink {
		m.heap += m.busy[meter].put(p.times[i], partition, values)
		return nil
	}
	layout := m.current
	if p.misfit[i] {
		var whole [1 + point.MaxFields]uint64
		layout, entry = plain, whole[:1+fields]
		m.layouts[plain].pack(entry, p.misfit[i:], p.times[i:i+1], values)
		m.misfits++
		if behind != 0 && behind.layout() == plain && enter(m.cell(behind), partition, entry) {
			return nil
		}
	}
	// A new cell goes right behind the first. It takes that one's entries, or else the misfit.
	added, err := m.take(m.cellWords(layout), layout)
	if err != nil {
		return err
	}
	head, cell := m.cell(m.first(meter)), m.cell(added)
	if layout == plain {
		cell[0], head[0] = uint64(behind), head[0]&^math.MaxUint32|uint64(added)
		enter(cell, partition, entry)
	} else {
		copy(cell, head)
		clear(head)
		head[0] = uint64(added)
		enter(head, partition, entry)
	}
	counts, shift := m.words.At(m.pages[meter/pageMeters].address()+meter%pageMeters/8), meter%8*8
	*counts += 1 << shift
	if byte(*counts>>shift) >= maxCells {
		m.makeBusy(meter)
	}
	return nil
}

// enter puts an entry into a cell, unless that is full or of another partition.
func enter(cell []uint64, partition uint32, entry []uint64) bool {
	if cell[1] == 0 {
		cell[0] = uint64(partition)<<32 | uint64(link(cell[0]))
	}
	for at := 1; at < len(cell) && cell[0]>>32 == uint64(partition); at += len(entry) {
		if cell[at] == 0 {
			copy(cell[at:], entry)
			return true
		}
	}
	return false
}

// makeBusy moves a meter's points from its cells to a series.
func (m *memtable) makeBusy(meter uint32) {
	fields := len(m.layouts[plain].fields)
	r, s := newCellReader(m), newSeries(fields)
	r.copy([]uint32{meter})
	r.decode(0)
	r.Settle(0, math.MaxInt64)
	r.Reduce(0)
	s.leaves[0].Pick(&r.Rows, r.Order, 0)
	m.busy[meter], m.heap = s, m.heap+len(r.Order)*rowBytes(fields)
	head := m.cell(m.first(meter))
	clear(head)
	head[0] = uint64(busyLink)
}

// find joins into stored what the memtable has of a meter's point. Only Apply may call it.
func (m *memtable) find(stored *row, meter uint32, time int64) {
	for at := m.first(meter); at != 0; {
		if at == busyLink {
			m.busy[meter].find(stored, time)
			return
		}
		l, cell := m.layouts[at.layout()], m.cell(at)
		for entry := cell[1:]; len(entry) > 0 && entry[0] != 0; entry = entry[l.words:] {
			if l.timeOf(entry[0]) != time {
				continue
			}
			stored.found, stored.partition = true, uint32(cell[0]>>32)
			for field := range l.fields {
				p := &l.fields[field]
				stored.fill(field, p.value(entry[p.word]))
			}
		}
		at = link(cell[0])
	}
}
