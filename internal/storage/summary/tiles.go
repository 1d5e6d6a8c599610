package summary

import (
	"math"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// A tile has a few neighbouring meters, with a page for each slab of time. So one request reads a meter's whole window, and a day of
// all the meters costs only that day's bytes.

// A tile keeps its hours only if its buckets take hourlyShare times as much room. Flows shrink less than figures do, so
// flowingShare is enough if its hours have those.
const hourlyShare, flowingShare = 4, 2

// A tile also ends where the ids leap: the next differs leapBytes earlier than the last few did. Other groups have the meters in
// between, and a list that names some of those then needs no request to learn that they are not here.
const leapBytes = 3

// tileWriter lays out a file's tiles and their index.
type tileWriter struct {
	file *Writer

	first, last []byte
	before      []byte // the first meter of the tile before
	slabs       []chunkPage
	// settled is as in pages, for the meters that have ended. The last chunk lies in the slab reached.
	settled, reached    int64
	bytes, rows, meters int

	hours      chunkPage
	hourlyRows int
	pending    table // the last meter's hours that are not yet a chunk
	// hourless is set once the tile's hours have turned out to be too many.
	hourless bool
	share    int // hourlyShare or flowingShare
	chunk    []byte

	leaf      entryList
	full      []entryList // leaves that wait for their batch
	fullBytes int
	leaves    entryList
}

// add takes a chunk that lies in one slab. It uses the chunk's table up.
func (w *tileWriter) add(meter, chunk []byte, t *table) {
	if w.bytes >= w.file.Sizes.MaxTileBytes {
		w.endMeter()
		w.cut()
	} else if point.SharedPrefix(w.last, meter)+leapBytes <= point.SharedPrefix(w.before, w.last) {
		w.cut()
	}
	if w.bytes == 0 {
		w.before, w.share = append(w.before[:0], w.first...), hourlyShare
		w.first, w.settled, w.hourless = append(w.first[:0], meter...), math.MaxInt64, w.file.footer.Hourly == 0
	}
	w.last, w.reached = append(w.last[:0], meter...), w.file.footer.slabOf(t.times[0])
	if w.reached >= int64(len(w.slabs)) {
		w.slabs = padded(w.slabs, int(w.reached)+1)
	}
	w.slabs[w.reached].add(meter, chunk)
	w.bytes, w.rows = w.bytes+len(chunk), w.rows+len(t.times)
	if w.hourless {
		return
	}
	codec := &w.file.codec
	t.stamps = t.stamps[:0]
	unjoined := t.dropUnjoinable(w.file.Kinds, w.file.Changed)
	if w.file.footer.Unjoined |= unjoined; unjoined != t.has {
		w.share = flowingShare
	}
	codec.ends = t.cutAtGaps(runs(codec.ends[:0], t.times, hourRows), w.file.Kinds)
	t.reduce(codec.ends, w.file.Kinds)
	if len(w.pending.times)+len(t.times) > column.MaxRows {
		w.cutHours()
	}
	w.pending.extend(t, 0, len(t.times))
}

func (w *tileWriter) cutHours() {
	// Bytes decide when the tile ends. Counting rows spares the coding where nearly all buckets would be there twice.
	w.hourlyRows += len(w.pending.times)
	if w.hourless = w.hourless || w.hourlyRows > w.rows/hourlyShare+2*column.MaxRows; !w.hourless && len(w.pending.times) > 0 {
		w.chunk = w.file.codec.encode(w.chunk[:0], &w.pending)
		w.hours.add(w.last, w.chunk)
	}
	w.pending.reset()
}

func (w *tileWriter) endMeter() {
	if w.bytes == 0 {
		return
	}
	w.cutHours()
	w.settled, w.meters = min(w.settled, w.reached), w.meters+1
	sizes, slabs := &w.file.Sizes, int(w.file.footer.slabOf(w.file.window.To-1))+1
	if w.bytes >= sizes.PageBytes*slabs || w.bytes >= sizes.PageBytes && w.meters >= sizes.TileMeters {
		w.cut()
	}
}

// cut writes the open tile, whose last meter has ended.
func (w *tileWriter) cut() {
	if w.bytes == 0 {
		return
	}
	p := pages{settled: w.settled}
	for slab := range w.slabs {
		if page := &w.slabs[slab]; len(page.bytes) > 0 {
			p.slabs, page.bytes = append(p.slabs, slabPage{int64(slab), w.file.writePage(page.bytes)}), page.bytes[:0]
		}
	}
	if w.hourless || len(w.hours.bytes)*w.share > w.bytes {
		w.hours.bytes = w.hours.bytes[:0]
	}
	p.tail, w.hours.bytes = w.file.writePage(w.hours.bytes), w.hours.bytes[:0]
	w.bytes, w.rows, w.meters, w.hourlyRows = 0, 0, 0, 0
	if w.leaf.add(w.first, w.last, &p); len(w.leaf.bytes) >= w.file.Sizes.LeafBytes {
		w.cutLeaf()
	}
	if w.fullBytes >= w.file.Sizes.IndexBytes {
		w.writeLeaves()
	}
}

func (w *tileWriter) cutLeaf() {
	if w.leaf.count > 0 {
		w.full, w.fullBytes, w.leaf = append(w.full, w.leaf), w.fullBytes+len(w.leaf.bytes), entryList{}
	}
}

// writeLeaves puts the waiting leaves side by side, so that a few requests read those of many scattered meters.
func (w *tileWriter) writeLeaves() {
	for _, leaf := range w.full {
		w.leaves.add(leaf.first, leaf.last, &pages{tail: w.file.writePage(leaf.bytes)})
	}
	w.full, w.fullBytes = nil, 0
}

// close writes the last leaves, and returns the entries of all. The last tile must have been cut.
func (w *tileWriter) close() []byte {
	w.cutLeaf()
	w.writeLeaves()
	return w.leaves.bytes
}
