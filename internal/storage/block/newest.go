package block

import (
	"cmp"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Newest stands in for Merge where only each meter's newest row is wanted, and yields just that. The cursors may overlap in
// time. A file's chunks are not decoded if it ends before a row that has been found. If the cursors hold only the listed
// meters, such a file is not even read. Closing the result closes the cursors.
func Newest(listed []string, cursors ...point.Cursor[point.Series]) point.Cursor[point.Series] {
	n := &newest{heads: make([]lazyHead, len(cursors)), listed: listed, byList: len(listed) > 0}
	for i, cursor := range cursors {
		n.heads[i] = lazyHead{cursor: cursor, last: math.MaxInt64}
		if file, ok := cursor.(*scan[point.Series]); ok {
			n.heads[i].file, n.heads[i].last = file, min(file.chunks.file.info.To, file.chunks.sel.To)-1
		}
	}
	slices.SortStableFunc(n.heads, func(a, b lazyHead) int { return cmp.Compare(b.last, a.last) })
	return n
}

type newest struct {
	shape  seriesShape
	heads  []lazyHead // those that may have the latest rows first
	byList bool
	listed []string // those that are left
	meter  []byte
	// row is the meter's newest so far, if found is set, and time is its time.
	row   point.Series
	found bool
	time  int64
	err   error
}

// lazyHead is a cursor's next piece or, if it scans a file, the chunk that holds it.
type lazyHead struct {
	cursor point.Cursor[point.Series]
	file   *scan[point.Series]
	last   int64 // no row is later
	begun  bool
	meter  []byte // nil at the end
	piece  *point.Series
	chunk  *record
}

func (h *lazyHead) advance(shape seriesShape) (err error) {
	h.meter, h.begun = nil, true
	if h.file != nil {
		h.chunk, err = h.file.chunks.next()
		if h.chunk != nil {
			h.meter = h.chunk.key.meter
		}
		return err
	}
	h.piece, err = h.cursor.Next()
	if h.piece != nil {
		h.meter = shape.header(h.piece).meter
	}
	return err
}

// Next implements point.Cursor.
func (n *newest) Next() (*point.Series, error) {
	for n.err == nil && n.nextMeter() {
		n.found = false
		for i := 0; i < len(n.heads) && n.err == nil; i++ {
			h := &n.heads[i]
			if n.byList && !n.mayImprove(h) {
				break
			}
			n.err = n.passMeter(h)
		}
		if n.found && n.err == nil {
			return &n.row, nil
		}
	}
	return nil, n.err
}

func (n *newest) mayImprove(h *lazyHead) bool { return !n.found || h.last > n.time }

// passMeter moves the head beyond the meter, and takes its last row if that is newer.
func (n *newest) passMeter(h *lazyHead) (err error) {
	for err == nil && (!h.begun || h.meter != nil && string(h.meter) < string(n.meter)) {
		err = h.advance(n.shape)
	}
	for err == nil && string(h.meter) == string(n.meter) {
		if n.mayImprove(h) {
			err = n.take(h)
		}
		if err == nil {
			err = h.advance(n.shape)
		}
	}
	return err
}

func (n *newest) take(h *lazyHead) (err error) {
	if h.file != nil {
		h.piece, err = h.file.decode(h.chunk)
	}
	if h.piece == nil {
		return err
	}
	header := n.shape.header(h.piece)
	if last := len(header.times) - 1; !n.found || header.times[last] > n.time {
		n.shape.reset(&n.row, n.meter, header.partition, len(h.piece.Values))
		n.shape.extend(&n.row, h.piece, last, last+1)
		n.found, n.time = true, header.times[last]
	}
	return nil
}

// nextMeter moves on to the next listed meter, or to the least that any head has, and reports whether there is one.
func (n *newest) nextMeter() bool {
	if n.byList {
		if len(n.listed) == 0 {
			return false
		}
		n.meter, n.listed = append(n.meter[:0], n.listed[0]...), n.listed[1:]
		return true
	}
	var least []byte
	for i := 0; i < len(n.heads) && n.err == nil; i++ {
		h := &n.heads[i]
		if !h.begun {
			n.err = h.advance(n.shape)
		}
		if h.meter != nil && (least == nil || string(h.meter) < string(least)) {
			least = h.meter
		}
	}
	n.meter = append(n.meter[:0], least...)
	return least != nil
}

// Close implements point.Cursor.
func (n *newest) Close() {
	for i := range n.heads {
		n.heads[i].cursor.Close()
	}
	n.heads, n.listed = nil, nil
}
