package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// steadyRuns is how many queries in a row show what one costs the stores.
const steadyRuns = 10

// trial is one kind of query and its timings.
type trial struct {
	name       string
	ask        func(meter int) question
	cold, warm []time.Duration
	bytes      int64
	// These are the reads of the bucket in all the runs with cold caches, and the reads and the stores' processor time in
	// steadyRuns.
	coldReads, steadyReads, steadySeconds float64
}

func (t *trial) Write(p []byte) (int, error) {
	t.bytes += int64(len(p))
	return len(p), nil
}

// rounds returns the trials in sets that can share one restart, since they read almost nothing in common.
func (s *served) rounds() [][]*trial {
	stepped := func(q question, step time.Duration) question {
		q.aggregate, q.Step = true, step
		return q
	}
	return [][]*trial{{
		{name: "One meter, 7 days raw", ask: func(meter int) question { return oneMeter(meter, s.End.Add(-7*day), s.End) }},
		{name: "A region, a cold day by 15 minutes", ask: func(meter int) question {
			from := s.oldest().Add(time.Duration(meter%(s.Days-2*fullRateDays)) * day)
			return stepped(s.underPrefix(meter, 3, from, from.Add(day)), 15*time.Minute)
		}},
		{name: "One meter, all history by day", ask: func(meter int) question { return stepped(oneMeter(meter, s.oldest(), s.End), day) }},
	}, {
		{name: "A region, the last 24 hours by 15 minutes", ask: func(meter int) question {
			return stepped(s.underPrefix(meter, 3, s.End.Add(-day), s.End), 15*time.Minute)
		}},
		{name: "One meter, all history as stored", ask: func(meter int) question { return oneMeter(meter, s.oldest(), s.End) }},
	}, {
		{name: "500 scattered meters, a cold day by the hour", ask: func(meter int) question {
			from := s.oldest().Add(time.Duration(meter%(s.Days-2*fullRateDays)) * day)
			return stepped(s.scattered(meter, 500, from, from.Add(day)), time.Hour)
		}},
	}}
}

// measure times each query to the last byte of its answer: first on stores that have just started, with their
// files dropped from the page cache, and then again for another meter.
func measure(ctx context.Context, o options) error {
	s, err := serve(ctx, o, o.coldDelay)
	if err != nil {
		return err
	}
	defer s.cluster.Close()
	rng, rounds := rand.New(rand.NewPCG(5, 6)), s.rounds()
	var restarts []time.Duration
	for _, trials := range slices.Repeat(rounds, o.samples) {
		took, err := s.restartStores(ctx)
		restarts = append(restarts, took)
		for _, t := range trials {
			err = cmp.Or(err, s.during(ctx, "cold_reads_total", &t.coldReads, func() error { return s.time(ctx, t, rng.IntN(s.Meters), &t.cold) }))
		}
		for _, t := range trials {
			err = cmp.Or(err, s.time(ctx, t, rng.IntN(s.Meters), &t.warm))
		}
		if err != nil {
			return err
		}
	}
	if err := await("the stores to fall quiet", func() (bool, error) { return s.quiet(ctx, o.quietCores) }); err != nil {
		return err
	}
	fmt.Println("| Query | Answer | Cold reads: cold caches; steady | Stores' processor time | Cold caches: p50, p99, worst | Warm: p50, p99, worst |")
	fmt.Println("|---|---|---|---|---|---|")
	for _, t := range slices.Concat(rounds...) {
		n, size := float64(o.samples), t.bytes/int64(2*o.samples)
		if err := s.repeat(ctx, t, rng, steadyRuns); err != nil {
			return err
		}
		fmt.Printf("| %s | %d kB | %.0f; %.0f | %.0f ms | %s | %s |\n", t.name, size/1000, t.coldReads/n, t.steadyReads/steadyRuns,
			1000*t.steadySeconds/steadyRuns, quantiles(t.cold), quantiles(t.warm))
	}
	fmt.Printf("all stores restart and serve in %s\n", quantiles(restarts))
	return s.describe(ctx)
}

// during adds to sum what a counter of the stores gains while work runs.
func (s *served) during(ctx context.Context, counter string, sum *float64, work func() error) error {
	before, err := s.metric(ctx, counter)
	err = cmp.Or(err, work())
	after, afterErr := s.metric(ctx, counter)
	*sum += after - before
	return cmp.Or(err, afterErr)
}

// quiet reports whether the work that follows a restart has ended.
func (s *served) quiet(ctx context.Context, quietCores float64) (bool, error) {
	var seconds float64
	err := s.during(ctx, "process_cpu_seconds_total", &seconds, func() error {
		bench.Sleep(ctx, time.Second)
		return nil
	})
	return seconds < quietCores, err
}

// repeat asks a trial's query so many times in a row.
func (s *served) repeat(ctx context.Context, t *trial, rng *rand.Rand, runs int) error {
	return s.during(ctx, "cold_reads_total", &t.steadyReads, func() error {
		return s.during(ctx, "process_cpu_seconds_total", &t.steadySeconds, func() (err error) {
			for range runs {
				err = cmp.Or(err, s.time(ctx, t, rng.IntN(s.Meters), new([]time.Duration)))
			}
			return err
		})
	})
}

func (s *served) time(ctx context.Context, t *trial, meter int, times *[]time.Duration) error {
	q := t.ask(meter)
	parameters, began := q.Values(), time.Now()
	parameters.Set("precision", string(client.Nanoseconds))
	if err := s.api.Export(ctx, t, q.path(), parameters); err != nil {
		return fmt.Errorf("%s: %w", t.name, err)
	}
	*times = append(*times, time.Since(began))
	return nil
}

func quantiles(times []time.Duration) string {
	p := bench.PercentilesOf(times)
	return fmt.Sprintf("%.1f, %.1f, %.1f ms", p.P50, p.P99, slices.Max(times).Seconds()*1000)
}

// restartStores empties every cache, and returns how long the stores then take to answer for all their groups.
func (s *served) restartStores(ctx context.Context) (time.Duration, error) {
	stores := s.cluster.WithRole(cluster.Store)
	var err error
	for _, p := range stores {
		p.Kill()
	}
	for _, p := range stores {
		err = errors.Join(err, dropFromPageCache(p.Dir()))
	}
	began := time.Now()
	for _, p := range stores {
		err = errors.Join(err, p.Start())
	}
	if err = errors.Join(err, s.cluster.WaitReady(ctx)); err != nil {
		return 0, err
	}
	// No point lies after the end, so this finds each group's leader and reads no data.
	_, err = s.verify(ctx, question{Query: client.Query{From: s.End, To: s.End.Add(time.Second)}})
	return time.Since(began), err
}

func dropFromPageCache(dir string) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close())
	})
}
