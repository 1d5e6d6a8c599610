// Package hot is the processor and the hot tier of one replica of one group.
//
// New points go into the open window. Soon after a span of time ends, its points are sealed into a block. Those
// that come later follow as a layer once the floor has passed it. Blocks are merged as they age.
// A point that comes later still is posted to an annex.
// The engine also holds the group's catalog, so that a Snapshot has both tiers at one moment.
//
// Apply, RaiseFloor, Cut, Edit, Post and Freeze follow the group's log, and must be called from one task. The other
// methods may be called from any.
package hot

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"strings"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
	"github.com/veltra-grid/wattshed/internal/storage/hot/sealed"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window"
)

const blockCacheBytes = 64 << 20

// ErrClosed is the error of work on a closed Engine.
var ErrClosed = errors.New("the hot tier of this replica is closed")

// Shared is what all the engines of a process share.
type Shared struct {
	cache   *block.Cache
	windows window.Shared
	scarce  atomic.Bool // see ExpectPageCache
}

// NewShared returns the Shared for one process.
func NewShared() *Shared { return &Shared{cache: block.NewCache(blockCacheBytes)} }

// CacheIn has the engines keep their blocks' indexes in a Budget, and parts of their files while points are looked up there. It must come
// before any is opened.
func (s *Shared) CacheIn(memory *admit.Budget) {
	const indexShare = 0.125
	s.cache.Within(memory, "hot_indexes", indexShare)
	s.windows.RecallIn(memory.Part("recalled", 0, 1))
}

// MeterBytes returns the memory that the engines' tables of meters take.
func (s *Shared) MeterBytes() int64 { return s.windows.Tables() }

// WindowBytes returns the memory that those tables and the points that wait for a flush take.
func (s *Shared) WindowBytes() int64 { return s.windows.Tables() + s.windows.Unflushed() }

// LimitMeterBytes sets the most memory that those tables may take together, which they approach only while an engine rebuilds its table.
func (s *Shared) LimitMeterBytes(bytes int64) { s.windows.LimitTables(bytes) }

// LimitGaps sets the size of those tables from which on they record the gaps of only a few meters.
func (s *Shared) LimitGaps(bytes int64) { s.windows.LimitGaps(bytes) }

// cachedTables is how many times the memory of the tables of meters the page cache needs for the leaders' runs and their recent blocks.
const cachedTables = 4

// ExpectPageCache tells the engines how much memory is left for the page cache. A small query reads a page of every file of its time, and
// a run covers a seventh of the time that a block of as many points does. So if the cache is scarce, they keep it for their runs.
func (s *Shared) ExpectPageCache(bytes int64) { s.scarce.Store(bytes < cachedTables*s.MeterBytes()) }

// LimitMemory sets the most memory that those tables and the points that wait for a flush may take together.
func (s *Shared) LimitMemory(bytes int64) { s.windows.LimitMemory(bytes) }

// Config describes an Engine.
type Config struct {
	Runtime      sched.Runtime
	Scheduler    *admit.Scheduler // nil lets all work run at once
	FS           disk.FS
	Dir          string // must exist
	Fields       int    // the fewest fields that a scan gives by default; points may have more
	LateWindow   time.Duration
	HotRetention time.Duration
	Shared       *Shared
	Group        Group        // nil for an engine that has no peers
	Log          sealed.Group // nil for an engine that has no log
	// ColdCatalog is the catalog of a state that the first release saved, which kept it apart.
	ColdCatalog []byte
	// Without names files of the state to leave out. Such an engine lacks their points, and is only for salvage.
	Without []string
	// Turn staggers the moments at which flushes and seals are due. Engines with consecutive turns do that work far apart in time.
	Turn uint64
	// Yield, if set, is called now and then while points are applied, with no lock held.
	Yield func()
}

// Engine holds one replica's hot points.
type Engine struct {
	cfg     Config
	closed  atomic.Bool
	calls   atomic.Int32 // counts the calls under way, for which Close waits
	changed sched.Watch  // signals changes of closed and calls
	window  *window.Window
	shelf   *sealed.Shelf
	annexes *annex.Set
	leftOut leftOut
}

// limits holds the sizes that an engine works by. None of them changes an outcome or an answer.
type limits struct {
	window window.Limits
	sealed sealed.Limits
	annex  annex.Limits
}

func defaultLimits(cfg Config) limits {
	return limits{window.DefaultLimits(cfg.LateWindow), sealed.DefaultLimits(cfg.LateWindow, cfg.HotRetention), annex.DefaultLimits(cfg.LateWindow, cfg.HotRetention)}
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
	var out leftOut
	for _, name := range cfg.Without {
		saved.leaveOut(name, &out)
	}
	if cfg.Group == nil {
		cfg.Group = alone{}
	}
	encoded := cfg.ColdCatalog
	if saved.Catalog != nil {
		encoded = saved.Catalog
	}
	files, err := catalog.Decode(encoded)
	if err != nil {
		return nil, err
	}
	e := &Engine{cfg: cfg, leftOut: out}
	e.window, err = window.Open(window.Config{
		Runtime: cfg.Runtime, Scheduler: cfg.Scheduler, FS: cfg.FS, Dir: cfg.Dir, LateWindow: cfg.LateWindow,
		Limits: limits.window, Shared: &cfg.Shared.windows, Group: cfg.Group, Turn: cfg.Turn, Stopped: e.stopped, Yield: cfg.Yield,
	}, saved.openState, saved.Sealed)
	if err != nil {
		return nil, err
	}
	e.annexes, err = annex.OpenSet(annex.Config{
		Runtime: cfg.Runtime, Scheduler: cfg.Scheduler, FS: cfg.FS, Dir: cfg.Dir, Cache: cfg.Shared.cache, Limits: limits.annex,
		Obtain: func(name string) bool { return cfg.Log != nil && cfg.Log.Obtain(name) }, Floor: e.window.Floor, Stopped: e.stopped,
	}, saved.annexState)
	if err != nil {
		e.window.Close()
		return nil, err
	}
	e.shelf, err = sealed.Open(sealed.Config{
		Runtime: cfg.Runtime, Scheduler: cfg.Scheduler, FS: cfg.FS, Dir: cfg.Dir, Fields: e.fields, Cache: cfg.Shared.cache,
		Limits: limits.sealed, Group: cfg.Log, Turn: cfg.Turn, Window: e.window, Scan: e.scanOnTime, Follow: e.annexes.Follow, Stopped: e.stopped,
	}, saved.sealedState, files)
	if err != nil {
		e.window.Close()
		e.annexes.Close()
		return nil, err
	}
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

// Apply is ApplySheets for points that come from no log.
func (e *Engine) Apply(pts *batch.Points, outcomes []point.Outcome) error {
	return e.applyPoints(pts, outcomes, e.closedByEdits())
}

// Load is Apply for points that the open window had taken before, whatever has been edited since.
func (e *Engine) Load(pts *batch.Points, outcomes []point.Outcome) error {
	return e.applyPoints(pts, outcomes, window.Closed{})
}

func (e *Engine) closedByEdits() window.Closed {
	if c := e.Catalog(); c.EditedUntil > e.Floor() {
		return window.Closed{Until: c.EditedUntil, Has: c.Closes}
	}
	return window.Closed{}
}

func (e *Engine) applyPoints(pts *batch.Points, outcomes []point.Outcome, closed window.Closed) error {
	var sheets sheet.Points
	encoded, err := sheet.AppendPoints(nil, pts)
	if err = cmp.Or(err, sheets.Decode(encoded)); err != nil {
		return err
	}
	return e.applySheets(&sheets, outcomes, closed)
}

// ApplySheets takes the points in order, and sets each one's outcome as window.Window.Apply does. After an error the engine must be
// closed, and opened from a checkpoint.
func (e *Engine) ApplySheets(pts *sheet.Points, outcomes []point.Outcome) error {
	return e.applySheets(pts, outcomes, e.closedByEdits())
}

func (e *Engine) applySheets(pts *sheet.Points, outcomes []point.Outcome, closed window.Closed) error {
	if !e.enter() {
		return ErrClosed
	}
	defer e.leave()
	e.window.Refuse(closed)
	added, err := e.window.Apply(pts, outcomes)
	e.shelf.CountNew(added)
	return err
}

// ErrUnread is the only error of Apply after which a replica with no peers may go on.
var ErrUnread = window.ErrUnread

// Number implements sheet.Table.
func (e *Engine) Number(pts *batch.Points, numbers []uint32) (identity uint64) {
	if !e.enter() {
		return 0
	}
	defer e.leave()
	return e.window.Number(pts, numbers)
}

// Strangers returns the places of the points whose meters have had no point for about a late window.
func (e *Engine) Strangers(pts *sheet.Call) []int {
	if !e.enter() {
		return nil
	}
	defer e.leave()
	return e.window.Strangers(pts)
}

// KnowsMeters reports whether the answer of Strangers means anything yet. It does not before the first Apply.
func (e *Engine) KnowsMeters() bool { return e.window.Loaded() }

// Era is a span of time of about 18 minutes.
const Era = window.Era

// Novel is window.Window.Novel. Only the task that follows the log may call it, and not after Close.
func (e *Engine) Novel() iter.Seq2[int, []byte] { return e.window.Novel() }

// Floor returns the time below which points are refused. It starts at 0.
func (e *Engine) Floor() int64 { return e.window.Floor() }

// MeterBytes returns the engine's part of Shared.MeterBytes.
func (e *Engine) MeterBytes() int64 { return e.window.TableBytes() }

// RaiseFloor closes the time below t, unless it is closed already.
func (e *Engine) RaiseFloor(t int64) { e.window.RaiseFloor(t) }

// NextCut returns the time that a leader should give to Cut in its group's next flush.
func (e *Engine) NextCut() int64 { return e.shelf.NextCut() }

// Cut allows the points below t that have been applied so far to be sealed early. A Freeze should follow directly.
func (e *Engine) Cut(t int64) { e.window.Cut(t) }

// Edit applies an edit of the catalog, and returns the answer for the replica that proposed it. Later snapshots
// never show the points that it has made cold.
func (e *Engine) Edit(encoded []byte) (answer []byte, err error) {
	if !e.enter() {
		return nil, ErrClosed
	}
	defer e.leave()
	return e.shelf.Edit(encoded)
}

// Catalog returns the applied catalog.
func (e *Engine) Catalog() *catalog.Catalog { return e.shelf.Catalog() }

// SpanOf returns the times within which a file of the state has its points. It need not be readable.
func (e *Engine) SpanOf(name string) (from, until int64) {
	v := e.shelf.Hold(func() {})
	defer v.Release()
	_, times, _ := strings.Cut(name, "-")
	if _, err := fmt.Sscanf(times, "%d-%d", &from, &until); err != nil || !catalog.IsBlock(name) && !catalog.IsAnnex(name) {
		return v.Sealed, math.MaxInt64
	}
	return from, until
}

// Editor proposes this replica's edits of the catalog.
func (e *Engine) Editor() *catalog.Editor { return e.shelf.Editor() }

// Maintain, Seal and Merge are the engine's background work: on the window, on new blocks and on old ones. Each does one
// piece of it and reports whether there may be more. Each must be called from one task at a time, and may be called again
// after an error.
func (e *Engine) Maintain() (worked bool, err error) { return e.work(e.window.Maintain) }

// Seal is described with Maintain.
func (e *Engine) Seal() (worked bool, err error) { return e.work(e.shelf.Seal) }

// Merge is described with Maintain.
func (e *Engine) Merge() (worked bool, err error) { return e.work(e.shelf.Merge) }

func (e *Engine) work(step func() (bool, error)) (bool, error) {
	if !e.enter() {
		return false, nil
	}
	defer e.leave()
	worked, err := step()
	if errors.Is(err, ErrClosed) {
		return false, nil
	}
	return worked, err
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
	open, blocks, late := e.window.Stats(), e.shelf.Stats(), e.annexes.Stats()
	return Stats{
		Meters: open.Meters, Points: blocks.Points + late.Points, DiskBytes: open.DiskBytes + blocks.DiskBytes + late.DiskBytes,
		MemoryBytes: open.MemoryBytes + blocks.MemoryBytes + late.MemoryBytes, BytesWritten: open.BytesWritten + blocks.BytesWritten + late.BytesWritten,
	}
}

// Close ends the calls under way, waits for them, and frees what no snapshot holds. After it returns, the
// engine never changes its folder again.
func (e *Engine) Close() {
	if e.closed.Swap(true) {
		return
	}
	e.changed.Changed()
	e.changed.Await(e.cfg.Runtime, sched.Forever, func() bool { return e.calls.Load() == 0 })
	e.window.Close()
	e.shelf.Close()
	e.annexes.Close()
}
