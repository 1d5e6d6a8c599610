package hot

import (
	"math"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// blocksPerTask is how many blocks share a task when a scan begins, so that a week waits for the disk only a few times.
const blocksPerTask = 4

// Snapshot holds all the points that an engine had at one moment, whatever is sealed or dropped afterwards.
// Its scans may also show some of what was applied later. It stays valid until Release, even if the engine is
// closed, and is safe for concurrent use until then.
type Snapshot struct {
	engine  *Engine
	version *version // nil if the engine was closed, and after Release
}

// Snapshot returns everything applied so far.
func (e *Engine) Snapshot() *Snapshot {
	if !e.enter() {
		return &Snapshot{}
	}
	defer e.leave()
	return &Snapshot{e, e.acquire()}
}

// Release gives up the snapshot. Its cursors stay valid until they are closed.
func (s *Snapshot) Release() {
	if s.version != nil {
		s.version.release()
		s.version = nil
	}
}

// Oldest returns a lower bound of the times held, or false if there are certainly none.
func (s *Snapshot) Oldest() (int64, bool) {
	v := s.version
	if v == nil {
		return 0, true // nothing is known, and a scan fails
	}
	oldest := v.oldestUnsealed()
	if len(v.blocks) > 0 {
		oldest = v.blocks[0].Info().From
	}
	return max(oldest, v.dropped), oldest != math.MaxInt64
}

// Scan returns the selected points. A meter's series is cut wherever its partition changes.
func (s *Snapshot) Scan(sel point.Selector) point.Cursor[point.Series] {
	if s.version == nil {
		return &heldCursor{}
	}
	return s.engine.scan(s.version, sel)
}

func (e *Engine) scan(v *version, sel point.Selector) point.Cursor[point.Series] {
	sel.From = max(sel.From, v.dropped)
	var cursors []point.Cursor[point.Series]
	for _, b := range v.blocks {
		if info := b.Info(); info.From < sel.To && info.To > sel.From {
			cursors = append(cursors, b.Scan(sel))
		}
	}
	if sel.From = max(sel.From, v.sealed); sel.From < sel.To && len(v.runs)+len(v.memtables) > 0 {
		cursors = append(cursors, newWindowCursor(e, v, sel, e.cfg.Fields))
	}
	v.retain()
	if len(cursors) == 1 {
		return &heldCursor{cursors[0], v}
	}
	if sel.Newest {
		return &heldCursor{block.Newest(sel.Meters, cursors...), v}
	}
	return &heldCursor{block.MergeAtOnce(e.cfg.Runtime, len(cursors)/blocksPerTask, cursors...), v}
}

// heldCursor holds the version that its cursor reads. Without one it fails.
type heldCursor struct {
	cursor  point.Cursor[point.Series]
	version *version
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
		c.version.release()
		c.version = nil
	}
}

// readLocked runs read while Apply cannot change the memtables or their tables.
func readLocked(window *sync.RWMutex, read func()) {
	window.RLock()
	defer window.RUnlock()
	read()
}
