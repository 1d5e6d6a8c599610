package window

import (
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
)

// Snapshot holds the points that a window had at one moment, whatever is dropped afterwards. Its scans may also show
// some of what was applied later. It stays valid until Release, even if the window is closed, and is safe for concurrent use.
type Snapshot struct {
	window       *Window
	version      *version
	amendedBelow int64 // see State
}

// Snapshot returns everything applied so far.
func (w *Window) Snapshot() Snapshot {
	v := w.acquire()
	return Snapshot{w, v, w.amendedBelow.Load()}
}

// Span returns the points stamped in [from, to), which must be closed time, and perhaps others. It fails while some of
// them wait for a flush, since the result would keep them in memory for much longer.
func (w *Window) Span(from, to int64) (_ Snapshot, flushed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if slices.ContainsFunc(w.current.memtables, func(m *memtable) bool { return m.overlaps(from, to) }) {
		return Snapshot{}, false
	}
	blocks := held.Keep(w.current.blocks, func(b *Block) bool { return b.overlaps(from, to) })
	return Snapshot{w, contents{runs: w.current.runsOf(from, to), early: w.current.early, blocks: blocks}.hold(), w.amendedBelow.Load()}, true
}

// Retain makes the snapshot need one more Release.
func (s Snapshot) Retain() { s.version.Retain() }

// Release gives up the snapshot. Its cursors stay valid until they are closed.
func (s Snapshot) Release() { s.version.Release() }

// Oldest returns a lower bound of the times held, or math.MaxInt64 if there are certainly none.
func (s Snapshot) Oldest() int64 { return s.version.oldest() }

// Fields returns a number of fields that is enough for all its points.
func (s Snapshot) Fields() (fields int) {
	for _, r := range s.version.runs {
		fields = max(fields, r.Fields)
	}
	for _, b := range s.version.blocks {
		fields = max(fields, b.Info().Fields)
	}
	for _, m := range s.version.memtables {
		fields = max(fields, bits.Len64(m.fields.Load()))
	}
	return fields
}

// Files returns the runs, rosters and blocks that it reads.
func (s Snapshot) Files() (files []*held.File) {
	for _, r := range s.version.runs {
		if files = append(files, r.File); !slices.Contains(files, r.roster.File) {
			files = append(files, r.roster.File)
		}
	}
	for _, b := range s.version.blocks {
		files = append(files, b.File)
	}
	return files
}

// Scan returns the selected points. A meter's series is cut wherever its partition changes.
func (s Snapshot) Scan(sel point.Selector) point.Cursor[point.Series] {
	sel = s.complete(sel)
	s.version.Retain()
	return &heldCursor[point.Series]{s.withBlocks(newCursor(s, sel), sel), s.version}
}

// ScanApart returns the cursors that Scan would join for a selector with Newest, so that block.Newest can weigh the early blocks against
// the others. They must be closed together.
func (s Snapshot) ScanApart(sel point.Selector) []point.Cursor[point.Series] {
	sel = s.complete(sel)
	s.version.Retain()
	return append(s.scanBlocks(sel), &heldCursor[point.Series]{newCursor(s, sel), s.version})
}

// complete narrows a selector to the time that counts, and gives it a number of fields if it has none.
func (s Snapshot) complete(sel point.Selector) point.Selector {
	if sel.From = max(sel.From, s.version.sealed); sel.Fields == 0 {
		sel.Fields = s.Fields()
	}
	return sel
}

// heldCursor holds the version that its cursor reads.
type heldCursor[T any] struct {
	point.Cursor[T]
	version *version
}

func (c *heldCursor[T]) Close() {
	if c.version != nil {
		c.Cursor.Close()
		c.version.Release()
		c.version = nil
	}
}

// Prefetch implements block.Prefetcher.
func (c *heldCursor[T]) Prefetch() (again bool) { return prefetch(c.Cursor) }

func prefetch(cursor any) (again bool) {
	early, ok := cursor.(block.Prefetcher)
	return ok && early.Prefetch()
}
