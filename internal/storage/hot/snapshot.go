package hot

import (
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/sealed"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window"
)

const (
	// blocksPerTask is how many blocks share a task when a scan begins, so that a week waits for the disk only a few times.
	blocksPerTask = 4
	// Blocks of the last cachedTime are likely to be in memory, where a task would cost more than their read.
	cachedTime = int64(time.Hour)
)

// Snapshot holds all the points that an engine had at one moment, whatever is sealed or dropped afterwards.
// Its scans may also show some of what was applied later. It stays valid until Release, even if the engine is
// closed, and is safe for concurrent use until then.
type Snapshot struct {
	engine  *Engine
	open    window.Snapshot
	version *sealed.Version // nil if the engine was closed, and after Release
}

// Snapshot returns everything applied so far.
func (e *Engine) Snapshot() *Snapshot {
	if !e.enter() {
		return &Snapshot{}
	}
	defer e.leave()
	s := &Snapshot{engine: e}
	s.version = e.shelf.Hold(func() { s.open = e.window.Snapshot() })
	return s
}

// scan reads everything applied so far.
func (e *Engine) scan(sel point.Selector) point.Cursor[point.Series] {
	s := e.Snapshot()
	defer s.Release()
	return s.Scan(sel)
}

// Catalog returns that of the snapshot's moment, or nil if the engine was closed.
func (s *Snapshot) Catalog() *catalog.Catalog {
	if s.version == nil {
		return nil
	}
	return s.version.Catalog
}

// Release gives up the snapshot. Its cursors stay valid until they are closed.
func (s *Snapshot) Release() {
	if s.version != nil {
		s.open.Release()
		s.version.Release()
		s.version = nil
	}
}

// Oldest returns a lower bound of the times held, or false if there are certainly none.
func (s *Snapshot) Oldest() (int64, bool) {
	v := s.version
	if v == nil {
		return 0, true // nothing is known, and a scan fails
	}
	oldest := s.open.Oldest()
	if len(v.Blocks) > 0 {
		oldest = min(oldest, v.Blocks[0].Info().From)
	}
	return max(oldest, v.Catalog.Below), oldest != math.MaxInt64
}

// Scan returns the selected points. A meter's series is cut wherever its partition changes.
func (s *Snapshot) Scan(sel point.Selector) point.Cursor[point.Series] {
	if s.version == nil {
		return &heldCursor{}
	}
	v := s.version
	sel.From, sel.Milestones = max(sel.From, v.Catalog.Below), sel.Milestones && !sel.Newest
	var cursors []point.Cursor[point.Series]
	old := 0
	for _, b := range v.Closed {
		if info := b.Info(); info.From < sel.To && info.To > sel.From {
			cursors = append(cursors, b.Scan(sel))
			if info.From < v.Sealed-cachedTime {
				old++
			}
		}
	}
	if sel.Milestones = false; sel.To > v.Sealed {
		cursors = append(cursors, s.open.Scan(sel))
	}
	v.Retain()
	if len(cursors) == 1 {
		return &heldCursor{cursors[0], v}
	}
	if sel.Newest {
		return &heldCursor{block.Newest(sel.Meters, cursors...), v}
	}
	return &heldCursor{block.MergeAtOnce(s.engine.cfg.Runtime, old/blocksPerTask, cursors...), v}
}

// heldCursor holds the version that its cursor reads. Without one it fails.
type heldCursor struct {
	cursor  point.Cursor[point.Series]
	version *sealed.Version
}

func (c *heldCursor) Next() (*point.Series, error) {
	if c.version == nil {
		return nil, ErrClosed
	}
	return c.cursor.Next()
}

func (c *heldCursor) Close() {
	if c.version != nil {
		c.cursor.Close()
		c.version.Release()
		c.version = nil
	}
}
