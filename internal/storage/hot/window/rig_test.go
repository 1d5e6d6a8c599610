package window

import (
	"math"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

const testFields = 3

var everything = point.Selector{To: math.MaxInt64}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func testConfig(rt sched.Runtime, fsys disk.FS, lateWindow time.Duration) Config {
	shared := new(Shared)
	shared.RecallIn(admit.NewBudget(rt, "caches", 1<<30))
	return Config{
		Runtime: rt, FS: fsys, Dir: ".", LateWindow: lateWindow, Limits: DefaultLimits(lateWindow),
		Shared: shared, Stopped: func() error { return nil },
	}
}

// flushAlone takes a checkpoint of a window that has no peers.
func flushAlone(w *Window) State { return writeAlone(w.Freeze()) }

func writeAlone(flush *Flush) State {
	state, err := flush.Write(func(time.Duration) (State, bool) { return State{}, false })
	check(err)
	flush.Commit()
	return state
}

// countingFS counts the reads of the files that it opens, and spares the tests their syncs.
type countingFS struct {
	disk.OS
	reads int
}

type countedFile struct {
	disk.File
	fs *countingFS
}

func (c *countingFS) Open(path string) (disk.File, error) {
	f, err := c.OS.Open(path)
	return countedFile{f, c}, err
}

func (c *countingFS) Create(path string) (disk.File, error) {
	f, err := c.OS.Create(path)
	return countedFile{f, c}, err
}

func (*countingFS) SyncDir(string) error { return nil }

func (countedFile) Sync() error { return nil }

func (f countedFile) ReadAt(into []byte, offset int64) (int, error) {
	f.fs.reads++
	return f.File.ReadAt(into, offset)
}

type key struct {
	meter string
	time  int64
}

type reading struct {
	key
	partition uint32
	values    [testFields]point.Value
}

// rig is a window on real files.
type rig struct {
	*testing.T
	fs     *countingFS
	cfg    Config
	window *Window
	state  State
}

func newRig(t *testing.T, lateWindow time.Duration) *rig {
	r := &rig{T: t, fs: &countingFS{OS: disk.OS(t.TempDir())}}
	r.cfg = testConfig(sched.Real{}, r.fs, lateWindow)
	r.cacheUpTo(0)
	r.reopen()
	t.Cleanup(func() {
		if r.window.Close(); r.cfg.Shared.Unflushed() != 0 {
			t.Errorf("a closed window holds %d bytes of memtables", r.cfg.Shared.Unflushed())
		}
		if used := r.cfg.Shared.recalled.Used(); used != 0 {
			t.Errorf("a closed window holds %d bytes of caches", used)
		}
	})
	return r
}

// cacheUpTo sets the memory for recalled pages, from the next reopen on.
func (r *rig) cacheUpTo(bytes int64) {
	r.cfg.Shared.RecallIn(admit.NewBudget(sched.Real{}, "caches", bytes))
}

func (r *rig) reopen() {
	var sealed int64
	if r.window != nil {
		sealed = r.window.current.sealed
		r.window.Close()
	}
	var err error
	r.window, err = Open(r.cfg, r.state, sealed)
	check(err)
}

// sheetsOf returns some points as a replica gets them from a leader with the given table.
func sheetsOf(pts *batch.Points, table sheet.Table) *sheet.Points {
	var call sheet.Call
	var sheets sheet.Points
	check(call.Read(sheet.AppendCall(nil, pts.AppendRecords(nil))))
	check(sheets.Decode(call.AppendNumbered(nil, table, nil)))
	return &sheets
}

func batchOf(rows []reading) *batch.Points {
	pts := &batch.Points{Fields: testFields}
	for _, row := range rows {
		pts.Add(row.partition, []byte(row.meter), row.time, row.values[:])
	}
	return pts
}

func (r *rig) apply(rows []reading) []point.Outcome {
	outcomes := make([]point.Outcome, len(rows))
	_, err := r.window.Apply(sheetsOf(batchOf(rows), r.window), outcomes)
	check(err)
	return outcomes
}

// require applies points that must all have one outcome, and returns how many reads of files that took.
func (r *rig) require(want point.Outcome, rows []reading) int {
	r.Helper()
	before := r.fs.reads
	for i, outcome := range r.apply(rows) {
		if outcome != want {
			r.Fatalf("%+v is %v, want %v", rows[i], outcome, want)
		}
	}
	return r.fs.reads - before
}

func (r *rig) maintain() {
	for worked, err := true, error(nil); worked; check(err) {
		worked, err = r.window.Maintain()
	}
}

func (r *rig) read(sel point.Selector) (rows []reading) {
	sel.Fields = testFields
	snapshot := r.window.Snapshot()
	defer snapshot.Release()
	check(block.Each(snapshot.Scan(sel), func(s *point.Series) error {
		for i, stamp := range s.Times {
			rows = append(rows, reading{key{string(s.Meter), stamp}, s.Partition, [...]point.Value{s.Values[0][i], s.Values[1][i], s.Values[2][i]}})
		}
		return nil
	}))
	return rows
}
