package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/bench"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/command/bench/testbed"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/sim/plant"
)

const (
	bytesPerCore = 4 << 30
	// Queries go to the audited meters. So few are audited that the meters of a list share no page.
	auditShare = 0.002
)

// plan describes one run. Its costs are taken from the end of the warm-up on, over a whole number of its stages' periods.
type plan struct {
	name           string
	config         bench.Config
	warmup, sample time.Duration
	settings       []string
	edits          []plant.Edit
	pageCache      int64 // 0 for no limit
}

// fleetRun is the heatwave at real speed. Its sample has two flushes of each group.
func (s *setup) fleetRun() plan {
	sample := 90 * time.Second
	if s.brief {
		sample /= 2
	}
	p := s.planFor("fleet", 45*time.Second, sample, "--partitions=2000")
	p.config.Warmup = 20 * time.Second // Every meter is new in the first interval.
	p.config.Fleet.HeatAt, p.config.Fleet.HeatFor = p.config.Warmup, p.config.Fleet.Duration-p.config.Warmup
	return p
}

// flushesFaster shortens the longest time between flushes.
func flushesFaster(speed int) plant.Edit {
	const period = "maxFlushPeriod = 45 * time.Second"
	return plant.Edit{File: "storage/hot/window/window.go", Old: period, New: fmt.Sprint(period, " / ", speed)}
}

// hoursAsMinutes shortens the spans that the formats and the levels of merging fix. Without that, a fast run would recode what a real one
// copies, and would never reach the largest blocks. Its day has two hours, so a handover's cost for each meter counts twelve times over.
var hoursAsMinutes = []plant.Edit{
	flushesFaster(60),
	{File: "storage/block/totals.go", Old: "int64(5 * time.Minute)", New: "int64(5 * time.Second)"},
	{File: "storage/block/writer.go", Old: "int64(time.Hour)", New: "int64(time.Minute)"},
	{File: "storage/column/packed.go", Old: "int64(10 * time.Minute)", New: "int64(10 * time.Second)"},
	{File: "storage/summary/cells.go", Old: "int64(15 * time.Minute)", New: "int64(15 * time.Second)"},
	{File: "storage/summary/cells.go", Old: "[day / quarter]bool", New: "[96]bool"},
	{File: "storage/summary/cells.go", Old: "q%(day/quarter)", New: "q%96"},
	{File: "storage/summary/format.go", Old: "int64(time.Hour), int64(24 * time.Hour)", New: "int64(time.Minute), int64(2 * time.Minute)"},
	{File: "storage/summary/format.go", Old: "slabBuckets = 96", New: "slabBuckets = 24"},
	{File: "storage/summary/format.go", Old: "w.To-w.From <= 2*w.slab()", New: "w.To-w.From < 2*w.slab()"},
	// A follower's copies are too small to leave the page cache as they are written.
	{File: "seam/disk/sealed.go", Old: "name = sealedName(w.stem,", New: "w.sink.synced = -sealedSyncBytes\nif w.sink.uncached {\n_ = w.SyncIfDue()\n}\nname = sealedName(w.stem,"},
	// The page cache is as scarce as at full size, though the stores cannot tell.
	{File: "role/store/budget.go", Old: "ExpectPageCache(memory - report.Usage.MemoryBytes)", New: "ExpectPageCache(0)"},
	{File: "seam/admit/class.go", Old: "lateAfter = 20 * time.Second", New: "lateAfter = 20 * time.Second / 60"},
	{File: "storage/hot/sealed/limits.go", Old: "\treturn l\n", New: "\tl.Spans = []int64{l.Spans[0], int64(time.Minute), int64(2 * time.Minute)}\n\treturn l\n"},
	{File: "storage/cold/ages.go", Old: "\treturn a\n", New: "\ta.widths, a.scrub = []int64{int64(2 * time.Minute), int64(4 * time.Minute)}, month\n\treturn a\n"},
}

// lifeRun follows points to the cold tier at about sixty times the speed. The first whole handover comes by the end of its warm-up, and its
// sample has two of them and one merge of segments. It runs at the fleet's usual rate, since the later stages may put a heatwave off.
func (s *setup) lifeRun() plan {
	const interval = 255 * time.Millisecond
	warmup, sample := 195*time.Second, 240*time.Second
	if s.brief {
		warmup, sample = 30*time.Second, 60*time.Second
	}
	p := s.planFor("life", warmup, sample,
		"--partitions=200", "--late-window=15s", "--hot-retention=75s", "--cold-bucket=5s", "--cold-retention=1h")
	speed := float64(s.fleet.Interval) / float64(interval)
	f := &p.config.Fleet
	f.Meters, f.Interval, f.MaxDelay = int(float64(f.Meters)/speed), interval, 10*time.Second
	p.config.Warmup, p.config.Speed, p.edits = bench.Window, speed, hoursAsMinutes
	p.pageCache = int64(max(1, s.freeBytes()/speed))
	return p
}

// shortRun has three stores of tools/scale/main.plan, whose windows are short, at three times the speed. A file then holds few points of each meter.
func (s *setup) shortRun() plan {
	const speed, meters = 3, 1_300_000
	p := s.planFor("short", 80*time.Second, 60*time.Second, "--partitions=200", "--late-window=1m", "--hot-retention=80s", "--cold-bucket=20s")
	f := &p.config.Fleet
	f.Meters, f.Interval, f.MaxDelay = meters, 5010*time.Millisecond, 40*time.Second
	p.config.Warmup, p.config.Speed, p.config.QueryRate = bench.Window, speed, s.queryRate/10
	p.edits = []plant.Edit{flushesFaster(speed)}
	return p
}

// freeBytes returns what the servers' resident memory leaves for the page cache.
func (s *setup) freeBytes() float64 {
	return max(0, float64(len(s.cpus))*bytesPerCore-s.meterBytes*float64(s.fleet.Meters))
}

func (s *setup) planFor(name string, warmup, sample time.Duration, settings ...string) plan {
	collectors := s.fleet.BatchPoints == 0
	config := bench.Config{
		Fleet: s.fleet, Shard: fleet.Whole, Pooled: collectors, QueryRate: s.queryRate, Cores: float64(len(s.cpus)),
		AuditShare: auditShare, Progress: os.Stderr,
	}
	config.Fleet.Duration, config.Fleet.Shuffle = warmup+sample+time.Second, collectors
	return plan{name: name, config: config, warmup: warmup, sample: sample, settings: settings}
}

// result is what a run showed.
type result struct {
	*bench.Report
	name string
	// costs has each stage's nanoseconds a point, over all processes.
	costs map[string]float64
	// filed has the bytes a point of each kind of file.
	filed map[string]float64
	sent  traffic
	// rate is the points a second, and written and read are the disk's bytes a point, during the sample.
	rate, written, read float64
}

func (r *result) failure() error {
	if r == nil || r.Err() == nil {
		return nil
	}
	return fmt.Errorf("the %s run: %w: %q %q", r.name, r.Err(), r.Broken, r.Missed)
}

// program returns the path of a run's program, which it builds unless that is there.
func (s *setup) program(p plan) (string, error) {
	dir := filepath.Join(s.programs, p.name)
	path := filepath.Join(dir, "wattshed")
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	root := filepath.Join(s.source, "internal")
	// An earlier release may lack what an edit is about. A test holds them all against the present sources.
	edits := slices.DeleteFunc(slices.Clone(p.edits), func(e plant.Edit) bool {
		_, err := plant.NewTree(root, []plant.Edit{e})
		if err != nil {
			log.Print("leaving an edit out: ", err)
		}
		return err != nil
	})
	tree, err := plant.NewTree(root, edits)
	if err = errors.Join(err, os.MkdirAll(dir, 0o777)); err != nil {
		return "", err
	}
	return path, tree.BuildProgram(dir, "../cmd/wattshed")
}

// run returns nil for a run that was not asked for.
func (s *setup) run(ctx context.Context, p plan) (_ *result, err error) {
	if s.only != "" && s.only != p.name {
		return nil, nil
	}
	program, err := s.program(p)
	if err != nil || s.buildOnly {
		return nil, err
	}
	cluster := local.Config{Binary: program, Dir: s.dir, CPUs: s.cpus, Settings: p.settings}
	bed, err := testbed.Start(ctx, cluster, &p.config.Fleet)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, bed.Remove()) }()
	return s.drive(ctx, p, bed)
}

func (s *setup) drive(ctx context.Context, p plan, bed *testbed.Testbed) (*result, error) {
	var used usage
	unsampled := errors.New("the writes ended within the warm-up")
	p.config.Beside = append(p.config.Beside, func(writing context.Context) {
		if bench.Sleep(writing, p.warmup) {
			used, unsampled = sample(ctx, bed, p.sample)
		}
	})
	if p.pageCache > 0 {
		p.config.Beside = append(p.config.Beside, bed.LimitPageCache(p.pageCache))
	}
	report, err := bed.Run(ctx, p.config)
	if err = errors.Join(err, unsampled); err != nil {
		return nil, err
	}
	report.Print(os.Stderr)
	report.PrintVerdict(os.Stderr)
	points := report.Rate * p.sample.Seconds()
	r := &result{Report: report, name: p.name, costs: map[string]float64{}, rate: report.Rate, written: used.written / points, read: used.read / points}
	for stage, nanoseconds := range used.byStage(max(1, p.config.Speed)) {
		r.costs[stage] = nanoseconds / points
	}
	r.filed, r.sent = map[string]float64{}, used.sent.per(points)
	for kind, bytes := range used.filed {
		r.filed[kind] = bytes / points
	}
	if s.profiles != "" {
		err = used.save(filepath.Join(s.profiles, p.name+".pprof"))
	}
	return r, err
}
