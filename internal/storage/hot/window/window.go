// Package window holds a replica's open window: the points that are not sealed yet.
//
// Apply, RaiseFloor and Freeze follow the group's log, and must be called from one task. The other methods may be called
// from any, but none during or after Close.
package window

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/region"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

// Shared is what all the windows of a process share. The zero Shared is ready for use.
type Shared struct {
	chunks    region.Pool  // for memtables
	unflushed atomic.Int64 // bytes in memtables
	replacing atomic.Bool  // a window holds two tables; only one may at a time
}

// Unflushed returns how many bytes of memory the points that wait for a flush take.
func (s *Shared) Unflushed() int64 { return s.unflushed.Load() }

// Group is what a window asks about its replica group. No answer changes an outcome or what a scan finds.
type Group interface {
	Leading() bool
	// Behind reports whether many committed entries wait to be applied.
	Behind() bool
	// Moved reports whether a meter's new points go to another group, as meters.Need asks. It must not call the window.
	Moved(id []byte, partition uint32) bool
	// Fetch copies the leader's sealed file into Dir, and reports whether it could.
	Fetch(name string) bool
}

// Limits holds the sizes that a window works by. None of them changes an outcome or an answer.
type Limits struct {
	FlushPeriod time.Duration
	// A table with more meters than SmallTable keeps its newcomers in a roster of their own.
	SmallTable int
	// A memtable with more points than SmallFlush keeps its late points in runs of their own.
	SmallFlush int
	// StepRows is about how many meters one step of Maintain works on.
	StepRows int
}

const (
	flushesPerWindow = 20
	// maxFlushPeriod bounds the log that a restart applies again.
	maxFlushPeriod = 45 * time.Second
)

// DefaultLimits returns the Limits that suit a late window.
func DefaultLimits(lateWindow time.Duration) Limits {
	return Limits{FlushPeriod: min(lateWindow/flushesPerWindow, maxFlushPeriod), SmallTable: 1 << 16, SmallFlush: 1 << 16, StepRows: 1 << 15}
}

// Config describes a Window.
type Config struct {
	Runtime    sched.Runtime
	Scheduler  *sched.Scheduler
	FS         disk.FS
	Dir        string // must exist
	Fields     int
	LateWindow time.Duration
	Limits     Limits
	Shared     *Shared
	Group      Group
	// Turn sets the moments at which flushes are due. Windows with neighbouring turns flush well apart.
	Turn uint64
	// Stopped is asked now and then during long work, which ends with its error.
	Stopped func() error
}

// Window holds one replica's unsealed points.
type Window struct {
	cfg     Config
	limits  Limits
	floor   atomic.Int64
	written atomic.Int64
	owned   held.Names

	openedWith  int          // about how many meters the runs had at Open
	coldLookUps atomic.Int64 // that read runs for times below warmFrom, since the last pass of warming

	// window guards the live memtable and its table, and these fields. It is taken before mu.
	window    sync.RWMutex
	parent    *table // the table that the live one still inherits from
	inheritAt time.Duration
	warmFrom  int64 // the table knows of all points from this time on
	applier   applier

	mu           sync.Mutex
	current      *version
	pending      *Flush // frozen and not yet written
	flushes      uint64
	filled       time.Duration // when the live memtable took its first point
	flushDue     time.Duration // when it is old enough; 0 while it is empty
	filesChanged bool          // since the last Freeze
	tableStale   bool          // the next Freeze starts a new table

	upkeep upkeep // belongs to Maintain
}

// Open returns the window that a State describes, less the points below sealed.
func Open(cfg Config, saved State, sealed int64) (*Window, error) {
	e := &Window{cfg: cfg, limits: cfg.Limits}
	files := newOpener(&e.cfg)
	defer files.Release()
	c, err := saved.open(&files)
	if err != nil {
		return nil, err
	}
	c.sealed, c.memtables = sealed, []*memtable{newMemtable(&cfg, newTable(meters.New(cfg.LateWindow)))}
	e.current, e.flushes = c.hold(), saved.Flushes
	e.floor.Store(saved.Floor)
	e.applier.rt, e.applier.rows = cfg.Runtime, run.NewRows(cfg.Fields)
	e.owned.Add(saved.Files()...)
	for _, r := range c.runs {
		e.warmFrom = max(e.warmFrom, r.Last+1)
	}
	// The newest runs tell how many meters report now. A flush writes up to four.
	for _, r := range c.runs[max(len(c.runs)-4, 0):] {
		e.openedWith = max(e.openedWith, r.roster.Len())
	}
	return e, nil
}

// acquire returns the current version, held for the caller.
func (e *Window) acquire() *version {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.current.Retain()
	return e.current
}

// update replaces the current version by an edited one. It calls edit with mu held.
func (e *Window) update(edit func(next *contents)) {
	e.mu.Lock()
	old := e.current
	next := old.contents
	edit(&next)
	e.current = next.pruned().hold()
	e.filesChanged = e.filesChanged || len(e.current.runs) < len(next.runs)
	e.mu.Unlock()
	old.Release() // closing a removed file can take a while
}

func (v *version) live() *memtable { return v.memtables[len(v.memtables)-1] }

// Floor returns the time below which points are refused. It starts at 0.
func (e *Window) Floor() int64 { return e.floor.Load() }

// RaiseFloor closes the time below t, unless it is closed already.
func (e *Window) RaiseFloor(t int64) { e.floor.Store(max(t, e.Floor())) }

// DropBelow gives up the points below t, all of which have been flushed and sealed. Later snapshots never show them.
func (e *Window) DropBelow(t int64) {
	e.update(func(next *contents) { next.sealed = max(next.sealed, t) })
}

// Stats describes a Window.
type Stats struct {
	Meters, DiskBytes, MemoryBytes, BytesWritten int64
}

// Stats returns the present figures.
func (e *Window) Stats() Stats {
	e.window.RLock()
	defer e.window.RUnlock()
	e.mu.Lock()
	defer e.mu.Unlock()
	t := e.current.live().table
	s := Stats{Meters: int64(t.Len()), MemoryBytes: t.Bytes(), BytesWritten: e.written.Load()}
	if e.parent != nil {
		s.MemoryBytes += e.parent.Bytes()
	}
	for _, m := range e.current.memtables {
		s.MemoryBytes += int64(4*len(m.pages) + m.size)
	}
	for _, r := range e.current.runs {
		s.MemoryBytes += r.sieve.Load().Memory()
	}
	for _, f := range e.current.files() {
		s.DiskBytes += f.Size
		s.MemoryBytes += f.Index
	}
	return s
}

// Close frees what no snapshot holds.
func (e *Window) Close() {
	e.upkeep.abandon()
	if e.pending != nil {
		e.pending.frozen.Release()
	}
	if e.parent != nil {
		e.dismiss(e.parent)
	}
	e.current.Release()
}
