package hot

import (
	"math"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
	"github.com/veltra-grid/wattshed/internal/storage/hot/sealed"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window"
)

// Snapshot holds all the points that an engine had at one moment, whatever is sealed or dropped afterwards.
// Its scans may also show some of what was applied later. It stays valid until Release, even if the engine is
// closed, and is safe for concurrent use until then.
type Snapshot struct {
	engine  *Engine
	floor   int64
	open    window.Snapshot
	annexes *annex.Version
	version *sealed.Version // nil if the engine was closed, and after Release
}

// Snapshot returns everything applied so far.
func (e *Engine) Snapshot() *Snapshot {
	if !e.enter() {
		return &Snapshot{}
	}
	defer e.leave()
	// The floor is read first, so that the snapshot has everything that was posted below it.
	s := &Snapshot{engine: e, floor: e.window.Floor()}
	s.version = e.shelf.Hold(func() { s.open, s.annexes = e.window.Snapshot(), e.annexes.Hold() })
	return s
}

// scanOnTime reads all that has been applied so far, less the annexes.
func (e *Engine) scanOnTime(sel point.Selector) point.Cursor[point.Series] {
	s := e.Snapshot()
	defer s.Release()
	return s.ScanOnTime(sel)
}

// Catalog returns the catalog at the snapshot's moment, or nil if the engine was closed.
func (s *Snapshot) Catalog() *catalog.Catalog {
	if s.version == nil {
		return nil
	}
	return s.version.Catalog
}

// Fields returns at least as many fields as any of the snapshot's points has. The node's settings may be too old to have them all.
func (s *Snapshot) Fields() int {
	if s.version == nil {
		return point.MaxFields
	}
	fields := max(s.engine.cfg.Fields, s.open.Fields())
	for _, b := range s.version.Closed {
		fields = max(fields, b.Info().Fields)
	}
	for _, f := range s.annexes.Files {
		fields = max(fields, f.Fields())
	}
	return fields
}

func (e *Engine) fields() int {
	s := e.Snapshot()
	defer s.Release()
	return s.Fields()
}

// withFields returns a selector that has all the fields, unless it has chosen how many.
func (s *Snapshot) withFields(sel point.Selector) point.Selector {
	if sel.Fields == 0 {
		sel.Fields = s.Fields()
	}
	return sel
}

// Release gives up the snapshot. Its cursors stay valid until they are closed.
func (s *Snapshot) Release() {
	if s.version != nil {
		s.open.Release()
		s.annexes.Release()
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
	for _, f := range s.annexes.In(point.Selector{From: v.Catalog.Below, To: math.MaxInt64}) {
		oldest = min(oldest, f.From)
	}
	return max(oldest, v.Catalog.Below), oldest != math.MaxInt64
}

// Scan returns the selected points that are not erased, each once and whole. A meter's series is cut wherever its partition changes.
func (s *Snapshot) Scan(sel point.Selector) point.Cursor[point.Series] {
	return s.withoutErased(sel, s.annexes)
}

// ScanOnTime gives what belongs in blocks: the points that came on time, as they came, even if they have been erased since.
func (s *Snapshot) ScanOnTime(sel point.Selector) point.Cursor[point.Series] {
	return s.scan(sel, new(annex.Version))
}

func (s *Snapshot) scan(sel point.Selector, annexes *annex.Version) point.Cursor[point.Series] {
	if s.version == nil {
		return &heldCursor{}
	}
	v := s.version
	sel.From, sel.Milestones = max(sel.From, v.Catalog.Below), sel.Milestones && !sel.Newest
	sel = s.withFields(sel)
	var cursors []point.Cursor[point.Series]
	for _, b := range v.Closed {
		if info := b.Info(); info.From < sel.To && info.To > sel.From {
			cursors = append(cursors, b.Scan(sel))
		}
	}
	if open := sel; sel.To > max(v.Sealed, sel.From) {
		if open.Milestones = false; sel.Newest {
			cursors = append(cursors, s.open.ScanApart(open)...)
		} else {
			cursors = append(cursors, s.open.Scan(open))
		}
	}
	return s.hold(annexes.Join(sel, cursors, func(cursors ...point.Cursor[point.Series]) point.Cursor[point.Series] {
		if sel.Newest && len(cursors) > 1 {
			return block.Newest(sel.Meters, cursors...)
		}
		return block.Merge(cursors...)
	}))
}

// hold keeps the snapshot's blocks and annexes open for as long as a cursor is.
func (s *Snapshot) hold(cursor point.Cursor[point.Series]) point.Cursor[point.Series] {
	s.version.Retain()
	s.annexes.Retain()
	return &heldCursor{cursor, s.version, s.annexes}
}

// heldCursor holds the versions that its cursor reads. Without them it fails.
type heldCursor struct {
	cursor  point.Cursor[point.Series]
	version *sealed.Version
	annexes *annex.Version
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
		c.annexes.Release()
		c.version = nil
	}
}
