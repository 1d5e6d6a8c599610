package window

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

const (
	// readGroup is how many meters are read at a time, and cachedCells how many cells of each are loaded ahead.
	readGroup   = 128
	cachedCells = 4
)

// cellReader reads the entries of a few meters at a time. It copies them first, which holds up Apply only briefly.
type cellReader struct {
	run.Batch
	memtable  *memtable
	busy      []int // the meters of the Batch that are busy, and have no rows in it
	entries   []uint64
	stretches []stretch
	touched   uint64 // takes the results of loads that are made only to fill the cache
}

// stretch is some consecutive entries of one layout.
type stretch struct {
	layout *layout
	end    int // the row after its last
}

func newCellReader(m *memtable) *cellReader {
	return &cellReader{Batch: run.Batch{Rows: run.NewRows(len(m.layouts[plain].fields))}, memtable: m}
}

// copy takes the entries of at most a readGroup of meters. The memtable must not change meanwhile.
func (r *cellReader) copy(numbers []uint32) {
	r.Reset()
	r.busy, r.entries, r.stretches = r.busy[:0], r.entries[:0], r.stretches[:0]
	var firsts [readGroup]link
	m := r.memtable
	for i, meter := range numbers {
		firsts[i] = m.first(meter)
	}
	r.cache(firsts, len(numbers))
	var chain [maxCells + maxLayouts + 1]link
	for i, at := range firsts[:len(numbers)] {
		cells := 0
		for ; at.address() != 0; cells++ {
			chain[cells], at = at, link(*m.words.At(at.address()))
		}
		if at == busyLink {
			r.busy = append(r.busy, i)
		}
		for cells--; cells >= 0; cells-- {
			r.copyCell(m.layouts[chain[cells].layout()], m.words.From(chain[cells].address()))
		}
		r.Ends = append(r.Ends, int32(len(r.Partitions)))
	}
}

// cache brings the first cells of some chains into the processor's cache. It does so in stages, so that the misses of
// each overlap.
func (r *cellReader) cache(links [readGroup]link, count int) {
	words := &r.memtable.words
	for range cachedCells {
		r.cacheRests(links[:count])
		for i, at := range links[:count] {
			links[i] = link(*words.At(at.address()))
		}
		further := 0
		for _, at := range links[:count] {
			links[further] = at
			further += min(int(at.address()), 1)
		}
		count = further
	}
}

// cacheRests does so for what cells have after their first line, if entries take several words.
func (r *cellReader) cacheRests(links []link) {
	m, touched := r.memtable, r.touched
	if m.layouts[m.current].words == 1 {
		return
	}
	for _, at := range links {
		if at.address() == 0 {
			continue
		}
		cell := m.cell(at)
		for word := len(cell) - 1; word > 0; word -= lineWords {
			touched += cell[word]
		}
	}
	r.touched = touched
}

func (r *cellReader) copyCell(l *layout, cell []uint64) {
	words, partition, rows := l.words, uint32(cell[0]>>32), len(r.Partitions)
	used, start := int(cell[1]&1+cell[1+words]&1+cell[1+2*words]&1), len(r.entries)
	// All the entries are appended, and the unused ones cut off again, which takes no branch on their number.
	if words == 1 {
		r.entries = append(r.entries, cell[1], cell[2], cell[3])[:start+used]
	} else {
		r.entries = append(r.entries, cell[1:1+used*words]...)
	}
	r.Partitions = append(r.Partitions, partition, partition, partition)[:rows+used]
	if last := len(r.stretches) - 1; last >= 0 && r.stretches[last].layout == l {
		r.stretches[last].end = rows + used
	} else {
		r.stretches = append(r.stretches, stretch{l, rows + used})
	}
}

// decode fills the Batch from what was copied.
func (r *cellReader) decode(skip point.FieldSet) {
	r.Resize(len(r.Partitions))
	entries, from := r.entries, 0
	for _, s := range r.stretches {
		s.layout.unpack(&r.Rows, from, s.end, entries, skip)
		entries, from = entries[(s.end-from)*s.layout.words:], s.end
	}
	r.InOrder()
}
