package hot

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window"
)

var (
	benchMeters = flag.Int("meters", 500_000, "how many meters BenchmarkLife has")
	benchLength = flag.Duration("length", 31*time.Minute, "how much time BenchmarkLife covers")
)

// fastForward is a Runtime whose clocks the benchmark sets.
type fastForward struct {
	sched.Real
	elapsed time.Duration
}

func (f *fastForward) Elapsed() time.Duration { return f.elapsed }

func (f *fastForward) Now() int64 { return benchStart + int64(f.elapsed) }

// life runs one engine on real files, on one thread, and adds up the processor time of each stage.
type life struct {
	*testing.B
	clock  fastForward
	fleet  benchFleet
	dir    string
	cfg    Config
	engine *Engine
	state  []byte

	points, peakMemory, peakDisk  int64
	apply, flush, upkeep, slowest time.Duration
}

func newLife(b *testing.B, s shape) *life {
	l := &life{B: b, dir: b.TempDir(), fleet: benchFleet{
		shape: s, meters: *benchMeters, random: rand.New(rand.NewPCG(1, 2)),
		late: map[int64][]report{}, replays: map[int64][][]report{},
	}}
	l.cfg = testConfig(&l.clock, disk.OS(l.dir), ".", 15*time.Minute, 7*24*time.Hour)
	l.open()
	return l
}

func (l *life) open() {
	var err error
	l.engine, err = Open(l.cfg, l.state)
	check(err)
}

func threadTime(work func()) time.Duration {
	var start, end unix.Timespec
	check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
	work()
	check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
	return time.Duration(end.Nano() - start.Nano())
}

func (l *life) send(pts *batch.Points) {
	var outcomes [benchBatch]point.Outcome
	took := threadTime(func() { check(l.engine.Apply(pts, outcomes[:pts.Len()])) })
	if slices.Max(outcomes[:]) > point.Repeat {
		l.Fatal("a point was refused")
	}
	l.points, l.apply, l.slowest = l.points+int64(pts.Len()), l.apply+took, max(l.slowest, took)
}

func (l *life) checkpoint() {
	l.flush += threadTime(func() {
		c := l.engine.Freeze()
		state, _, err := c.Write()
		check(err)
		c.Commit()
		l.state = state
	})
}

func (l *life) maintain() time.Duration {
	return threadTime(func() {
		for worked, err := true, error(nil); worked; check(err) {
			worked, err = l.engine.upkeep()
		}
	})
}

func (l *life) live() {
	for tick := range int64(*benchLength / benchTick) {
		l.fleet.tick(tick, l.send)
		l.clock.elapsed += benchTick
		stats := l.engine.Stats()
		l.peakMemory, l.peakDisk = max(l.peakMemory, stats.MemoryBytes), max(l.peakDisk, stats.DiskBytes)
		l.engine.RaiseFloor(benchStart + int64(l.clock.elapsed-l.engine.cfg.LateWindow))
		if l.engine.Urge() != window.Content {
			l.checkpoint()
		}
		l.upkeep += l.maintain()
	}
}

// query returns the median time of a scan, in microseconds.
func (l *life) query(length time.Duration, choose func(sel *point.Selector, id string)) float64 {
	times := make([]time.Duration, 301)
	for i := range times {
		sel := everything
		sel.From = benchStart + int64(l.clock.elapsed-length)
		choose(&sel, string(l.fleet.id(nil, l.fleet.random.Int32N(int32(l.fleet.meters)))))
		times[i] = threadTime(func() {
			snapshot := l.engine.Snapshot()
			defer snapshot.Release()
			check(block.Each(snapshot.Scan(sel), func(*point.Series) error { return nil }))
		})
	}
	slices.Sort(times)
	return times[len(times)/2].Seconds() * 1e6
}

func (l *life) report() {
	var sealedBytes, sealedRows int64
	for _, b := range l.engine.blocks() {
		sealedBytes, sealedRows = sealedBytes+b.Size, sealedRows+b.Info().Rows
	}
	perPoint := func(total time.Duration) float64 { return float64(total) / float64(l.points) }
	l.ReportMetric(0, "ns/op")
	l.ReportMetric(perPoint(l.apply), "apply-ns/point")
	l.ReportMetric(perPoint(l.flush), "flush-ns/point")
	l.ReportMetric(float64(l.upkeep)/float64(sealedRows), "blocks-ns/point")
	l.ReportMetric(l.slowest.Seconds()*1e3, "slowest-apply-ms")
	l.ReportMetric(float64(l.peakMemory)/float64(l.fleet.meters), "peak-memory-B/meter")
	l.ReportMetric(float64(l.peakDisk)/float64(l.fleet.meters), "peak-disk-B/meter")
	l.ReportMetric(float64(l.engine.Stats().BytesWritten)/float64(l.points), "written-B/point")
	l.ReportMetric(float64(sealedBytes)/float64(sealedRows), "block-B/point")
	one := func(sel *point.Selector, id string) { sel.Meters = []string{id} }
	l.ReportMetric(l.query(30*time.Minute, one), "30m-µs")
	l.ReportMetric(l.query(l.clock.elapsed, one), "all-µs")
	l.ReportMetric(l.query(30*time.Minute, func(sel *point.Selector, id string) {
		sel.Keys = point.PrefixRange(id[:max(l.fleet.idBytes-18, 0)+4])
	}), "prefix-µs")
	ids := make([]string, l.fleet.meters)
	for i := range ids {
		ids[i] = string(l.fleet.id(nil, int32(i)))
	}
	slices.Sort(ids)
	for name, gap := range map[string]int{"100-near-µs": 1, "100-far-µs": len(ids) / 200} {
		l.ReportMetric(l.query(15*time.Minute, func(sel *point.Selector, id string) {
			first, _ := slices.BinarySearch(ids, id)
			for i := range 100 {
				sel.Meters = append(sel.Meters, ids[first/2+i*gap])
			}
		}), name)
	}
}

// BenchmarkLife follows an engine from its first point through sealing and merging to a restart.
func BenchmarkLife(b *testing.B) {
	for _, s := range []shape{
		{name: "scattered", idBytes: 19, replayAge: 5 * time.Second},
		{name: "in-order", idBytes: 19, inOrder: true, replayAge: 5 * time.Second},
		{name: "short-ids", idBytes: 10, replayAge: 5 * time.Second},
		{name: "long-ids", idBytes: 96, replayAge: 5 * time.Second},
		{name: "jitter", idBytes: 19, jitter: 40 * time.Millisecond, replayAge: 5 * time.Second},
		{name: "floats", idBytes: 19, floats: true, replayAge: 5 * time.Second},
		{name: "old-replays", idBytes: 19, replayAge: 5 * time.Minute},
	} {
		b.Run(s.name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			l := newLife(b, s)
			l.live()
			l.report()
			l.engine.Close()
			b.ReportMetric(threadTime(l.open).Seconds()*1e3, "open-ms")
			l.engine.Close()
		})
	}
}

// BenchmarkColdReplay applies a flush period of points to an engine that has just opened, and whose files are not in the
// page cache, as a replica does that has been resting. The temporary folder must be on a disk.
func BenchmarkColdReplay(b *testing.B) {
	l := newLife(b, shape{idBytes: 19, inOrder: true, replayAge: 5 * time.Second})
	l.live()
	l.checkpoint()
	l.engine.Close()
	names, _ := filepath.Glob(filepath.Join(l.dir, "*"))
	for _, name := range names {
		f, err := os.Open(name)
		check(err)
		check(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
		check(f.Close())
	}
	l.cfg.Runtime, l.points = sched.Real{}, 0
	l.open()
	defer l.engine.Close()
	var waited time.Duration
	for tick := range int64(defaultLimits(l.cfg).window.FlushPeriod / benchTick) {
		clear(l.fleet.replays) // a store knows those by their digests
		l.fleet.tick(int64(*benchLength/benchTick)+tick, func(pts *batch.Points) {
			start := time.Now()
			l.send(pts)
			waited += time.Since(start)
		})
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(waited)/float64(l.points), "ns/point")
}
