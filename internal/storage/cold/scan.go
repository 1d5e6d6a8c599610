package cold

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
)

// Touched returns the segments that a scan of a selection reads.
func Touched(c *catalog.Catalog, sel point.Selector) (touched []catalog.Segment) {
	for _, s := range c.Segments {
		if sel.Overlaps(s.From, s.To) && sel.Touches(s.Keys()) {
			touched = append(touched, s)
		}
	}
	return touched
}

// ScanBytes returns about the least read-ahead with which a selection can be scanned.
func ScanBytes(c *catalog.Catalog, sel point.Selector) (bytes int) {
	for _, window := range windowsOf(Touched(c, sel)) {
		days := (min(window[0].To, sel.To) - max(window[0].From, sel.From)) / int64(day)
		bytes += int(max(objstore.MinReadAhead, min(days*summary.DayOfTileBytes, catalog.UsageOf(window).SummaryBytes)))
	}
	if len(sel.Meters) > 0 { // It keeps only the listed meters' part of each tile.
		return min(bytes, objstore.ScanBytes)
	}
	return bytes
}

// Summaries returns the selected meters' buckets that start in the selected time, and are neither expired nor erased. Nothing is read
// until the first call of Next. A missing or corrupt object gives ErrDamaged.
func (t *Tier) Summaries(c *catalog.Catalog, sel point.Selector) point.Cursor[point.Summaries] {
	return withoutErased(c, sel, t.storedSummaries)
}

func (t *Tier) storedSummaries(c *catalog.Catalog, sel point.Selector) point.Cursor[point.Summaries] {
	sel.From = max(sel.From, c.RetainedFrom)
	touched := Touched(c, sel)
	var windows [][]summary.Source
	for _, window := range windowsOf(slices.DeleteFunc(slices.Clone(touched), untiled)) {
		windows = append(windows, t.sources(window))
	}
	rows := summary.Scan(windows, sel, t.readAheadOf(sel))
	rows = blaming[point.Summaries]{t.withUntiled(rows, touched, sel)}
	if sel.Parts {
		return rows
	}
	return block.WholeBuckets(rows)
}

// Raw is like Summaries, for the points that a cluster with keep-raw holds at full resolution.
func (t *Tier) Raw(c *catalog.Catalog, sel point.Selector) point.Cursor[point.Series] {
	return withoutErased(c, sel, t.storedRaw)
}

func (t *Tier) storedRaw(c *catalog.Catalog, sel point.Selector) point.Cursor[point.Series] {
	sel.From = max(sel.From, c.RetainedFrom)
	return blaming[point.Series]{scanBlocks[point.Series](t, Touched(c, sel), sel)}
}

// readAheadOf returns how a query reads all of its tiled files.
func (t *Tier) readAheadOf(sel point.Selector) summary.ReadAhead {
	queue, w := t.bulk, waiter{wait: sel.Wait}
	if !sel.Bulk {
		queue = t.newRequestQueue()
	}
	start := func(reads int, bytes int64, read func(int) error) func() error {
		weight := 1
		if sel.Bulk {
			weight = weightOf(bytes/int64(reads), t.Cores)
		}
		awaitTurn := func() {}
		if sel.AwaitFetch != nil {
			awaitTurn = func() { sel.AwaitFetch(bytes / int64(reads)) }
		}
		wait := queue.start(reads, weight, awaitTurn, read)
		return func() (err error) {
			w.run(func() { err = wait() })
			return err
		}
	}
	return summary.ReadAhead{Bytes: int64(cmp.Or(sel.ReadAhead, objstore.ScanBytes)), Gap: objstore.JoinGap, Start: start}
}

// waiter gives a scan's waits to its selector's Wait, but not those within another, which may be on other tasks.
type waiter struct {
	wait    func(func()) // may be nil
	waiting bool
}

func (w *waiter) run(wait func()) {
	if w.wait == nil || w.waiting {
		wait()
		return
	}
	w.waiting = true
	w.wait(wait)
	w.waiting = false
}

func (w *waiter) around(ahead block.ReadAhead) block.ReadAhead {
	run := ahead.Run
	ahead.Run = func(reads int, read func(int) error) (err error) {
		w.run(func() { err = run(reads, read) })
		return err
	}
	return ahead
}

// blaming reports the damage that a cursor meets as the bucket's.
type blaming[T any] struct{ point.Cursor[T] }

// Next implements point.Cursor.
func (b blaming[T]) Next() (*T, error) {
	piece, err := b.Cursor.Next()
	return piece, objstore.BlameBucket(err)
}

// blockScan merges the block files of some windows.
type blockScan[T block.Piece] struct {
	point.Cursor[T]
	waiter
	begun bool
}

func scanBlocks[T block.Piece](t *Tier, segments []segment, sel point.Selector) point.Cursor[T] {
	s, windows := &blockScan[T]{waiter: waiter{wait: sel.Wait}}, windowsOf(segments)
	ahead := s.around(t.ReadAhead(cmp.Or(sel.ReadAhead, objstore.ScanBytes) / max(1, len(windows))))
	cursors := make([]point.Cursor[T], len(windows))
	for i, window := range windows {
		cursors[i] = &windowCursor[T]{later: window, open: func(next segment) (rows point.Cursor[T], err error) {
			var r *block.Reader[T]
			if s.run(func() { r, err = cachedReader[T](t, next) }); err != nil {
				return nil, err
			}
			// A scan of a small part of the segment's time passes over many bytes for each row that it yields.
			ahead := ahead
			if min(next.To, sel.To)-max(next.From, sel.From) < (next.To-next.From)/2 {
				ahead.First = ahead.Most
			}
			return r.WithReadAhead(ahead).Scan(sel), nil
		}}
	}
	// The windows begin side by side, so that years cost one segment's wait.
	s.Cursor = block.MergeAtOnce(t.Runtime, objstore.SegmentsAtOnce, cursors...)
	return s
}

// Next implements point.Cursor.
func (s *blockScan[T]) Next() (piece *T, err error) {
	if s.begun {
		return s.Cursor.Next()
	}
	s.begun = true
	s.run(func() { piece, err = s.Cursor.Next() })
	return piece, err
}

// windowCursor reads the segments of one window in turn, and opens each only when it is reached.
type windowCursor[T block.Piece] struct {
	open    func(segment) (point.Cursor[T], error)
	current point.Cursor[T]
	later   []segment
	err     error
}

func (w *windowCursor[T]) Next() (piece *T, _ error) {
	for w.err == nil {
		if w.current != nil {
			if piece, w.err = w.current.Next(); piece != nil || w.err != nil {
				break
			}
		}
		if w.Close(); len(w.later) == 0 {
			break
		}
		w.current, w.err = w.open(w.later[0])
		w.later = w.later[1:]
	}
	return piece, w.err
}

func (w *windowCursor[T]) Close() {
	if w.current != nil {
		w.current.Close()
		w.current = nil
	}
}
