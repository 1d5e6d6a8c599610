package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A probe is a small question that is asked at a steady rate, whether or not the last one has been answered.
type probe struct {
	gap  time.Duration
	draw func() fleetQuestion

	mu       sync.Mutex
	waits    []time.Duration
	failures []error
}

func (f *forgery) probes() []*probe {
	coldDay := func() (from, to int64) {
		from = f.Start + rand.Int64N(f.ColdDays)*dayWidth
		return from, from + dayWidth
	}
	return []*probe{
		{gap: 10 * time.Millisecond, draw: func() fleetQuestion {
			return f.byMeter("one meter, a hot hour", f.scattered(1), f.Sealed-hourWidth, f.Sealed, every(bucketWidth))
		}},
		{gap: 20 * time.Millisecond, draw: func() fleetQuestion {
			from, to := coldDay()
			return f.asStored("one meter, a cold day", f.scattered(1), from, to)
		}},
		{gap: 100 * time.Millisecond, draw: func() fleetQuestion {
			from, to := coldDay()
			return f.sum("500 scattered meters by hour, a cold day", f.scattered(500), from, to, every(hourWidth))
		}},
	}
}

// flood times and checks small questions, while bulk readers and the benchmark's writes keep a forged cluster busy.
func flood(ctx context.Context, o options, s *served, f *forgery) error {
	if f.ColdDays == 0 || f.HotDays == 0 {
		return errors.New("a flood needs both cold and hot days")
	}
	writes, err := s.startWrites(ctx, o)
	if err != nil {
		return err
	}
	before, beforeErr := s.effort(ctx)
	flooding, stop := context.WithTimeout(ctx, o.lasts)
	defer stop()
	var all sync.WaitGroup
	var bulk bulkReaders
	for reader := range o.readers {
		all.Go(func() { bulk.read(flooding, s, f, reader) })
	}
	probes := f.probes()
	for _, p := range probes {
		all.Go(func() { p.run(ctx, s, o.lasts) })
	}
	all.Wait()
	after, afterErr := s.effort(ctx)
	err = errors.Join(beforeErr, afterErr, writes.Wait())

	fmt.Printf("%d bulk readers got %.0f MB/s, while the stores read %.0f; %d answers were whole, and %d failed\n",
		o.readers, float64(bulk.bytes.Load())/1e6/o.lasts.Seconds(), (after.readBytes-before.readBytes)/1e6/o.lasts.Seconds(), bulk.whole.Load(), bulk.failed.Load())
	fmt.Println("| Question | Right | Failed or wrong | p50, p99, worst |\n|---|--:|--:|--:|")
	for _, p := range probes {
		fmt.Printf("| %s | %d | %d | %s |\n", p.draw().name, len(p.waits)-len(p.failures), len(p.failures), quantiles(p.waits))
		if len(p.failures) > 0 {
			err = errors.Join(err, p.failures[0])
		}
	}
	return err
}

// writtenPrefix begins the ids of the benchmark's meters, which lie above all forged ones. Hexadecimal digits follow it.
const writtenPrefix = "w/"

// spreadWrites cuts the benchmark's ids into eight partitions for each store, unless an earlier flood has done so.
func (s *served) spreadWrites(ctx context.Context) error {
	partitions, err := s.api.Partitions(ctx, time.Now(), time.Now().Add(time.Second))
	last := slices.IndexFunc(partitions, func(p client.Partition) bool { return p.End == "" && p.Start < writtenPrefix })
	if last < 0 {
		return err
	}
	stores := s.cluster.WithRole(cluster.Store)
	split, parts := client.Change{Split: partitions[last].ID}, 8*len(stores)
	for i := range parts {
		split.At = append(split.At, fmt.Sprintf("%s%04x", writtenPrefix, i<<16/parts))
	}
	if err := s.changeNow(ctx, split); err != nil {
		return err
	}
	partitions, err = s.api.Partitions(ctx, time.Now(), time.Now().Add(time.Second))
	var moves []client.Change
	for i, p := range partitions {
		if to := stores[i%len(stores)].Name; p.Start >= writtenPrefix && p.Leader != to {
			moves = append(moves, client.Change{Move: p.ID, To: to})
		}
	}
	return cmp.Or(err, s.changeNow(ctx, moves...))
}

// changeNow returns once the changes are in effect.
func (s *served) changeNow(ctx context.Context, changes ...client.Change) error {
	if len(changes) == 0 {
		return nil
	}
	scheme, err := s.api.Change(ctx, "", changes...)
	bench.Sleep(ctx, time.Until(scheme.Effective))
	return err
}

func (p *probe) run(ctx context.Context, s *served, lasts time.Duration) {
	var open sync.WaitGroup
	defer open.Wait()
	for began, due := time.Now(), time.Duration(0); due < lasts && ctx.Err() == nil; due += p.gap {
		q := p.draw()
		bench.Sleep(ctx, due-time.Since(began))
		open.Go(func() {
			var got, want digest
			_, err := throughClient(ctx, asking{served: s, fleetQuestion: q, got: &got})
			wait := time.Since(began) - due
			if q.rows(want.add); err == nil && got != want {
				err = fmt.Errorf("%w: %s", errWrong, q.parameters.Encode())
			}
			p.mu.Lock()
			defer p.mu.Unlock()
			if p.waits = append(p.waits, wait); err != nil {
				p.failures = append(p.failures, err)
			}
		})
	}
}

// bulkReaders counts what they have got, and drops it.
type bulkReaders struct{ bytes, whole, failed atomic.Int64 }

func (b *bulkReaders) Write(p []byte) (int, error) {
	b.bytes.Add(int64(len(p)))
	return len(p), nil
}

// read asks for all the history again and again. By its number a reader takes a region or the fleet, as stored or by hour.
func (b *bulkReaders) read(ctx context.Context, s *served, f *forgery, number int) {
	path, form := "readings", url.Values{"from": {rfc3339(f.Start)}, "to": {rfc3339(point.AlignDown(f.Sealed, hourWidth))}, "prefix": {""}, "format": {"csv"}}
	if number%2 == 0 {
		form.Set("prefix", fmt.Sprintf("r%02d/", number/4%regions))
	}
	if number%4 >= 2 {
		path, form["by"], form["step"] = "aggregate", []string{"meter"}, []string{"1h"}
	}
	for ctx.Err() == nil {
		if err := s.api.Export(ctx, b, path, form); err == nil {
			b.whole.Add(1)
		} else if ctx.Err() == nil {
			b.failed.Add(1)
		}
	}
}

// startWrites starts the benchmark's writes, and returns once they have warmed up.
func (s *served) startWrites(ctx context.Context, o options) (*exec.Cmd, error) {
	if err := s.spreadWrites(ctx); err != nil {
		return nil, err
	}
	writes := exec.CommandContext(ctx, o.binary, append([]string{
		"bench", "--url", strings.Join(s.cluster.RouterURLs(), ","), "--heat-for", "0s", "--scattered", "--id-prefix", writtenPrefix,
		"--seed", fmt.Sprint(rand.Uint32()), // An earlier flood's meters may still have recent points.
		"--warmup", o.warmup.String(), "--duration", (o.warmup + o.lasts).String(),
	}, strings.Fields(o.writes)...)...)
	writes.Stdout, writes.Stderr = os.Stdout, os.Stderr
	if err := writes.Start(); err != nil {
		return nil, err
	}
	bench.Sleep(ctx, o.warmup)
	return writes, nil
}
