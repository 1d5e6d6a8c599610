package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-grid/wattshed/internal/command/bench"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

const (
	readMeters = 1000
	// A system has settled once it uses under quietCores for quietFor.
	quietCores  = 0.15
	quietFor    = 5 * time.Second
	maxSettling = 5 * time.Minute
)

// reading is a point in milliseconds and in units of each field's resolution.
type reading struct {
	stamp  int64
	scaled [3]uint64
}

func newReading(stamp int64, values [3]float64) reading {
	r := reading{stamp: stamp}
	for i, value := range values {
		r.scaled[i] = uint64(math.Round(value * math.Pow10(fleet.Decimals[i])))
	}
	return r
}

// system is one store under test.
type system interface {
	// start returns the ids of the server processes. Stop is called even if it fails.
	start(ctx context.Context, s setup, dir string) ([]int, error)
	stop()
	url() string
	// writePoints is how many points a write must have before no further batch is joined to it.
	writePoints() int
	encode(dst []byte, f *fleet.Fleet, batch fleet.BatchID) []byte
	write(ctx context.Context, body []byte) error
	// deferral is how long after its stamp a point may still cause work.
	deferral() time.Duration
	read(ctx context.Context, meter string, from, to time.Time) ([]reading, error)
	// total adds up the whole fleet's load.
	total(ctx context.Context, from, to time.Time, step time.Duration) (totals, error)
	// latest writes each meter's last reading as CSV.
	latest(ctx context.Context, out io.Writer) (csvLayout, error)
	// label takes each meter's feeder as CSV, and sumByFeeder writes the sum of the load for each feeder and step as CSV.
	label(ctx context.Context, table []byte) error
	sumByFeeder(ctx context.Context, from, to time.Time, step time.Duration, out io.Writer) error
	// diskBytes is the size of one copy of the data, without a write-ahead log.
	diskBytes(ctx context.Context) (float64, error)
}

type result struct {
	points, meters          float64
	writing                 time.Duration
	writeCPU, settledCPU    float64
	resident, disk          float64
	acks, reads             bench.Percentiles
	totals                  [len(stepIntervals)]cost
	latest                  cost
	feederSums, feederLoads cost
}

const tableHead = "| System | Points/s | Points per CPU-second, writing | The same, settled | Ack p50 / p99 ms | Peak memory, B a meter | Disk, B a point | Read p50 / p99 ms |" +
	" Fleet's load by 20 reports, ms; CPU-seconds | By 7 reports | Latest of all | Sums by feeder | Load by feeder |\n" +
	"|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|"

func (r result) row(name string) string {
	return fmt.Sprintf("| %s | %.0f k | %.0f k | %.0f k | %.0f / %.0f | %.0f | %.1f | %.2f / %.2f | %v | %v | %v | %v | %v |", name,
		r.points/r.writing.Seconds()/1e3, r.points/r.writeCPU/1e3, r.points/r.settledCPU/1e3,
		r.acks.P50, r.acks.P99, r.resident/r.meters, r.disk/r.points, r.reads.P50, r.reads.P99, r.totals[0], r.totals[1], r.latest, r.feederSums, r.feederLoads)
}

// runTrial prints the system's row.
func runTrial(ctx context.Context, s setup, name string) error {
	f, err := fleet.New(s.fleet)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(s.dir, "peers-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	under, r := systems[name](), result{meters: float64(s.fleet.Meters)}
	defer under.stop()
	pids, err := under.start(ctx, s, dir)
	if err != nil {
		return err
	}
	began, before := time.Now(), cpuSeconds(pids)
	lastStamp := began
	if s.live {
		lastStamp = began.Add(s.fleet.Duration)
	}
	f.StartAt(lastStamp.Add(-s.fleet.Duration))
	if err := r.load(ctx, f, under, s); err != nil {
		return err
	}
	r.writing, r.writeCPU = time.Since(began), cpuSeconds(pids)-before
	want := sync.OnceValue(func() truth { return truthOf(f) })
	go want()
	if s.sealed {
		bench.Sleep(ctx, time.Until(lastStamp.Add(under.deferral())))
	}
	settle(ctx, pids)
	r.settledCPU, r.resident = cpuSeconds(pids)-before, peakResident(pids)
	r.disk, err = under.diskBytes(ctx)
	if err != nil {
		return err
	}
	if err := r.askFleetwide(ctx, f, want(), under, pids); err != nil {
		return err
	}
	if s.feeders {
		if err := r.askByFeeder(ctx, f, under, pids); err != nil {
			return err
		}
	}
	r.reads, err = readBack(ctx, f, under)
	if err != nil {
		return err
	}
	fmt.Println(r.row(name))
	if s.linger > 0 {
		log.Printf("%s is at %s, in processes %v", name, under.url(), pids)
		bench.Sleep(ctx, s.linger)
	}
	return nil
}

// load sends every batch, each as soon as a connection is free and, in a live trial, the batch is due.
func (r *result) load(ctx context.Context, f *fleet.Fleet, under system, s setup) error {
	senders, ctx := errgroup.WithContext(ctx)
	senders.SetLimit(s.connections)
	var mu sync.Mutex
	var waits []time.Duration
	for rest := f.Schedule(fleet.Whole); len(rest) > 0 && ctx.Err() == nil; {
		joined, points := 0, 0
		for ; joined < len(rest) && points < under.writePoints(); joined++ {
			for range f.Reports(rest[joined].ID) {
				points++
			}
		}
		batches := rest[:joined]
		rest, r.points = rest[joined:], r.points+float64(points)
		if s.live {
			bench.Sleep(ctx, time.Until(f.Config().Start.Add(batches[joined-1].Due)))
		}
		senders.Go(func() error {
			body := make([]byte, 0, 100*points)
			for _, batch := range batches {
				body = under.encode(body, f, batch.ID)
			}
			began := time.Now()
			err := under.write(ctx, body)
			mu.Lock()
			defer mu.Unlock()
			waits = append(waits, time.Since(began))
			return err
		})
	}
	err := senders.Wait()
	r.acks = bench.PercentilesOf(waits)
	return err
}

func settle(ctx context.Context, pids []int) {
	for deadline := time.Now().Add(maxSettling); time.Now().Before(deadline); {
		before := cpuSeconds(pids)
		bench.Sleep(ctx, quietFor)
		if cpuSeconds(pids)-before < quietCores*quietFor.Seconds() || ctx.Err() != nil {
			return
		}
	}
}

// readBack times the reading of random meters, one at a time, and fails on any difference from what was sent.
func readBack(ctx context.Context, f *fleet.Fleet, under system) (bench.Percentiles, error) {
	roster := f.Roster(fleet.Whole, min(1, readMeters/float64(f.Config().Meters)))
	from, to := f.Span()
	var waits []time.Duration
	for i, id := range roster.IDs() {
		var want []reading
		for report := range roster.Meter(i).Reports(from.UnixNano(), to.UnixNano()) {
			want = append(want, reading{report.Stamp() / 1e6, report.Scaled()})
		}
		began := time.Now()
		got, err := under.read(ctx, id, from, to)
		waits = append(waits, time.Since(began))
		if err != nil {
			return bench.Percentiles{}, err
		}
		if !slices.Equal(got, want) {
			return bench.Percentiles{}, fmt.Errorf("meter %s reads back as %v, not %v", id, got, want)
		}
	}
	return bench.PercentilesOf(waits), nil
}
