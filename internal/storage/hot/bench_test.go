package hot

import (
	"flag"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window"
)

var (
	benchMeters = flag.Int("meters", 100_000, "how many meters BenchmarkSealing has")
	benchStep   = flag.Duration("interval", 15*time.Second, "how often they report")
)

const (
	benchStart  = 1_900_000_800e9 // a multiple of 8 hours
	benchWindow = 15 * time.Minute
	// The hour after benchWarm has twelve seals and one merge, whether or not time is sealed early.
	benchWarm = 21 * time.Minute
	// The backlog of a tenth of the fleet comes within a minute from burstAt.
	burstAt = benchWarm + time.Hour
)

// fastForward is a Runtime whose clocks the benchmark sets.
type fastForward struct {
	sched.Real
	elapsed time.Duration
}

func (f *fastForward) Elapsed() time.Duration { return f.elapsed }

func (f *fastForward) Now() int64 { return benchStart + int64(f.elapsed) }

// life runs one engine on real files and one thread, and adds up each figure and what to divide it by.
type life struct {
	*Engine
	early   bool
	quiet   bool // it reads nothing as it lives
	clock   fastForward
	fleet   *fleet.Fleet
	ids     []string
	figures map[string][2]float64
}

func (l *life) add(unit string, amount, per float64) {
	l.figures[unit] = [2]float64{l.figures[unit][0] + amount, l.figures[unit][1] + per}
}

func (l *life) time(unit string, per int, work func()) {
	var start, end unix.Timespec
	check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
	work()
	check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
	l.add(unit, float64(end.Nano()-start.Nano()), float64(per))
}

// live applies the batches that are due before a moment, with all the work that they bring.
func (l *life) live(until time.Duration) {
	var id []byte
	var pts batch.Points
	from := l.clock.elapsed
	for _, b := range l.fleet.Schedule(fleet.Whole) {
		if b.Due < from || b.Due >= until {
			continue
		}
		l.clock.elapsed = b.Due
		pts.Reset(testFields)
		for report := range l.fleet.Reports(b.ID) {
			var values [testFields]point.Value
			for field, scaled := range report.Scaled() {
				values[field] = point.FromDecimal(int64(scaled), fleet.Decimals[field])
			}
			id = report.Meter.AppendID(id[:0])
			pts.Add(1, id, report.Stamp(), values[:])
		}
		l.step(&pts)
	}
	l.clock.elapsed = until
}

func (l *life) step(pts *batch.Points) {
	outcomes, written := make([]point.Outcome, pts.Len()), l.Stats().BytesWritten
	l.time("apply-ns/point", pts.Len(), func() { check(l.Apply(pts, outcomes)) })
	l.RaiseFloor(l.clock.Now() - int64(benchWindow+l.clock.elapsed%(30*time.Second)))
	flushing := l.Urgency() != window.Content
	l.time("flush-ns/point", pts.Len(), func() {
		if flushing && l.early {
			l.Cut(l.NextCut())
		}
		if flushing {
			c := l.Freeze()
			_, _, err := c.Write()
			check(err)
			c.Commit()
		}
	})
	for unit, work := range map[string]func() (bool, error){"flush-ns/point": l.Maintain, "seal-ns/point": l.Seal, "merge-ns/point": l.Merge} {
		l.time(unit, 0, func() {
			for worked, err := true, error(nil); worked; check(err) {
				worked, err = work()
			}
		})
	}
	l.add("seal-ns/point", 0, float64(pts.Len()))
	l.add("merge-ns/point", 0, float64(pts.Len()))
	l.add("written-B/point", float64(l.Stats().BytesWritten-written), float64(pts.Len()))
	if flushing && !l.quiet {
		l.read()
	}
}

func (l *life) read() {
	snapshot, meters := l.Snapshot(), len(l.ids)
	defer snapshot.Release()
	recent := point.Selector{From: l.clock.Now() - int64(30*time.Minute), To: math.MaxInt64}
	scan := func(sel point.Selector) {
		check(block.Each(snapshot.Scan(sel), func(*point.Series) error { return nil }))
	}
	for i := range 100 {
		sel := recent
		sel.Meters = []string{l.ids[(i*7919+int(l.clock.elapsed/time.Second))%meters]}
		l.time("one-meter-µs", 1000, func() { scan(sel) })
	}
	l.time("latest-ns/meter", meters, func() { scan(point.Selector{From: recent.From, To: recent.To, Newest: true}) })
	l.time("scan-ns/meter", meters, func() { scan(recent) })
	sums := block.NewSums(testFields, 0, func(int64) (int64, int64) { return 0, math.MaxInt64 }, func(int) error { return nil })
	l.time("open-sum-ns/meter", meters, func() { check(snapshot.SumOpen(recent, 0, 1, sums)) })
	open := l.window.Stats().DiskBytes
	l.add("runs-B/meter", float64(open), float64(meters))
	for _, b := range snapshot.Catalog().BlocksIn(snapshot.Catalog().Sealed, math.MaxInt64) {
		open += b.Bytes
	}
	l.add("open-B/meter", float64(open), float64(meters))
	l.add("memory-B/meter", float64(l.Stats().MemoryBytes), float64(meters))
}

// BenchmarkSealing follows an engine through an hour and then a backlog of 10 minutes, with and without early sealing.
func BenchmarkSealing(b *testing.B) {
	for _, traffic := range []string{"regional", "scattered", "regional-resent", "scattered-resent"} {
		for _, when := range []string{"at-floor", "early"} {
			b.Run(traffic+"/"+when, func(b *testing.B) {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				config := fleet.Defaults()
				config.Meters, config.Start, config.Duration, config.HeatFor = *benchMeters, time.Unix(0, benchStart), burstAt+2*time.Minute, 0
				config.BatchPoints, config.Scattered, config.Interval = 5000, traffic[0] == 's', *benchStep
				config.Backlog, config.BacklogAt, config.BacklogDrain = 10*time.Minute, burstAt, time.Minute
				config.BacklogResent = strings.HasSuffix(traffic, "resent")
				benchLife(b, config, when == "early")
			})
		}
	}
}

func benchLife(b *testing.B, config fleet.Config, early bool) {
	f, err := fleet.New(config)
	check(err)
	l := &life{early: early, fleet: f, ids: f.Roster(fleet.Whole, 1).IDs(), figures: map[string][2]float64{}}
	l.Engine, err = Open(testConfig(&l.clock, disk.OS(b.TempDir()), ".", benchWindow, 7*24*time.Hour), nil)
	check(err)
	defer l.Close()
	l.live(benchWarm)
	clear(l.figures)
	l.live(burstAt)
	b.ReportMetric(0, "ns/op")
	for unit, figure := range l.figures {
		b.ReportMetric(figure[0]/figure[1], unit)
	}
	clear(l.figures)
	l.live(burstAt + time.Minute)
	b.ReportMetric(l.figures["apply-ns/point"][0]/l.figures["apply-ns/point"][1], "burst-apply-ns/point")
}
