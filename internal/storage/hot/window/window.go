// Package window holds a replica's open window: the points that are not sealed yet.
//
// A table numbers the meters, and can tell without a read that nearly every new point is new. Points go into a
// memtable, by meter number, as rows of 8-byte words. A flush writes those to disk as runs, in order of id, and saves
// the table beside them.
//
// Apply, RaiseFloor, Cut and Freeze follow the group's log, and must be called from one task. The other methods may be
// called from any task, but not during or after Close.
package window

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

// Shared is what all the windows of a process share. The zero Shared is ready for use.
type Shared struct {
	recalled  *admit.Budget // see RecallIn
	reclaims  atomic.Int64  // how often that has been asked to give its memory back
	tables    atomic.Int64  // bytes in live tables
	peak      atomic.Int64  // see LimitTables
	memory    atomic.Int64  // see LimitMemory
	lavish    atomic.Int64  // see LimitGaps
	unflushed atomic.Int64  // bytes in memtables
	thinning  atomic.Bool   // a window holds two tables; only one may at a time
}

// RecallIn lets the windows keep parts of their files in a Budget while points are looked up there. It must come before any is opened.
func (s *Shared) RecallIn(memory *admit.Budget) {
	s.recalled = memory
	memory.Reclaim(func(int64) { s.reclaims.Add(1) }) // Each window drops all of its own at its next Apply or Freeze.
}

// caches is a run.Memory that never waits.
type caches struct{ *admit.Budget }

func (c caches) Take(bytes int64) bool {
	return c.Budget != nil && c.Free() >= bytes && c.Budget.Take(admit.Nobody, bytes, 0)
}

func (c caches) Give(bytes int64) {
	if c.Budget != nil {
		c.Budget.Give(admit.Nobody, bytes)
	}
}

// Unflushed returns how many bytes of memory the points that wait for a flush take.
func (s *Shared) Unflushed() int64 { return s.unflushed.Load() }

// Tables returns how many bytes of memory the tables of meters take.
func (s *Shared) Tables() int64 { return s.tables.Load() }

// LimitTables sets how much the tables may take while one is thinned. With 0 there is no limit.
func (s *Shared) LimitTables(bytes int64) { s.peak.Store(bytes) }

// LimitMemory sets how much the tables and the memtables may take together. With 0 there is no limit.
func (s *Shared) LimitMemory(bytes int64) { s.memory.Store(bytes) }

// LimitGaps sets the size of the tables from which on they record the gaps of only a few meters. With 0 there is no limit.
func (s *Shared) LimitGaps(bytes int64) { s.lavish.Store(bytes) }

// scant reports whether the tables would be beyond that with so many more bytes.
func (s *Shared) scant(more int64) bool {
	limit := s.lavish.Load()
	return limit > 0 && s.tables.Load()+more > limit
}

// memtableRoom returns what the tables leave of that limit, and an eighth of it at least.
func (s *Shared) memtableRoom() (bytes int64, limited bool) {
	memory := s.memory.Load()
	return max(memory-s.tables.Load(), memory/8), memory > 0
}

// short reports whether the memtables take over a part of their room.
func (s *Shared) short(part float64) bool {
	room, limited := s.memtableRoom()
	return limited && float64(s.unflushed.Load()) > part*float64(room)
}

// fits reports whether a further table of the given size fits within the limit. A sixteenth of the limit always fits,
// so that tables which have outgrown it can be thinned.
func (s *Shared) fits(bytes int64) bool {
	peak := s.peak.Load()
	return peak == 0 || bytes <= max(peak-s.tables.Load(), peak/16)
}

// Group is what a window needs from its replica group.
type Group interface {
	// Fetch copies the leader's sealed file into Dir, and reports whether it could.
	Fetch(name string) bool
}

// Limits holds the sizes that a window works by. None of them changes an outcome or an answer.
type Limits struct {
	// A flush has a turn in every FlushPeriod. A large table with few points for each meter passes turns, for up to LongestPeriod.
	FlushPeriod, LongestPeriod time.Duration
	// A table with more meters than SmallTable keeps its newcomers in files of their own.
	SmallTable int
	// A memtable with more points than SmallFlush keeps its late points in runs of their own.
	SmallFlush int
	// StepRows is about how many meters Maintain works on while it holds up Apply.
	StepRows int
}

const (
	flushesPerWindow, fewestFlushesPerWindow = 20, 3
	// maxFlushPeriod bounds the log that a restart applies again.
	maxFlushPeriod = 45 * time.Second
)

// DefaultLimits returns the Limits that suit a late window.
func DefaultLimits(lateWindow time.Duration) Limits {
	return Limits{
		FlushPeriod: min(lateWindow/flushesPerWindow, maxFlushPeriod), LongestPeriod: min(lateWindow/fewestFlushesPerWindow, maxFlushPeriod),
		SmallTable: 1 << 16, SmallFlush: 1 << 16, StepRows: 1 << 12,
	}
}

// Config describes a Window.
type Config struct {
	Runtime    sched.Runtime
	Scheduler  *admit.Scheduler
	FS         disk.FS
	Dir        string // must exist
	LateWindow time.Duration
	Limits     Limits
	Shared     *Shared
	Group      Group
	// Turn sets the moments at which flushes are due. Windows with neighbouring turns flush well apart.
	Turn uint64
	// Stopped is asked now and then during long work, which ends with its error.
	Stopped func() error
	// Yield, if set, is called now and then in a long Apply, with no lock held.
	Yield func()
}

// Window holds one replica's unsealed points.
type Window struct {
	cfg          Config
	floor        atomic.Int64
	written      atomic.Int64
	amendedBelow atomic.Int64 // see State; changed only under lock
	overlapBelow atomic.Int64 // likewise
	cut          atomic.Int64 // the highest so far; changed only under mu
	loaded       atomic.Bool  // the table knows the meters of the runs
	owned        held.Names

	// These belong to the task that follows the log.
	applier    applier
	blindBelow int64 // see Meters
	lateBelow  int64 // the cut at the last Apply

	// lock guards the live memtable and its table. It is taken before mu.
	lock       sync.RWMutex
	upkeep     upkeep
	tableBytes atomic.Int64

	mu           sync.Mutex
	current      *version
	pending      *Flush // frozen and not yet written
	flushes      uint64
	filled       time.Duration // when the live memtable took its first point
	flushDue     time.Duration // when it is old enough; 0 while it is empty
	putOff       time.Duration // the length of the turns that it has passed
	filesChanged bool          // since the last Freeze
}

// Open returns the window that a State describes, less the points below sealed. It reads only the indexes of the files.
// If the window had early blocks, Shed must give it them before any other call.
func Open(cfg Config, state State, sealed int64) (*Window, error) {
	files := newOpener(&cfg, contents{})
	defer files.Release()
	runs, err := files.runs(state.Runs, state.LateBelow)
	if err != nil {
		return nil, err
	}
	saved, err := files.table(state.Meters)
	if err != nil {
		return nil, err
	}
	w := &Window{cfg: cfg, flushes: state.Flushes}
	live := newMemtable(&w.cfg, newTable(&w.cfg, meters.New(cfg.LateWindow)))
	w.current = contents{runs: runs, memtables: []*memtable{live}, saved: saved, sealed: sealed, flushedCut: state.Cut}.hold()
	w.floor.Store(state.Floor)
	w.cut.Store(state.Cut)
	w.overlapBelow.Store(state.OverlapBelow)
	w.amendedBelow.Store(state.AmendedBelow)
	if state.History == "" {
		w.amendedBelow.Store(max(state.AmendedBelow, below(runs))) // such a state does not say
	}
	w.owned.Add(state.Files()...)
	w.applier.Window = w
	w.applier.searcher.recall = run.Recall{Memory: caches{cfg.Shared.recalled}}
	return w, nil
}

// readLocked runs read while Apply cannot change the memtables or their tables.
func (w *Window) readLocked(read func()) {
	w.lock.RLock()
	defer w.lock.RUnlock()
	read()
}

// acquire returns the current version, held for the caller.
func (w *Window) acquire() *version {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.current.Retain()
	return w.current
}

// update replaces the current version by an edited one. It calls edit with mu held.
func (w *Window) update(edit func(next *contents)) {
	w.mu.Lock()
	old := w.current
	next := old.contents
	edit(&next)
	w.current = next.pruned().hold()
	w.filesChanged = w.filesChanged || len(w.current.runs) < len(next.runs)
	w.mu.Unlock()
	old.Release() // closing a removed file can take a while
}

// Floor returns the time below which points are refused. It starts at 0.
func (w *Window) Floor() int64 { return w.floor.Load() }

// RaiseFloor closes the time below t, unless it is closed already.
func (w *Window) RaiseFloor(t int64) { w.floor.Store(max(t, w.Floor())) }

// TableBytes returns the window's part of Shared.Tables. It takes no lock.
func (w *Window) TableBytes() int64 { return w.tableBytes.Load() }

// count takes note of the size of the live table.
func (w *Window) count(t *table) {
	t.count(w.cfg.Shared, t.bytes())
	w.tableBytes.Store(t.counted)
}

// Stats describes a Window.
type Stats struct {
	Meters, DiskBytes, MemoryBytes, BytesWritten int64
}

// Stats returns the present figures.
func (w *Window) Stats() Stats {
	w.lock.RLock()
	defer w.lock.RUnlock()
	w.mu.Lock()
	defer w.mu.Unlock()
	t := w.current.live().table
	s := Stats{Meters: int64(t.Len()), MemoryBytes: t.bytes(), BytesWritten: w.written.Load()}
	for _, m := range w.current.memtables {
		s.MemoryBytes += int64(int(unsafe.Sizeof(page{}))*len(m.pages) + m.size)
	}
	for _, f := range w.current.files() {
		s.DiskBytes += f.Size
		s.MemoryBytes += f.Index
	}
	return s
}

// Close frees what no snapshot holds.
func (w *Window) Close() {
	if w.upkeep.thinning != nil {
		w.upkeep.thinning.Free()
		w.endThinning()
	}
	if w.pending != nil {
		w.pending.frozen.Release()
	}
	w.applier.searcher.dropAll()
	w.current.live().table.count(w.cfg.Shared, 0)
	w.current.Release()
}
