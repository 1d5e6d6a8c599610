package block

import "github.com/veltra-grid/wattshed/internal/data/point"

// Newest stands in for Merge where only each meter's newest row is wanted. The cursors must cover disjoint
// times, oldest first. Each meter's rows come from the last cursor that has any, and the chunks that earlier
// files hold for it are passed without being decoded. If the cursors hold only the listed meters, earlier files
// are not even read until a meter is missing from the later ones. Closing the result closes the cursors.
func Newest[T Piece](listed []string, cursors ...point.Cursor[T]) point.Cursor[T] {
	n := &newest[T]{shape: shapeOf[T](), heads: make([]lazyHead[T], len(cursors)), at: len(cursors) - 1}
	if len(listed) > 0 && len(cursors) > 0 {
		n.listed, n.at = listed, -1
	}
	for i, cursor := range cursors {
		file, _ := cursor.(*scan[T])
		n.heads[i] = lazyHead[T]{cursor: cursor, file: file, used: true}
	}
	return n
}

type newest[T Piece] struct {
	shape  shape[T]
	heads  []lazyHead[T]
	listed []string // those that are left; nil if the meters are found in the cursors
	meter  []byte
	at     int // the head that is being searched for the meter
	found  int // one more than the head that had rows of the meter, or 0
	err    error
}

// lazyHead is a cursor's next piece or, if it scans a file, the chunk that holds it.
type lazyHead[T Piece] struct {
	cursor point.Cursor[T]
	file   *scan[T]
	meter  []byte // nil at the end
	piece  *T
	chunk  *record
	used   bool
}

func (h *lazyHead[T]) advance(shape shape[T]) (err error) {
	if h.meter, h.used = nil, false; h.file != nil {
		if h.chunk, err = h.file.chunks.next(); h.chunk != nil {
			h.meter = h.chunk.key.meter
		}
	} else if h.piece, err = h.cursor.Next(); h.piece != nil {
		h.meter = shape.header(h.piece).meter
	}
	return err
}

// Next implements point.Cursor.
func (n *newest[T]) Next() (*T, error) {
	for n.err == nil && (n.at >= 0 || n.nextMeter()) {
		switch h := &n.heads[n.at]; {
		case n.listed != nil && n.found > n.at+1:
			n.at = -1
		case h.used || h.meter != nil && string(h.meter) < string(n.meter):
			n.err = h.advance(n.shape)
		case h.meter == nil || string(h.meter) != string(n.meter):
			n.at--
		case n.found > n.at+1:
			h.used = true
		default:
			if h.used = true; h.file != nil {
				h.piece, n.err = h.file.decode(h.chunk)
			}
			if h.piece != nil {
				n.found = n.at + 1
				return h.piece, nil
			}
		}
	}
	return nil, n.err
}

// nextMeter starts the search for the least meter that any head has, and reports whether there is one.
func (n *newest[T]) nextMeter() bool {
	var least []byte
	if n.listed != nil {
		if len(n.listed) == 0 {
			return false
		}
		n.meter, n.listed, n.at, n.found = append(n.meter[:0], n.listed[0]...), n.listed[1:], len(n.heads)-1, 0
		return true
	}
	for i := range n.heads {
		if meter := n.heads[i].meter; meter != nil && (least == nil || string(meter) < string(least)) {
			least = meter
		}
	}
	if least != nil {
		n.meter, n.at, n.found = append(n.meter[:0], least...), len(n.heads)-1, 0
	}
	return least != nil
}

// Close implements point.Cursor.
func (n *newest[T]) Close() {
	for i := range n.heads {
		n.heads[i].cursor.Close()
	}
	n.heads, n.listed, n.at = nil, nil, -1
}
