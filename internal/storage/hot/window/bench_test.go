package window

import (
	"errors"
	"flag"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

var (
	benchMeters = flag.Int("meters", 500_000, "how many meters BenchmarkWindow has")
	benchLength = flag.Duration("length", 18*time.Minute, "how long they report, the last four ninths of it in a heatwave")
)

const (
	benchStart  = 1_900_000_800e9 // a multiple of 8 hours
	benchWindow = 15 * time.Minute
	// entryPoints is about how many points an entry of the log has.
	entryPoints = 4000
)

// shape is a kind of traffic: that of wattshed bench with a change to the fleet, or to each point.
type shape struct {
	name   string
	fleet  func(*fleet.Config)
	fields int
	// If wideEvery is set, only one meter in so many has more than the first three fields.
	wideEvery uint32
	// delay returns how late a point comes, and may change its time.
	delay func(random *rand.Rand, time *int64) time.Duration
	// busy adds a meter that reports a thousand times a second.
	busy bool
	// resent has a sixteenth of the meters send their first 8 minutes again, 4 minutes later.
	resent bool
	// byField sends each of a point's three fields by itself. The figures are then for a field.
	byField bool
}

var shapes = []shape{
	{name: "regional"},
	{name: "scattered", fleet: func(c *fleet.Config) { c.Scattered = true }},
	{name: "collectors", fleet: func(c *fleet.Config) { c.BatchPoints = 0 }},
	{name: "collectors-shuffled", fleet: func(c *fleet.Config) { c.BatchPoints, c.Shuffle = 0, true }},
	{name: "shuffled", fleet: func(c *fleet.Config) { c.Scattered, c.Shuffle = true, true }},
	{name: "jitter", fleet: func(c *fleet.Config) { c.Jitter = 400 * time.Millisecond }},
	{name: "long-decimals", fleet: func(c *fleet.Config) { c.LongDecimals = true }},
	{name: "long-ids", fleet: func(c *fleet.Config) { c.IDBytes = 96 }},
	{name: "16-fields", fields: 16},
	{name: "a-few-wide", fields: point.MaxFields, wideEvery: 100},
	{name: "1-kHz", busy: true},
	{name: "10-Hz", fleet: func(c *fleet.Config) {
		c.Meters, c.Interval, c.MaxDelay = c.Meters/200, 150*time.Millisecond, 6*time.Second
	}},
	{name: "1-Hz", fleet: func(c *fleet.Config) {
		c.Meters, c.Interval, c.MaxDelay = c.Meters/20, 1500*time.Millisecond, time.Minute
	}},
	{name: "irregular", delay: func(random *rand.Rand, stamp *int64) time.Duration {
		*stamp -= random.Int64N(5e9) // to the nanosecond
		return 0
	}},
	{name: "all-flaky", fleet: func(c *fleet.Config) { c.LateShare = 0 }, delay: func(random *rand.Rand, _ *int64) time.Duration {
		if random.IntN(1000) < 15 {
			return time.Duration(random.Int64N(int64(10 * time.Minute)))
		}
		return 0
	}},
	{name: "by-field", byField: true},
	{name: "resent", resent: true},
}

// fastForward is a Runtime whose clocks the benchmark sets.
type fastForward struct {
	sched.Real
	elapsed time.Duration
}

func (f *fastForward) Elapsed() time.Duration { return f.elapsed }

func (f *fastForward) Now() int64 { return benchStart + int64(f.elapsed) }

// life runs one window on real files, on one thread, and adds up the processor time of each stage.
type life struct {
	*testing.B
	shape
	clock    fastForward
	fleet    *fleet.Fleet
	random   *rand.Rand
	cfg      Config
	window   *Window
	follower *Window // applies the same entries
	state    State

	entry        batch.Points
	call, logged []byte
	bundles      []byte
	received     sheet.Call
	sheets       sheet.Points
	outcomes     []point.Outcome
	delayed      map[time.Duration]*batch.Points // by the second in which they come
	busyAt       time.Duration

	points, logBytes, peakMemory, peakDisk int64
	encode, apply, follow, flush, slowest  time.Duration
}

func newLife(b *testing.B, s shape) *life {
	config := fleet.Defaults()
	config.Meters, config.Start, config.Duration = *benchMeters, time.Unix(0, benchStart), *benchLength+time.Minute
	config.HeatAt, config.HeatFor = (*benchLength * 5 / 9).Truncate(time.Minute), (*benchLength*4/9).Truncate(time.Minute)+time.Minute
	if s.fleet != nil {
		s.fleet(&config)
	}
	f, err := fleet.New(config)
	check(err)
	l := &life{B: b, shape: s, fleet: f, random: rand.New(rand.NewPCG(1, 2)), delayed: map[time.Duration]*batch.Points{}}
	l.cfg, l.fields = testConfig(&l.clock, disk.OS(b.TempDir()), benchWindow), max(s.fields, len(fleet.Fields))
	l.entry.Reset(l.fields)
	l.open()
	other := l.cfg
	other.FS = disk.OS(b.TempDir())
	l.follower, err = Open(other, State{}, 0)
	check(err)
	b.Cleanup(l.follower.Close)
	return l
}

func (l *life) open() {
	var err error
	l.window, err = Open(l.cfg, l.state, 0)
	check(err)
}

func threadTime(work func()) time.Duration {
	var start, end unix.Timespec
	check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
	work()
	check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
	return time.Duration(end.Nano() - start.Nano())
}

// add puts a point into the next entry, or keeps it for later. A partition has 20,000 meters.
func (l *life) add(id []byte, stamp int64, scaled [3]uint64, floats [3]float64) {
	var values [point.MaxFields]point.Value
	for field := range l.fields {
		values[field] = point.FromDecimal(int64(scaled[field%3]), fleet.Decimals[field%3])
		if floats[0] != 0 {
			values[field] = point.FromFloat(floats[field%3])
		}
	}
	if l.wideEvery > 0 && crc32.ChecksumIEEE(id)%l.wideEvery > 0 {
		for field := len(scaled); field < l.fields; field++ {
			values[field] = point.Missing
		}
	}
	var delay time.Duration
	if l.delay != nil {
		delay = l.delay(l.random, &stamp)
	}
	partition := uint32(id[1])<<8 | uint32(id[2])
	for field := 0; l.byField && field < 2; field++ {
		one := [3]point.Value{point.Missing, point.Missing, point.Missing}
		one[field], values[field] = values[field], point.Missing
		l.entry.Add(partition, id, stamp, one[:])
	}
	l.after(delay).Add(partition, id, stamp, values[:l.fields])
	if l.resent && l.clock.elapsed < 8*time.Minute && crc32.ChecksumIEEE(id)%16 == 0 {
		l.after(4*time.Minute).Add(partition, id, stamp, values[:l.fields])
	}
}

// after returns the points that come so much later.
func (l *life) after(delay time.Duration) *batch.Points {
	if delay <= time.Second {
		return &l.entry
	}
	second := (l.clock.elapsed + delay).Truncate(time.Second)
	if l.delayed[second] == nil {
		l.delayed[second] = &batch.Points{Fields: l.fields}
	}
	return l.delayed[second]
}

func (l *life) send(pts *batch.Points) {
	l.outcomes = slices.Grow(l.outcomes[:0], pts.Len())[:pts.Len()]
	l.call = pts.AppendRecords(l.call[:0])
	l.encode += threadTime(func() {
		l.bundles = sheet.AppendCall(l.bundles[:0], l.call)
		check(l.received.Read(l.bundles))
		l.logged = l.received.AppendNumbered(l.logged[:0], l.window, nil)
	})
	l.logBytes += int64(len(l.logged))
	took := threadTime(func() {
		check(l.sheets.Decode(l.logged))
		_, err := l.window.Apply(&l.sheets, l.outcomes)
		check(err)
	})
	l.follow += threadTime(func() {
		check(l.sheets.Decode(l.logged))
		_, err := l.follower.Apply(&l.sheets, l.outcomes)
		check(err)
	})
	if pts.Len() > 0 && slices.Max(l.outcomes) > point.Repeat {
		l.Fatal("a point was refused")
	}
	l.points, l.apply, l.slowest = l.points+int64(pts.Len()), l.apply+took, max(l.slowest, took)
	pts.Reset(l.fields)
}

func (l *life) checkpoint() {
	flushAlone(l.follower)
	l.follower.RaiseFloor(l.window.Floor())
	stats := l.window.Stats()
	l.peakMemory, l.peakDisk = max(l.peakMemory, stats.MemoryBytes), max(l.peakDisk, stats.DiskBytes)
	l.flush += threadTime(func() {
		l.state = flushAlone(l.window)
		for worked, err := true, error(nil); worked; check(err) {
			worked, err = l.window.Maintain()
		}
	})
}

// live applies the batches that are due in a stretch of time.
func (l *life) live(until time.Duration) {
	var id []byte
	from, longDecimals := l.clock.elapsed, l.fleet.Config().LongDecimals
	for _, b := range l.fleet.Schedule(fleet.Whole) {
		if b.Due < from || b.Due >= until {
			continue
		}
		for l.clock.elapsed = b.Due; l.busyAt < b.Due; l.busyAt += time.Millisecond {
			if l.busy {
				l.add([]byte("r00/busy"), benchStart+int64(l.busyAt), [3]uint64{2300, uint64(l.random.IntN(900)), 200}, [3]float64{})
			}
			if late := l.delayed[l.busyAt]; late != nil {
				l.send(late)
				delete(l.delayed, l.busyAt)
			}
		}
		for report := range l.fleet.Reports(b.ID) {
			var floats [3]float64
			if longDecimals {
				floats = report.Values()
			}
			id = report.Meter.AppendID(id[:0])
			l.add(id, report.Stamp(), report.Scaled(), floats)
		}
		if l.entry.Len() >= entryPoints {
			l.send(&l.entry)
			l.window.RaiseFloor(benchStart + int64((l.clock.elapsed - benchWindow).Truncate(30*time.Second)))
			if l.window.Urgency(false, 0) != Content {
				l.checkpoint()
			}
		}
	}
	l.clock.elapsed = until
}

// scan returns the time that a scan takes, and how many rows it has.
func (l *life) scan(sel point.Selector, visit func(*point.Series) error) (took time.Duration, rows float64) {
	took = threadTime(func() {
		snapshot := l.window.Snapshot()
		defer snapshot.Release()
		check(block.Each(snapshot.Scan(sel), func(s *point.Series) error {
			rows += float64(len(s.Times))
			return visit(s)
		}))
	})
	return took, rows
}

// seal returns the median time that making a block takes.
//
//go:noinline
func (l *life) seal(span point.Selector) time.Duration {
	var times [5]time.Duration
	for i := range times {
		times[i] = threadTime(func() {
			snapshot := l.window.Snapshot()
			defer snapshot.Release()
			check(block.Each(snapshot.ScanColumns(span), block.NewWriter[block.Columns](io.Discard, l.fields).Add))
		})
	}
	slices.Sort(times[:])
	return times[len(times)/2]
}

func (l *life) reportReads() {
	l.setCached(true)
	ignore := func(*point.Series) error { return nil }
	span := point.Selector{From: benchStart, To: benchStart + int64(5*time.Minute)}
	took, rows := l.scan(span, ignore)
	l.ReportMetric(float64(took)/rows, "scan-ns/point")
	l.ReportMetric(float64(l.seal(span))/rows, "seal-ns/point")
	took, rows = l.scan(point.Selector{To: math.MaxInt64, Newest: true}, ignore)
	l.ReportMetric(float64(took)/rows, "latest-ns/meter")
	l.reportSum()
	l.reportSmall()
}

// reportSmall times small queries, with the window's files in the page cache and without.
func (l *life) reportSmall() {
	ids := l.fleet.Roster(fleet.Whole, 1).IDs()
	for name, choose := range map[string]func(sel *point.Selector, first int){
		"one":        func(sel *point.Selector, first int) { sel.Meters = ids[first:][:1] },
		"neighbours": func(sel *point.Selector, first int) { sel.Meters = ids[first:][:20] },
		"prefix":     func(sel *point.Selector, first int) { sel.Keys = point.KeyRange{Start: ids[first], End: ids[first+10]} },
		"listed": func(sel *point.Selector, first int) {
			for i := range 20 {
				sel.Meters = append(sel.Meters, ids[first/20+i*(len(ids)/20)])
			}
		},
	} {
		for _, cache := range []string{"cached", "uncached"} {
			times := make([]time.Duration, 101)
			l.setCached(cache == "cached")
			for i := range times {
				sel := point.Selector{From: l.clock.Now() - int64(6*time.Minute), To: math.MaxInt64}
				choose(&sel, l.random.IntN(len(ids)-20))
				times[i], _ = l.scan(sel, func(*point.Series) error { return nil })
			}
			slices.Sort(times)
			l.ReportMetric(times[len(times)/2].Seconds()*1e6, name+"-"+cache+"-µs")
		}
	}
}

func (l *life) setCached(cached bool) { setCached(l.cfg.FS.(disk.OS), l.state, cached) }

// setCached brings the files of a state into the page cache, or drops them from it.
func setCached(dir disk.OS, state State, cached bool) {
	for _, name := range state.Files() {
		file, err := os.Open(filepath.Join(string(dir), name))
		check(err)
		if cached {
			_, err = io.Copy(io.Discard, file)
		} else {
			err = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		}
		check(errors.Join(err, file.Close()))
	}
}

// reportSum adds up the load by 5 minutes.
func (l *life) reportSum() {
	const step = int64(5 * time.Minute)
	sel := point.Selector{To: math.MaxInt64, Skip: point.AllFields &^ point.FieldSet(0).With(1)}
	sums := block.NewSums(l.fields, sel.Skip, func(t int64) (start, end int64) { return t - t%step, t - t%step + step }, func(int) error { return nil })
	snapshot := l.window.Snapshot()
	defer snapshot.Release()
	took := threadTime(func() { check(snapshot.Sum(sel, nil, 0, 1, sums)) })
	var rows int64
	for _, step := range sums.Steps() {
		rows += step.Count
	}
	l.ReportMetric(float64(took)/float64(rows), "sum-ns/point")
}

// BenchmarkWindow fills a window, through a heatwave, and then reads it, and opens it again.
func BenchmarkWindow(b *testing.B) {
	for _, s := range shapes {
		b.Run(s.name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			l := newLife(b, s)
			l.live(*benchLength)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(l.encode)/float64(l.points), "encode-ns/point")
			b.ReportMetric(float64(l.logBytes)/float64(l.points), "log-B/point")
			b.ReportMetric(float64(l.apply)/float64(l.points), "apply-ns/point")
			b.ReportMetric(float64(l.follow)/float64(l.points), "follow-ns/point")
			b.ReportMetric(float64(l.flush)/float64(l.points), "flush-ns/point")
			b.ReportMetric(l.slowest.Seconds()*1e3, "slowest-apply-ms")
			b.ReportMetric(float64(l.peakMemory)/float64(l.fleet.Config().Meters), "memory-B/meter")
			b.ReportMetric(float64(l.peakDisk)/float64(l.fleet.Config().Meters), "disk-B/meter")
			b.ReportMetric(float64(l.window.Stats().BytesWritten)/float64(l.points), "written-B/point")
			l.reportReads()
			l.send(&l.entry)
			l.checkpoint()
			l.window.Close()
			l.setCached(true)
			b.ReportMetric(float64(threadTime(func() {
				l.open()
				l.send(&l.entry)
			}))/float64(l.fleet.Config().Meters), "open-ns/meter")
			l.points, l.apply = 0, 0
			l.live(*benchLength + 30*time.Second)
			b.ReportMetric(float64(l.apply)/float64(l.points), "reopened-apply-ns/point")
			l.window.Close()
		})
	}
}
