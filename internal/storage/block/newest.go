package block

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Newest stands in for Merge where only each meter's newest row is wanted, and yields just that. The cursors have one selector, and
// may overlap in time. Of rows with one time it takes that of the first cursor which is no file's. Closing the result closes the
// cursors.
//
// A file's chunks are not decoded if it ends before a row that has been found. If the cursors hold only the listed meters, such a
// file is not even read. Otherwise only its roster is, beside that of a later file.
func Newest(listed []string, cursors ...point.Cursor[point.Series]) point.Cursor[point.Series] {
	n := &newest{heads: make([]lazyHead, len(cursors)), listed: listed, byList: len(listed) > 0}
	for i, cursor := range cursors {
		n.heads[i] = lazyHead{cursor: cursor, last: math.MaxInt64}
		if file, ok := cursor.(*scan[point.Series]); ok {
			n.heads[i].file, n.heads[i].last = file, min(file.chunks.file.info.To, file.chunks.sel.To)-1
		}
	}
	slices.SortStableFunc(n.heads, func(a, b lazyHead) int { return cmp.Compare(b.last, a.last) })
	n.row.Times = make([]int64, 1)
	return n
}

type newest struct {
	heads  []lazyHead // those that may have the latest rows first
	byList bool
	listed []string // those that are left
	// queue is a heap of the heads that have a meter left, if there is no list. It is nil until the first call of Next.
	queue []*lazyHead
	// row names the meter in hand. It is that meter's newest so far if found is set.
	row    point.Series
	values []point.Value // of the row
	found  bool
	err    error
}

// lazyHead is the next meter of a cursor. It has that meter's piece or, if it scans a file, only the chunk that holds it or only the id.
type lazyHead struct {
	cursor point.Cursor[point.Series]
	file   *scan[point.Series]
	last   int64 // no row is later
	rank   int   // among the heads
	begun  bool
	meter  []byte // nil at the end
	piece  *point.Series
	chunk  *record
	// departed, if set, gives the only meters whose newest row the file may have.
	departed *departures
}

func (h *lazyHead) advance() (err error) {
	h.meter, h.begun = nil, true
	switch {
	case h.departed != nil:
		keys := h.file.chunks.sel.Keys
		for first := true; first || err == nil && h.meter != nil && string(h.meter) < keys.Start; first = false {
			h.meter, err = h.departed.next()
		}
		if !keys.Contains(h.meter) {
			h.meter = nil
		}
	case h.file != nil:
		if h.chunk, err = h.file.chunks.next(); h.chunk != nil {
			h.meter = h.chunk.key.meter
		}
	default:
		if h.piece, err = h.cursor.Next(); h.piece != nil {
			h.meter = h.piece.Meter
		}
	}
	return err
}

func (h *lazyHead) before(other *lazyHead) bool {
	order := bytes.Compare(h.meter, other.meter)
	return order < 0 || order == 0 && h.rank < other.rank
}

// Next implements point.Cursor.
func (n *newest) Next() (*point.Series, error) {
	if !n.byList && n.queue == nil && n.err == nil {
		n.err = n.begin()
	}
	for n.found = false; n.err == nil && !n.found; {
		switch {
		case len(n.listed) > 0:
			n.err = n.searchListed()
		case len(n.queue) > 0:
			n.err = n.searchLeast()
		default:
			return nil, nil
		}
	}
	if n.err != nil {
		return nil, n.err
	}
	return &n.row, nil
}

func (n *newest) mayImprove(h *lazyHead) bool { return !n.found || h.last > n.row.Times[0] }

// searchListed looks for the newest row of the next listed meter.
func (n *newest) searchListed() (err error) {
	meter := n.listed[0]
	n.row.Meter, n.listed = append(n.row.Meter[:0], meter...), n.listed[1:]
	for i := 0; err == nil && i < len(n.heads) && n.mayImprove(&n.heads[i]); i++ {
		h := &n.heads[i]
		for err == nil && (!h.begun || h.meter != nil && string(h.meter) < meter) {
			err = h.advance()
		}
		for err == nil && h.meter != nil && string(h.meter) == meter {
			err = n.pass(h)
		}
	}
	return err
}

func (n *newest) begin() error {
	n.queue = make([]*lazyHead, 0, len(n.heads))
	for i := range n.heads {
		h := &n.heads[i]
		if later := n.successor(i); later != nil {
			h.departed = &departures{}
			h.departed.older.start(h.file.chunks.file, &h.file.chunks.sel)
			h.departed.newer.start(later, &h.file.chunks.sel)
		}
		if err := h.advance(); err != nil {
			return err
		}
		if h.rank = i; h.meter != nil {
			n.queue = append(n.queue, h)
		}
	}
	for i := len(n.queue)/2 - 1; i >= 0; i-- {
		sink(n.queue, i, (*lazyHead).before)
	}
	return nil
}

// successor returns a file whose every meter has a selected row that is later than all of a head's, or nil. Both have rosters. It
// is the nearest in time that has about as many meters, since that is likely to have the same ones.
func (n *newest) successor(head int) (best *file) {
	if n.heads[head].file == nil || n.heads[head].file.chunks.done {
		return nil
	}
	own := n.heads[head].file.chunks.file
	for i := head - 1; i >= 0 && own.roster.size > 0 && (best == nil || best.meters < own.meters*3/4); i-- {
		if other := n.heads[i].file; other != nil && !other.chunks.done {
			f := other.chunks.file
			if f.roster.size > 0 && f.info.From >= own.info.To && f.info.To <= other.chunks.sel.To && (best == nil || f.meters > best.meters) {
				best = f
			}
		}
	}
	return best
}

// searchLeast looks for the newest row of the least meter that any head has.
func (n *newest) searchLeast() error {
	n.row.Meter = append(n.row.Meter[:0], n.queue[0].meter...)
	for same := true; same; same = len(n.queue) > 0 && bytes.Equal(n.queue[0].meter, n.row.Meter) {
		if err := n.pass(n.queue[0]); err != nil {
			return err
		}
		if last := len(n.queue) - 1; n.queue[0].meter == nil {
			n.queue[0], n.queue = n.queue[last], n.queue[:last]
		}
		sink(n.queue, 0, (*lazyHead).before)
	}
	return nil
}

// pass takes the head's row if that is newer, and advances the head.
func (n *newest) pass(h *lazyHead) (err error) {
	switch {
	case !n.mayImprove(h):
	case h.departed != nil:
		if wants := h.file.chunks.sel.Wants; wants == nil || wants(h.meter) {
			err = n.lookUp(h)
		}
	case h.file != nil:
		err = n.takeChunk(h)
	default:
		n.take(h.piece)
	}
	if err != nil {
		return err
	}
	return h.advance()
}

// lookUp finds the chunks of a meter that a head knows only from its roster. The head keeps the chunk after those.
func (n *newest) lookUp(h *lazyHead) (err error) {
	if h.chunk == nil || string(h.chunk.key.meter) < string(h.meter) {
		h.file.chunks.skipTo(h.meter)
		h.chunk, err = h.file.chunks.next()
	}
	for h.chunk != nil && bytes.Equal(h.chunk.key.meter, h.meter) {
		if err := n.takeChunk(h); err != nil {
			return err
		}
		h.chunk, err = h.file.chunks.next()
	}
	return err
}

func (n *newest) takeChunk(h *lazyHead) error {
	piece, err := h.file.decode(h.chunk)
	if piece != nil {
		n.take(piece)
	}
	return err
}

func (n *newest) take(piece *point.Series) {
	last := len(piece.Times) - 1
	if n.found && piece.Times[last] <= n.row.Times[0] {
		return
	}
	if len(n.values) != len(piece.Values) {
		n.values = make([]point.Value, len(piece.Values))
		n.row.Values = slices.Collect(slices.Chunk(n.values, 1))
	}
	for f, values := range piece.Values {
		n.values[f] = values[last]
	}
	n.found, n.row.Partition, n.row.Times[0] = true, piece.Partition, piece.Times[last]
}

// Close implements point.Cursor.
func (n *newest) Close() {
	for i := range n.heads {
		if n.heads[i].cursor.Close(); n.heads[i].departed != nil {
			n.heads[i].departed.close()
		}
	}
	n.heads, n.listed, n.queue = nil, nil, nil
}

// sink moves a member of a heap down to its place.
func sink[Head any](heap []*Head, i int, before func(a, b *Head) bool) {
	for 2*i+1 < len(heap) {
		child := 2*i + 1
		if child+1 < len(heap) && before(heap[child+1], heap[child]) {
			child++
		}
		if !before(heap[child], heap[i]) {
			return
		}
		heap[i], heap[child], i = heap[child], heap[i], child
	}
}
