package hot

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window"
	"github.com/veltra-grid/wattshed/test/breadth"
)

const (
	testDir    = "hot"
	testWindow = 3 * time.Second
)

// step is one entry of a group's log.
type step struct {
	rows        []row
	outcomes    []point.Outcome
	cut         int64
	floor, drop int64 // the replica hands the time below drop over once it has sealed it
}

// replica runs an engine as a store does, on a simulated machine.
type replica struct {
	world     *sim.World
	machine   *sim.Machine
	process   *sim.Process
	engine    *Engine
	group     Group
	drop      int64
	applied   int
	writing   bool
	atCut     bool                 // the last entry cut time
	cut       [2]int               // the places in the log of the last checkpoint begun, and the one before
	flushesAt func(index int) bool // nil to follow the engine's urgency
	lastWork  time.Duration        // of Maintain

	// The last checkpoint that was committed.
	state        []byte
	files        []string
	index, since int
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func testConfig(rt sched.Runtime, fsys disk.FS, dir string, lateWindow, hotRetention time.Duration) Config {
	shared := NewShared()
	shared.CacheIn(admit.NewBudget(rt, "caches", 1<<20))
	return Config{Runtime: rt, FS: fsys, Dir: dir, Fields: testFields, LateWindow: lateWindow, HotRetention: hotRetention, Shared: shared}
}

// upkeep does one piece of the engine's background work, of whichever kind is the most urgent.
func (e *Engine) upkeep() (worked bool, err error) {
	for _, step := range []func() (bool, error){e.Maintain, e.Seal, e.Merge} {
		if worked, err = step(); worked || err != nil {
			break
		}
	}
	return worked, err
}

// handOver makes the sealed time below a bound cold, as a cold tier would that uploads nothing.
func (e *Engine) handOver(bound int64) {
	snapshot := e.Snapshot()
	defer snapshot.Release()
	c := snapshot.Catalog()
	if c == nil || min(bound, c.Sealed) <= c.Below {
		return
	}
	edit := catalog.Edit{Kind: catalog.HandOver, From: c.Below, To: min(bound, c.Sealed)}
	rows, err := readAll(snapshot.Scan(point.Selector{To: edit.To}))
	check(err)
	edit.Inputs = catalog.Names(c.BlocksBelow(edit.To))
	edit.Segment = &catalog.Segment{Name: fmt.Sprint(c.Revision), From: edit.From, To: edit.To, Points: int64(len(rows)), SummaryBytes: 1}
	edit.Intent, err = e.Editor().Propose(catalog.Edit{Kind: catalog.Intend, Task: catalog.Uploading})
	check(err)
	_, err = e.Editor().Propose(edit)
	check(err)
}

func (r *replica) boot() {
	r.process = r.machine.Boot()
	p, fsys := r.process, r.process.FS()
	check(fsys.MakeDir(testDir))
	names, err := fsys.List(testDir)
	check(err)
	for _, name := range names {
		if !slices.Contains(r.files, name) {
			check(fsys.Remove(path.Join(testDir, name)))
		}
	}
	cfg := testConfig(p, fsys, testDir, testWindow, 180*time.Second)
	cfg.Group, cfg.Turn = r.group, p.Rand()
	random, l := r.world.Random, defaultLimits(cfg)
	l.window.SmallTable, l.window.SmallFlush, l.window.StepRows = random.IntN(40), random.IntN(100), 1+random.IntN(500)
	l.sealed.Spans, l.sealed.StepRows = []int64{1e9, 3e9, 9e9}, 1+random.Int64N(500)
	e, err := open(cfg, l, r.state)
	check(err)
	r.engine, r.applied, r.writing = e, r.index, false
	pause := r.world.Between(0, 100*time.Millisecond)
	p.Go(func() {
		for !e.closed.Load() {
			worked, err := e.upkeep()
			e.handOver(r.drop)
			if err != nil && !errors.Is(err, syscall.ENOSPC) {
				panic(err)
			}
			if worked {
				r.lastWork = p.Elapsed()
			}
			sched.Sleep(p, time.Millisecond+pause/time.Duration(1+random.IntN(20)))
		}
	})
}

func (r *replica) catchUp(log []step) {
	for ; r.applied < len(log); r.poll() {
		next := log[r.applied]
		outcomes := make([]point.Outcome, len(next.rows))
		check(r.engine.Apply(batchOf(next.rows), outcomes))
		for i, outcome := range outcomes {
			if outcome != next.outcomes[i] {
				panic(fmt.Sprintf("entry %d: %v is %v, want %v", r.applied, next.rows[i], outcome, next.outcomes[i]))
			}
		}
		r.engine.RaiseFloor(next.floor)
		r.drop = next.drop
		r.engine.Cut(next.cut)
		r.atCut = next.cut > 0
		r.applied++
	}
}

func (r *replica) poll() {
	wanted := r.engine.Urgency() != window.Content || r.atCut
	r.atCut = false
	if r.flushesAt != nil {
		wanted = r.flushesAt(r.applied)
	}
	if r.writing || !wanted {
		return
	}
	r.writing, r.cut = true, [2]int{r.index, r.applied}
	checkpoint, index, p := r.engine.Freeze(), r.applied, r.process
	p.Go(func() {
		state, files, err := checkpoint.Write()
		for ; err != nil; state, files, err = checkpoint.Write() {
			sched.Sleep(p, 50*time.Millisecond)
		}
		sched.Sleep(p, r.world.Between(0, 50*time.Millisecond))
		r.state, r.files, r.index, r.since = state, files, index, r.index
		checkpoint.Commit()
		r.writing = false
	})
}

// settle waits until the background work is done.
func (r *replica) settle() {
	r.machine.Disk.Full = false
	deadline := sched.After(r.process, 100*testWindow)
	for r.lastWork = r.process.Elapsed(); r.process.Elapsed() < r.lastWork+testWindow; r.poll() {
		if r.world.Sleep(50 * time.Millisecond); deadline.Left() <= 0 {
			panic("the background work never ends")
		}
	}
}

func (r *replica) verify(m *model, sel point.Selector) {
	snapshot, retained := r.engine.Snapshot(), sel
	retained.From = max(sel.From, snapshot.Catalog().Below)
	want, offered := m.scan(retained), m.offered
	oldest, some := snapshot.Oldest()
	if slices.ContainsFunc(want, func(r row) bool { return !some || r.time < oldest }) {
		panic("Oldest is not a lower bound")
	}
	if sel.Newest {
		defer snapshot.Release()
		got, err := readAll(snapshot.Scan(sel))
		check(errors.Join(err, difference(newest(got), newest(want))))
		return
	}
	delay := r.world.Between(0, testWindow) * time.Duration(r.world.Random.IntN(2))
	r.process.Go(func() {
		defer snapshot.Release()
		r.world.Sleep(delay)
		got, err := readAll(snapshot.Scan(sel))
		check(err)
		if err := difference(m.asOf(got, offered), want); err != nil {
			panic(fmt.Sprintf("%+v: %v", sel, err))
		}
	})
}

func (r *replica) suffer(log []step) {
	if r.world.Chance(0.02) {
		r.machine.Disk.Full = !r.machine.Disk.Full && r.world.Chance(0.3)
	}
	if r.world.Chance(0.01) {
		r.machine.CutPower()
		r.boot()
	}
	r.catchUp(log)
}

func (t *traffic) entry(m *model, now int64) (next step) {
	for range t.IntN(1 << t.IntN(10)) {
		next.rows = append(next.rows, t.row(now))
		next.outcomes = append(next.outcomes, m.apply(next.rows[len(next.rows)-1]))
	}
	if t.IntN(3) == 0 && now/int64(4*testWindow)%3 != 0 { // the floor stalls for long stretches
		m.floor = now - int64(testWindow)
		m.dropped = (m.floor - 12e9) / 1e9 * 1e9
	}
	if t.IntN(4) == 0 {
		t.turn += t.IntN(2) + t.IntN(100)/99*t.fleet/2
	}
	if t.IntN(10) == 0 {
		next.cut = point.AlignDown(now-t.Int64N(int64(testWindow/4)), 1e9)
	}
	next.floor, next.drop = m.floor, m.dropped
	return next
}

func blocksOf(r *replica) []string {
	return held.Keep(r.files, func(name string) bool { return strings.HasPrefix(name, "block") })
}

// runModel feeds one log to a calm replica and to one that suffers crashes and a full disk.
func runModel(w *sim.World, seed uint64) {
	t := &traffic{Rand: rand.New(rand.NewPCG(seed, 1)), window: testWindow, grain: []int64{1, 1e3, 1e6, 1e7}[seed%4]}
	t.fleet = 1 + t.IntN(1<<(2+t.IntN(9)))
	m, log := newModel(), []step{}
	calm, unlucky := &replica{world: w, machine: w.NewMachine("calm")}, &replica{world: w, machine: w.NewMachine("unlucky")}
	calm.boot()
	unlucky.boot()
	for range 500 {
		w.Sleep(w.Between(0, testWindow/20))
		log = append(log, t.entry(m, w.Now()))
		calm.catchUp(log)
		unlucky.suffer(log)
		if t.IntN(8) == 0 {
			[]*replica{calm, unlucky}[t.IntN(2)].verify(m, t.selector(w.Now()))
		}
	}
	m.floor = w.Now() + int64(5*testWindow)
	log = append(log, step{floor: m.floor, drop: m.dropped})
	for _, r := range []*replica{calm, unlucky} {
		r.catchUp(log)
		r.verify(m, everything)
		r.settle()
		r.verify(m, everything)
		names, err := r.process.FS().List(testDir)
		check(err)
		if stats := r.engine.Stats(); !slices.Equal(names, blocksOf(r)) || stats.Meters != 0 || r.engine.Catalog().Below != m.dropped ||
			stats.Points < int64(len(m.scan(point.Selector{From: m.dropped, To: math.MaxInt64}))) {
			panic(fmt.Sprintf("a closed window left %v and %+v", names, stats))
		}
		r.engine.Close()
	}
	// A replica does not merge a span that is partly dropped, so the two may differ in the oldest one.
	recent := func(name string) bool { return name >= fmt.Sprint("block-", m.dropped+9e9) }
	if a, b := held.Keep(blocksOf(calm), recent), held.Keep(blocksOf(unlucky), recent); !slices.Equal(a, b) {
		panic(fmt.Sprintf("the replicas have different blocks: %v and %v", a, b))
	}
	w.Sleep(2 * testWindow)
	if kept := calm.engine.cfg.Shared.windows.Unflushed(); kept != 0 {
		panic(fmt.Sprintf("a closed engine holds %d bytes of memtables", kept))
	}
}

func TestEngineAgreesWithAMap(t *testing.T) {
	for seed := range breadth.Of[uint64](1, 8) {
		if err := sim.Run(seed, func(w *sim.World) { runModel(w, seed) }); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func FuzzEngineAgreesWithAMap(f *testing.F) {
	f.Add(uint64(37))  // merges in steps of very few rows
	f.Add(uint64(109)) // the floor rises for the last time while a table is being replaced
	f.Fuzz(func(t *testing.T, seed uint64) {
		if err := sim.Run(seed, func(w *sim.World) { runModel(w, seed) }); err != nil {
			t.Fatal(err)
		}
	})
}
