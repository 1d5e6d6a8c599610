package main

import (
	"context"
	"fmt"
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
	encode(dst []byte, f *fleet.Fleet, batch fleet.BatchID) []byte
	write(ctx context.Context, body []byte) error
	// deferral is how long after its stamp a point may still cause work.
	deferral() time.Duration
	read(ctx context.Context, meter string, from, to time.Time) ([]reading, error)
	// diskBytes is the size of one copy of the data, without a write-ahead log.
	diskBytes(ctx context.Context) (float64, error)
}

type result struct {
	points, meters       float64
	writing              time.Duration
	writeCPU, settledCPU float64
	resident, disk       float64
	acks, reads          bench.Percentiles
}

const tableHead = "| System | Points/s | Points per CPU-second, writing | The same, settled | Ack p50 / p99 ms | Peak memory, B a meter | Disk, B a point | Read p50 / p99 ms |\n" +
	"|---|--:|--:|--:|--:|--:|--:|--:|"

func (r result) row(name string) string {
	return fmt.Sprintf("| %s | %.0f k | %.0f k | %.0f k | %.0f / %.0f | %.0f | %.1f | %.2f / %.2f |", name,
		r.points/r.writing.Seconds()/1e3, r.points/r.writeCPU/1e3, r.points/r.settledCPU/1e3,
		r.acks.P50, r.acks.P99, r.resident/r.meters, r.disk/r.points, r.reads.P50, r.reads.P99)
}

func runTrial(ctx context.Context, s setup, under system) (r result, err error) {
	f, err := fleet.New(s.fleet)
	if err != nil {
		return r, err
	}
	dir, err := os.MkdirTemp(s.dir, "peers-")
	if err != nil {
		return r, err
	}
	defer os.RemoveAll(dir)
	defer under.stop()
	pids, err := under.start(ctx, s, dir)
	if err != nil {
		return r, err
	}
	began, before := time.Now(), cpuSeconds(pids)
	f.StartAt(began.Add(-s.fleet.Duration))
	if err := r.load(ctx, f, under, s.connections); err != nil {
		return r, err
	}
	r.writing, r.writeCPU = time.Since(began), cpuSeconds(pids)-before
	settle(ctx, pids, began.Add(under.deferral()))
	r.settledCPU, r.resident, r.meters = cpuSeconds(pids)-before, peakResident(pids), float64(s.fleet.Meters)
	if r.disk, err = under.diskBytes(ctx); err != nil {
		return r, err
	}
	r.reads, err = readBack(ctx, f, under)
	return r, err
}

// load sends every batch, each as soon as a connection is free.
func (r *result) load(ctx context.Context, f *fleet.Fleet, under system, connections int) error {
	senders, ctx := errgroup.WithContext(ctx)
	senders.SetLimit(connections)
	var mu sync.Mutex
	var waits []time.Duration
	for _, batch := range f.Schedule(fleet.Whole) {
		if ctx.Err() != nil {
			break
		}
		senders.Go(func() error {
			body, points := under.encode(make([]byte, 0, 100*f.Config().BatchPoints), f, batch.ID), 0
			for range f.Reports(batch.ID) {
				points++
			}
			began := time.Now()
			err := under.write(ctx, body)
			mu.Lock()
			defer mu.Unlock()
			waits, r.points = append(waits, time.Since(began)), r.points+float64(points)
			return err
		})
	}
	err := senders.Wait()
	r.acks = bench.PercentilesOf(waits)
	return err
}

func settle(ctx context.Context, pids []int, notBefore time.Time) {
	bench.Sleep(ctx, time.Until(notBefore))
	for deadline := time.Now().Add(maxSettling); time.Now().Before(deadline); {
		before := cpuSeconds(pids)
		if bench.Sleep(ctx, quietFor); cpuSeconds(pids)-before < quietCores*quietFor.Seconds() || ctx.Err() != nil {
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
