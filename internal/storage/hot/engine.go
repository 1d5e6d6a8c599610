// Package hot is the processor and the hot tier of one replica of one group.
//
// New points go into the open window. Once the floor has passed a span of time, that span is sealed into a block, and
// blocks are merged as they age.
//
// Apply, RaiseFloor, DropBelow and Freeze follow the group's log, and must be called from one task. The other
// methods may be called from any.
package hot

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window"
)

const blockCacheBytes = 64 << 20

// ErrClosed is the error of work on a closed Engine.
var ErrClosed = errors.New("the hot tier of this replica is closed")

// Shared is what all the engines of a process share.
type Shared struct {
	cache   *block.Cache
	windows window.Shared
	pausing atomic.Int64 // engines that pause between two steps of upkeep
}

// NewShared returns the Shared for one process.
func NewShared() *Shared { return &Shared{cache: block.NewCache(blockCacheBytes)} }

// Config describes an Engine.
type Config struct {
	Runtime      sched.Runtime
	Scheduler    *sched.Scheduler // nil lets all work run at once
	FS           disk.FS
	Dir          string // must exist
	Fields       int
	LateWindow   time.Duration
	HotRetention time.Duration
	Shared       *Shared
	Group        Group // nil for an engine that has no peers
	// Turn sets the moments at which flushes are due. Engines with neighbouring turns flush well apart.
	Turn uint64
}

// Engine holds one replica's hot points.
type Engine struct {
	cfg     Config
	limits  limits
	closed  atomic.Bool
	calls   atomic.Int32 // under way, for which Close waits
	changed sched.Watch  // of closed and calls
	window  *window.Window
	written atomic.Int64 // bytes of blocks
	owned   held.Names   // the blocks that Commit may remove

	// mu also makes the boundary between the blocks and the window move in one step for readers.
	mu             sync.Mutex
	current        *version
	unsealedPoints int64
	pending        *Checkpoint // frozen and not yet written
	filesChanged   bool        // since the last Freeze

	builds []*build // belongs to Maintain; by level, and nil where none is under way
}

// Open returns the engine that a checkpoint's state describes, or an empty one for a nil state. It reads only
// the indexes of the files.
func Open(cfg Config, state []byte) (*Engine, error) {
	if cfg.Fields < 1 || cfg.Fields > point.MaxFields || cfg.LateWindow < time.Millisecond {
		return nil, fmt.Errorf("a hot tier cannot have %d fields and a late window of %v", cfg.Fields, cfg.LateWindow)
	}
	return open(cfg, defaultLimits(cfg), state)
}

func open(cfg Config, limits limits, state []byte) (*Engine, error) {
	saved, err := decodeManifest(state, cfg.Dir)
	if err != nil {
		return nil, err
	}
	if cfg.Group == nil {
		cfg.Group = alone{}
	}
	e := &Engine{cfg: cfg, limits: limits}
	files := e.newOpener()
	defer files.Release()
	sealed, err := saved.open(&files)
	if err != nil {
		return nil, err
	}
	e.window, err = window.Open(window.Config{
		Runtime: cfg.Runtime, Scheduler: cfg.Scheduler, FS: cfg.FS, Dir: cfg.Dir, Fields: cfg.Fields, LateWindow: cfg.LateWindow,
		Limits: limits.window, Shared: &cfg.Shared.windows, Group: cfg.Group, Turn: cfg.Turn, Stopped: e.stopped,
	}, saved.State, saved.Sealed)
	if err != nil {
		return nil, err
	}
	e.current, e.unsealedPoints = sealed.hold(), saved.UnsealedPoints
	e.owned.Add(saved.Blocks...)
	return e, nil
}

func (e *Engine) stopped() error {
	if e.closed.Load() {
		return ErrClosed
	}
	return nil
}

// enter begins a call that Close must wait for. Unless it returns false, leave must follow.
func (e *Engine) enter() bool {
	e.calls.Add(1)
	if e.closed.Load() {
		e.leave()
		return false
	}
	return true
}

func (e *Engine) leave() {
	if e.calls.Add(-1) == 0 && e.closed.Load() {
		e.changed.Changed()
	}
}

// update replaces the current version by an edited one. It calls edit with mu held.
func (e *Engine) update(edit func(next *contents)) {
	e.mu.Lock()
	old := e.current
	next := old.contents
	edit(&next)
	e.current = next.pruned().hold()
	e.filesChanged = e.filesChanged || len(e.current.blocks) < len(next.blocks)
	e.mu.Unlock()
	old.Release() // closing a removed file can take a while
}

// Apply takes the points in order, and sets each one's outcome as window.Window.Apply does. After an error the engine must be
// closed, and opened from a checkpoint.
func (e *Engine) Apply(pts *batch.Points, outcomes []point.Outcome) error {
	if !e.enter() {
		return ErrClosed
	}
	defer e.leave()
	added, err := e.window.Apply(pts, outcomes)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.unsealedPoints += added
	return err
}

// Era is a span of time of about 18 minutes.
const Era = window.Era

// Novel returns the places of some points of the last Apply. Each other point that was not too old has the meter,
// the partition and the aligned Era of a point that Novel has named since Open.
func (e *Engine) Novel() []int32 { return e.window.Novel() }

// Floor returns the time below which points are refused. It starts at 0.
func (e *Engine) Floor() int64 { return e.window.Floor() }

// RaiseFloor closes the time below t, unless it is closed already.
func (e *Engine) RaiseFloor(t int64) { e.window.RaiseFloor(t) }

// DropBelow gives up the points below t, which must not be above the floor. Later snapshots never show them.
func (e *Engine) DropBelow(t int64) {
	if e.enter() {
		defer e.leave()
		e.update(func(next *contents) { next.dropped = max(next.dropped, t) })
	}
}

// Stats describes an Engine. Points includes dropped points whose file is still there.
type Stats struct {
	Meters, Points, DiskBytes, MemoryBytes, BytesWritten int64
}

// Stats returns the present figures.
func (e *Engine) Stats() Stats {
	if !e.enter() {
		return Stats{}
	}
	defer e.leave()
	open := e.window.Stats()
	e.mu.Lock()
	defer e.mu.Unlock()
	s := Stats{open.Meters, e.unsealedPoints, open.DiskBytes, open.MemoryBytes, open.BytesWritten + e.written.Load()}
	for _, b := range e.current.blocks {
		s.Points += b.Info().Rows
		s.DiskBytes += b.Size
		s.MemoryBytes += b.Index
	}
	return s
}

// Close ends the calls under way, waits for them, and frees what no snapshot holds. After it returns, the
// engine never changes its folder again.
func (e *Engine) Close() {
	if e.closed.Swap(true) {
		return
	}
	e.changed.Changed()
	e.changed.Await(e.cfg.Runtime, sched.Forever, func() bool { return e.calls.Load() == 0 })
	for _, b := range e.builds {
		if b != nil {
			b.close()
		}
	}
	if e.pending != nil {
		e.pending.frozen.Release()
	}
	e.window.Close()
	e.current.Release()
}
