package window

import (
	"bytes"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
)

// Time is sealed before it closes. An entry in the log cuts it at some bound: the points below that which came before the
// entry are on time, and any later ones are late. Replicas flush there, so each run knows which of its points are which.
// Once an early block has the on-time ones, the window reads them from it, and drops the runs that have no others.

// Block is an open block file.
type Block struct {
	*held.File
	*block.Reader[point.Series]
}

func (b *Block) overlaps(from, to int64) bool { return b.Info().From < to && b.Info().To > from }

// Cut makes all further points below t late ones. It follows the log, and a Freeze should follow it directly. If points
// come first, this replica cannot tell them from the on-time ones, which costs it time and changes no answer.
func (w *Window) Cut(t int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if t > w.cut.Load() {
		w.cut.Store(t)
		w.filesChanged = true
	}
}

// AwaitsCut reports whether a Cut at t would let some runs be sealed, and no flush is coming to make it.
func (w *Window) AwaitsCut(t int64) bool {
	cut := w.cut.Load()
	if t <= cut {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.flushDue == 0 && len(w.current.runsOf(max(cut, w.current.sealed), t)) > 0
}

// FlushedCut returns the last cut before which all the points are in runs or blocks.
func (w *Window) FlushedCut() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.current.flushedCut
}

// followCut notes that the live memtable is about to take points under the present cut.
func (w *Window) followCut(live *memtable) {
	cut := w.cut.Load()
	if cut > w.lateBelow && live.overlaps(w.lateBelow, cut) {
		w.Overlap(cut)
	}
	w.lateBelow = cut
}

// Overlap declares that a point below t may be both in an early block and among the late ones.
func (w *Window) Overlap(t int64) {
	w.lock.Lock()
	defer w.lock.Unlock()
	w.amendedBelow.Store(max(w.amendedBelow.Load(), t))
	w.overlapBelow.Store(max(w.overlapBelow.Load(), t))
}

// Shed drops all the points below sealed, and from then on reads the on-time points in [sealed, early) from blocks.
// early must not be above FlushedCut. Only later snapshots show the change.
func (w *Window) Shed(sealed, early int64, blocks []*Block) {
	w.update(func(next *contents) {
		next.sealed, next.early, next.blocks = max(next.sealed, sealed), max(next.early, early), blocks
	})
}

// OnTime returns the points for a new early block of [from, to). That time must lie below FlushedCut, and have no early
// block here. Unless exact is true, the points may include late ones.
func (w *Window) OnTime(from, to int64) (_ Snapshot, exact bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	runs := w.current.runsOf(from, to)
	exact = w.overlapBelow.Load() <= from && !slices.ContainsFunc(runs, func(r *runFile) bool { return from < r.lateBelow && r.lateBelow < to })
	if exact {
		runs = held.Keep(runs, func(r *runFile) bool { return r.lateBelow <= from })
	}
	return Snapshot{w, contents{runs: runs}.hold(), w.amendedBelow.Load()}, exact
}

// Late returns those points of a snapshot from Span that no early block has. apart is false if a point stamped at or
// after from may be in both.
func (s Snapshot) Late(from int64) (_ Snapshot, apart bool) {
	if s.window.overlapBelow.Load() > from {
		return Snapshot{}, false
	}
	late := s.version.contents
	late.blocks = nil
	return Snapshot{s.window, late.hold(), s.amendedBelow}, true
}

// Blocks returns the early blocks that Sum leaves to its caller.
func (s Snapshot) Blocks() []*Block {
	mixed := s.mixedBelow()
	return held.Keep(s.version.blocks, func(b *Block) bool { return b.Info().From >= mixed })
}

// mixedBelow returns a time from which on each point is in one place only, and that no early block reaches across.
func (s Snapshot) mixedBelow() int64 {
	mixed := s.amendedBelow
	for _, b := range s.version.blocks {
		if b.Info().From < mixed {
			mixed = max(mixed, b.Info().To)
		}
	}
	return mixed
}

// part is a range of time in which a run's points count.
type part struct {
	*runFile
	from, to int64
}

// within narrows a selector to the part.
func (p part) within(sel point.Selector) point.Selector {
	sel.From, sel.To = max(sel.From, p.from), min(sel.To, p.to)
	return sel
}

// partsOf returns, by age, the parts of runs that may hold points stamped in [from, to) that no block has.
func (c contents) partsOf(from, to int64) []part {
	parts := make([]part, 0, len(c.runs))
	add := func(p part) {
		if from, to := max(from, p.from), min(to, p.to); from < to && p.Overlaps(from, to) {
			parts = append(parts, p)
		}
	}
	for _, r := range c.runs {
		add(part{r, c.sealed, min(r.lateBelow, c.early)})
		add(part{r, max(c.sealed, c.early), math.MaxInt64})
	}
	return parts
}

// counts reports whether a run may have a point that no block has.
func (c contents) counts(r *runFile) bool {
	return r.Last >= max(c.sealed, c.early) || c.sealed < r.lateBelow && r.Overlaps(c.sealed, r.lateBelow)
}

func (s Snapshot) scanBlocks(sel point.Selector) (cursors []point.Cursor[point.Series]) {
	for _, b := range s.version.blocks {
		if b.overlaps(sel.From, sel.To) {
			cursors = append(cursors, b.Scan(sel))
		}
	}
	return cursors
}

// withBlocks joins the cursor of a snapshot's runs and memtables with its early blocks.
func (s Snapshot) withBlocks(rest point.Cursor[point.Series], sel point.Selector) point.Cursor[point.Series] {
	cursors := s.scanBlocks(sel)
	switch {
	case len(cursors) == 0:
		return rest
	case sel.Newest:
		// Of two rows with one time, this takes that of the cursor which is no file's.
		return block.Newest(sel.Meters, append(cursors, rest)...)
	}
	return &overlay{under: side{cursor: block.Merge(cursors...)}, over: side{cursor: rest}}
}

// overlay merges two cursors. Of a point that both have it yields the upper row, since a point that gains a field is
// written again whole.
type overlay struct {
	under, over side
	piece       point.Series
}

// side is the rows of a cursor's current piece that have not been yielded.
type side struct {
	cursor point.Cursor[point.Series]
	piece  *point.Series
	taken  int
	ended  bool
}

func (s *side) fill() (err error) {
	if !s.ended && (s.piece == nil || s.taken == len(s.piece.Times)) {
		s.piece, err = s.cursor.Next()
		s.taken, s.ended = 0, s.piece == nil && err == nil
	}
	return err
}

func (s *side) time() int64 { return s.piece.Times[s.taken] }

func (o *overlay) Next() (*point.Series, error) {
	for {
		if err := o.under.fill(); err != nil {
			return nil, err
		}
		if err := o.over.fill(); err != nil {
			return nil, err
		}
		switch {
		case o.under.ended && o.over.ended:
			return nil, nil
		case o.over.ended:
			return o.take(&o.under, math.MaxInt64), nil
		case o.under.ended:
			return o.take(&o.over, math.MaxInt64), nil
		}
		switch order := bytes.Compare(o.under.piece.Meter, o.over.piece.Meter); {
		case order < 0:
			return o.take(&o.under, math.MaxInt64), nil
		case order > 0:
			return o.take(&o.over, math.MaxInt64), nil
		case o.under.time() < o.over.time():
			return o.take(&o.under, o.over.time()), nil
		case o.under.time() > o.over.time():
			return o.take(&o.over, o.under.time()), nil
		}
		o.under.taken++
	}
}

// take returns a side's rows below a time.
func (o *overlay) take(s *side, below int64) *point.Series {
	from := s.taken
	count, _ := slices.BinarySearch(s.piece.Times[from:], below)
	s.taken += count
	if count == len(s.piece.Times) {
		return s.piece
	}
	p := &o.piece
	p.Meter, p.Partition, p.Times, p.Values = s.piece.Meter, s.piece.Partition, s.piece.Times[from:s.taken], p.Values[:0]
	for _, values := range s.piece.Values {
		p.Values = append(p.Values, values[from:s.taken])
	}
	return p
}

// Prefetch implements block.Prefetcher.
func (o *overlay) Prefetch() (again bool) {
	again = prefetch(o.under.cursor)
	return prefetch(o.over.cursor) || again
}

func (o *overlay) Close() {
	o.under.cursor.Close()
	o.over.cursor.Close()
}
