// Package hot is the processor and the hot tier of one replica of one group.
//
// New points go into a memtable. A checkpoint writes it to disk as runs, sorted by meter. Once the floor has
// passed a span of time, that span is sealed into a block, and blocks are merged as they age. A table of the
// meters tells that nearly every new point is new, so Apply reads the disk only for likely repeats.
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

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/hot/meters"
	"github.com/veltra-grid/wattshed/internal/storage/hot/region"
	"github.com/veltra-grid/wattshed/internal/storage/hot/run"
)

const blockCacheBytes = 64 << 20

// ErrClosed is the error of work on a closed Engine.
var ErrClosed = errors.New("the hot tier of this replica is closed")

// Shared is what all the engines of a process share.
type Shared struct {
	cache     *block.Cache
	chunks    region.Pool  // for memtables
	unflushed atomic.Int64 // bytes in memtables
	replacing atomic.Bool  // an engine holds two tables; only one may at a time
	pausing   atomic.Int64 // engines that pause between two steps of upkeep
}

// NewShared returns the Shared for one process.
func NewShared() *Shared { return &Shared{cache: block.NewCache(blockCacheBytes)} }

// Config describes an Engine.
type Config struct {
	Runtime      sched.Runtime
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
	floor   atomic.Int64
	written atomic.Int64

	openedWith  int          // about how many meters the runs had at Open
	coldLookUps atomic.Int64 // that read runs for times below warmFrom, since the last pass of warming

	// window guards the live memtable and its table, and these fields. It is taken before mu.
	window    sync.RWMutex
	parent    *table // the table that the live one still inherits from
	inheritAt time.Duration
	warmFrom  int64 // the table knows of all points from this time on
	applier   applier

	mu             sync.Mutex
	current        *version
	unsealedPoints int64
	owned          map[string]bool // the files that Commit may remove
	pending        *Checkpoint     // frozen and not yet written
	flushes        uint64
	filled         time.Duration // when the live memtable took its first point
	flushDue       time.Duration // when it is old enough; 0 while it is empty
	filesChanged   bool          // since the last Freeze
	tableStale     bool          // the next Freeze starts a new table

	upkeep upkeep // belongs to Maintain
}

// Open returns the engine that a checkpoint's state describes, or an empty one for a nil state. It reads only
// the indexes of the files.
func Open(cfg Config, state []byte) (*Engine, error) {
	if cfg.Fields < 1 || cfg.Fields > point.MaxFields || cfg.LateWindow < time.Millisecond {
		return nil, fmt.Errorf("a hot tier cannot have %d fields and a late window of %v", cfg.Fields, cfg.LateWindow)
	}
	saved, err := decodeManifest(state, cfg.Dir)
	if err != nil {
		return nil, err
	}
	if cfg.Group == nil {
		cfg.Group = alone{}
	}
	e := &Engine{cfg: cfg, limits: defaultLimits(cfg)}
	files := opener{cfg: &e.cfg}
	defer files.release()
	held, err := saved.open(&files)
	if err != nil {
		return nil, err
	}
	held.memtables = []*memtable{newMemtable(&cfg, newTable(meters.New(cfg.LateWindow)))}
	e.current, e.unsealedPoints, e.flushes = held.hold(), saved.UnsealedPoints, saved.Flushes
	e.floor.Store(saved.Floor)
	e.applier.rt, e.applier.rows, e.owned = cfg.Runtime, run.NewRows(cfg.Fields), map[string]bool{}
	for name := range held.files() {
		e.owned[name] = true
	}
	for _, r := range held.runs {
		e.warmFrom = max(e.warmFrom, r.Last+1)
	}
	// The newest runs tell how many meters report now. A flush writes up to four.
	for _, r := range held.runs[max(len(held.runs)-4, 0):] {
		e.openedWith = max(e.openedWith, r.roster.Len())
	}
	return e, nil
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

// acquire returns the current version, held for the caller. It must be called between enter and leave.
func (e *Engine) acquire() *version {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.current.retain()
	return e.current
}

// update replaces the current version by an edited one. It calls edit with mu held.
func (e *Engine) update(edit func(next *contents)) {
	e.mu.Lock()
	old := e.current
	next := old.contents
	edit(&next)
	e.current = next.pruned().hold()
	e.filesChanged = e.filesChanged || len(e.current.blocks) < len(next.blocks) || len(e.current.runs) < len(next.runs)
	e.mu.Unlock()
	old.release() // closing a removed file can take a while
}

func (v *version) live() *memtable { return v.memtables[len(v.memtables)-1] }

// Floor returns the time below which points are refused. It starts at 0.
func (e *Engine) Floor() int64 { return e.floor.Load() }

// RaiseFloor closes the time below t, unless it is closed already.
func (e *Engine) RaiseFloor(t int64) { e.floor.Store(max(t, e.Floor())) }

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
	e.window.RLock()
	defer e.window.RUnlock()
	e.mu.Lock()
	defer e.mu.Unlock()
	t := e.current.live().table
	s := Stats{Meters: int64(t.Len()), Points: e.unsealedPoints, MemoryBytes: t.Bytes(), BytesWritten: e.written.Load()}
	if e.parent != nil {
		s.MemoryBytes += e.parent.Bytes()
	}
	for _, m := range e.current.memtables {
		s.MemoryBytes += int64(4*len(m.pages) + m.size)
	}
	for _, r := range e.current.runs {
		s.MemoryBytes += r.sieve.Load().Memory()
	}
	for _, b := range e.current.blocks {
		s.Points += b.Info().Rows
	}
	for _, f := range e.current.files() {
		s.DiskBytes += f.size
		s.MemoryBytes += f.memory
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
	e.upkeep.abandon()
	if e.pending != nil {
		e.pending.frozen.release()
	}
	if e.parent != nil {
		e.dismiss(e.parent)
	}
	e.current.release()
}
