// Package autopilot runs the autopilot on real processes under a simulated fleet. The tests check where it
// ends up, and the benchmarks how soon it gets there.
package autopilot

import (
	"context"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/command/bench/testbed"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func TestMain(m *testing.M) { localtest.Main(m) }

const (
	// even is the most that the busiest store may have, as a multiple of the mean.
	even = 1.25
	// period is the time between a meter's reports. Load is judged over a whole one.
	period = 15 * time.Second
	// auditedMeters bounds the audit of a large fleet.
	auditedMeters = 100_000
	// headStart lets the fleets get ready before they are due.
	headStart = 2 * time.Second
)

// A trial is a cluster with its traffic, and a record of what each store applied.
type trial struct {
	testing.TB
	bed    *testbed.Testbed
	client *client.Client
	fleet  fleet.Config
	tasks  sync.WaitGroup

	readings   []reading
	schemes    []client.Scheme
	partitions []client.Partition
}

type reading struct {
	at      time.Duration
	applied map[string]float64
}

// newFleet returns a fleet whose batches are small enough for a few seconds' load to be smooth.
func newFleet(meters int, duration time.Duration) fleet.Config {
	config := fleet.Defaults()
	config.Meters, config.BatchPoints, config.Duration, config.IDPrefix = meters, max(meters/5000, 60), duration, "m/"
	return config
}

// start forms a cluster. With one partition it gets no sample of the fleet's ids.
func start(t testing.TB, stores, partitions int, config fleet.Config, settings ...string) *trial {
	if _, isTest := t.(*testing.T); isTest {
		breadth.FullOnly(t, "it plays a fleet for up to two minutes")
	}
	sampled := &config
	if partitions == 1 {
		sampled = nil
	}
	settings = append(settings, fmt.Sprint("--partitions=", partitions))
	bed, err := testbed.Start(t.Context(), local.Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Stores: stores, Settings: settings}, sampled)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(bed.Close)
	config.Start = time.Now().Add(headStart)
	return &trial{TB: t, bed: bed, client: localtest.Client(t, bed.Cluster), fleet: config}
}

// at does something beside the run, that long after its start.
func (t *trial) at(offset time.Duration, do func(context.Context) error) {
	t.tasks.Go(func() {
		time.Sleep(time.Until(t.fleet.Start.Add(offset)))
		if err := do(t.Context()); err != nil {
			t.Error(err)
		}
	})
}

// send adds a fleet to the run, and audits it afterwards.
func (t *trial) send(config fleet.Config) {
	t.at(config.Start.Sub(t.fleet.Start)-headStart, func(ctx context.Context) error {
		report, err := t.bed.Run(ctx, bench.Config{Fleet: config, Shard: fleet.Whole, QueryRate: 2, AuditShare: min(1, auditedMeters/float64(config.Meters))})
		if err == nil && len(report.Broken) > 0 {
			err = fmt.Errorf("fleet %s: %s", config.IDPrefix, strings.Join(report.Broken, "; "))
		}
		return err
	})
}

// run plays the trial to its end and stops the cluster.
func (t *trial) run() {
	t.send(t.fleet)
	for end := t.fleet.Start.Add(t.fleet.Duration); time.Now().Before(end); time.Sleep(time.Second / 2) {
		r := reading{time.Since(t.fleet.Start), map[string]float64{}}
		for _, store := range t.bed.WithRole(cluster.Store) {
			r.applied[store.Name] = t.applied(store)
		}
		t.readings = append(t.readings, r)
	}
	line, err := t.client.Schemes(t.Context(), time.Time{}, time.Time{})
	if err == nil {
		t.partitions, err = t.client.Partitions(t.Context(), time.Time{}, time.Time{})
	}
	t.tasks.Wait()
	t.bed.Close()
	if err != nil {
		t.Fatal(err)
	}
	t.schemes = line.Schemes[1:]
	var history strings.Builder
	for _, s := range t.schemes {
		fmt.Fprintf(&history, "\n%5.1f s: -%d +%d: %s", s.Effective.Sub(t.fleet.Start).Seconds(), len(s.Ends), len(s.Begins), s.Reason)
	}
	t.Log(history.String())
}

var appliedPattern = regexp.MustCompile(`(?m)^wattshed_points_applied_total (\S+)`)

// applied asks the store itself, since control's figure is up to a second old. A store that is still starting
// has applied nothing.
func (t *trial) applied(store *local.Process) (points float64) {
	body, err := t.client.Node(store.HTTP).Get(t.Context(), "/metrics")
	if err != nil {
		return 0
	}
	defer body.Close()
	text, _ := io.ReadAll(body)
	if match := appliedPattern.FindSubmatch(text); match != nil {
		points, _ = strconv.ParseFloat(string(match[1]), 64)
	}
	return points
}

// shares returns what each store applied in a span of time, as a multiple of the mean.
func (t *trial) shares(from, length time.Duration) map[string]float64 {
	applied := func(at time.Duration) map[string]float64 {
		i, _ := slices.BinarySearchFunc(t.readings, at, func(r reading, at time.Duration) int { return int(r.at - at) })
		return t.readings[max(i-1, 0)].applied
	}
	before, shares, total := applied(from), maps.Clone(applied(from+length)), 0.0
	for name := range shares {
		shares[name] -= before[name]
		total += shares[name]
	}
	for name := range shares {
		shares[name] *= float64(len(shares)) / total
	}
	return shares
}

func (t *trial) busiest(from, length time.Duration) float64 {
	return slices.Max(slices.Collect(maps.Values(t.shares(from, length))))
}

func (t *trial) wantBalanceBefore(end time.Duration) {
	t.Helper()
	if !(t.busiest(end-period, period) <= even) {
		t.Errorf("in the period before %v the stores' shares were %.2v", end, t.shares(end-period, period))
	}
}

// schemesIn counts the schemes that came into force in a span of time.
func (t *trial) schemesIn(from, to time.Duration) (count int) {
	for _, s := range t.schemes {
		if at := s.Effective.Sub(t.fleet.Start); from <= at && at < to {
			count++
		}
	}
	return count
}

// partitionsAt counts the partitions in force.
func (t *trial) partitionsAt(offset time.Duration) (count int) {
	for _, p := range t.partitions {
		if p.Holds(p.Start, t.fleet.Start.Add(offset)) {
			count++
		}
	}
	return count
}
