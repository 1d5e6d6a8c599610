package cold

import (
	"cmp"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// scan merges the windows that a selector touches.
type scan[T block.Piece] struct {
	tier    *Tier
	sel     point.Selector
	windows [][]segment
	ahead   block.ReadAhead
	merged  point.Cursor[T] // nil until the first call of Next
	err     error
}

func newScan[T block.Piece](t *Tier, c *catalog.Catalog, sel point.Selector) *scan[T] {
	sel.From = max(sel.From, c.RetainedFrom)
	return &scan[T]{tier: t, sel: sel, windows: windowsOf(Touched(c, sel))}
}

// Touched returns the segments that a scan of a selection reads.
func Touched(c *catalog.Catalog, sel point.Selector) (touched []catalog.Segment) {
	for _, s := range c.Segments {
		if sel.Overlaps(s.From, s.To) && sel.Touches(s.Keys()) {
			touched = append(touched, s)
		}
	}
	return touched
}

// ScanBytes returns the least read-ahead with which a selection can be scanned.
func ScanBytes(c *catalog.Catalog, sel point.Selector) int {
	return len(windowsOf(Touched(c, sel))) * objstore.MinReadAhead
}

// Next implements point.Cursor.
func (s *scan[T]) Next() (*T, error) {
	if s.merged == nil {
		s.begin()
	}
	var piece *T
	if s.err == nil {
		piece, s.err = s.merged.Next()
	}
	return piece, objstore.BlameBucket(s.err)
}

// begin merges the windows so that years cost one segment's wait.
func (s *scan[T]) begin() {
	cursors := make([]point.Cursor[T], len(s.windows))
	s.ahead = s.tier.ReadAhead(cmp.Or(s.sel.ReadAhead, objstore.ScanBytes) / max(1, len(cursors)))
	for i, window := range s.windows {
		cursors[i] = &windowCursor[T]{scan: s, later: window}
	}
	s.merged = block.MergeAtOnce(s.tier.Runtime, objstore.SegmentsAtOnce, cursors...)
}

// Close implements point.Cursor.
func (s *scan[T]) Close() {
	if s.merged != nil {
		s.merged.Close()
	}
}

// windowCursor reads the segments of one window in turn, and opens each only when it is reached.
type windowCursor[T block.Piece] struct {
	scan    *scan[T]
	current point.Cursor[T]
	later   []segment
}

func (w *windowCursor[T]) Next() (*T, error) {
	for {
		if w.current != nil {
			if piece, err := w.current.Next(); piece != nil || err != nil {
				return piece, err
			}
		}
		w.Close()
		if len(w.later) == 0 {
			return nil, nil
		}
		r, err := cachedReader[T](w.scan.tier, w.later[0])
		if err != nil {
			return nil, err
		}
		// A scan of a small part of the segment's time passes over many bytes for each row that it yields.
		ahead, sel, s := w.scan.ahead, w.scan.sel, w.later[0]
		if min(s.To, sel.To)-max(s.From, sel.From) < (s.To-s.From)/2 {
			ahead.First = ahead.Most
		}
		w.current, w.later = r.WithReadAhead(ahead).Scan(sel), w.later[1:]
	}
}

func (w *windowCursor[T]) Close() {
	if w.current != nil {
		w.current.Close()
		w.current = nil
	}
}
