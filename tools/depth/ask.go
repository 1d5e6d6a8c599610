package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

var errWrong = errors.New("the answer is wrong")

// startForged runs a forged cluster, and waits for the work that follows a start to end.
func startForged(ctx context.Context, o options) (*served, error) {
	config := local.Config{Binary: o.binary, Dir: o.dir, ColdDelay: o.coldDelay, CPUEach: o.firstCPU >= 0}
	for cpu := o.firstCPU; config.CPUEach && cpu <= o.lastCPU; cpu++ {
		config.CPUs = append(config.CPUs, cpu)
	}
	s, err := start(ctx, config)
	if err != nil {
		return nil, err
	}
	if taken := len(s.cluster.Processes()); len(config.CPUs) > taken {
		err = moveTo(s.cluster.Process(local.ColdStore), config.CPUs[taken:])
	}
	if err := errors.Join(err, await("the stores to fall quiet", func() (bool, error) { return s.quiet(ctx, o.quietCores) })); err != nil {
		s.cluster.Close()
		return nil, err
	}
	return s, nil
}

// moveTo gives a running process other CPUs.
func moveTo(p *local.Process, cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	threads, err := procfs.AllThreads(p.PID())
	for _, thread := range threads {
		err = errors.Join(err, unix.SchedSetaffinity(thread.PID, &set))
	}
	return err
}

// onForged returns a command that runs a forged cluster for as long as it is used.
func onForged(use func(context.Context, options, *served, *forgery) error) func(context.Context, options) error {
	return func(ctx context.Context, o options) error {
		f, err := loadForgery(o.dir)
		if err != nil {
			return err
		}
		s, err := startForged(ctx, o)
		if err != nil {
			return err
		}
		defer s.cluster.Close()
		return use(ctx, o, s, f)
	}
}

// serveForged leaves a forged cluster to other clients until the context ends.
func serveForged(ctx context.Context, _ options, s *served, f *forgery) error {
	for _, p := range s.cluster.Processes() {
		fmt.Println(p.Name, p.URL(), "process", p.PID())
	}
	fmt.Printf("meters %s to %s; cold from %s to %s; hot from %s to %s\n", f.id(0), f.id(f.Meters-1), rfc3339(f.Start), rfc3339(f.Below), rfc3339(f.HotFrom), rfc3339(f.Sealed))
	<-ctx.Done()
	return nil
}

// ask puts the fleet's questions to a forged cluster through each interface, times them, and checks every row.
func ask(ctx context.Context, o options, s *served, f *forgery) (wrong error) {
	fmt.Println(costHead)
	right := rightAnswers{}
	for name := range strings.SplitSeq(o.through, ",") {
		if interfaces[name] == nil {
			return fmt.Errorf("--through knows no interface %q", name)
		}
		for _, q := range f.questions(o.listed) {
			if !o.only.MatchString(q.name) || !q.suits(name) {
				continue
			}
			result, err := s.askOne(ctx, o, name, q, right.of(name, q))
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if err != nil {
				result = fmt.Sprintf("%.300s", strings.ReplaceAll(err.Error(), "\n", " "))
			}
			if errors.Is(err, errWrong) {
				wrong = errWrong
			}
			fmt.Printf("| %s | %s | %s |\n", q.name, name, result)
		}
	}
	return wrong
}

const costHead = `| Question | Through | Rows | Seconds | Bucket's requests | MB that the stores read | Stores' CPU seconds | Routers' CPU seconds |
|---|---|--:|--:|--:|--:|--:|--:|`

// timed has a question put, with a file for its answer, and then has that read. It returns the cells of costHead that follow Rows.
func (s *served) timed(ctx context.Context, o options, put func(spool *os.File) (read func() error, _ error)) (string, error) {
	spool, err := os.CreateTemp(o.dir, "answer")
	if err != nil {
		return "", err
	}
	defer os.Remove(spool.Name())
	defer spool.Close()
	for _, p := range s.cluster.WithRole(cluster.Store) {
		if o.uncached {
			_ = dropFromPageCache(p.Dir()) // A running store may remove a file meanwhile.
		}
	}
	before, beforeErr := s.effort(ctx)
	began := time.Now()
	read, err := put(spool)
	took := time.Since(began)
	after, afterErr := s.effort(ctx)
	if err := errors.Join(err, beforeErr, afterErr); err != nil {
		return "", fmt.Errorf("failed after %.1f s: %w", took.Seconds(), err)
	}
	return fmt.Sprintf("%.3f | %.0f | %.1f | %.2f | %.2f", took.Seconds(), after.requests-before.requests,
		(after.readBytes-before.readBytes)/1e6, after.storeSeconds-before.storeSeconds, after.routerSeconds-before.routerSeconds), read()
}

// rightAnswers remembers the digests that answers must have, since working one out can take far longer than the answer.
type rightAnswers map[string]digest

func (known rightAnswers) of(through string, q fleetQuestion) digest {
	want := digest{ranked: q.path == "top", unordered: through == "export"}
	key := fmt.Sprint(want, through == "promql", q.path, q.parameters.Encode())
	if found, ok := known[key]; ok {
		return found
	}
	if through == "promql" {
		q.rows(func(r row) { want.addSample(r.meter, r.time+q.step, r.sum[load]) })
	} else {
		q.rows(want.add)
	}
	known[key] = want
	return want
}

func (s *served) askOne(ctx context.Context, o options, through string, q fleetQuestion, want digest) (string, error) {
	got := digest{ranked: want.ranked, unordered: want.unordered}
	cost, err := s.timed(ctx, o, func(spool *os.File) (func() error, error) {
		return interfaces[through](ctx, asking{s, o.binary, q, spool, &got})
	})
	if err != nil {
		return "", err
	}
	if got != want {
		return "", fmt.Errorf("%w: its %d rows are not the %d that were stored", errWrong, got.rows, want.rows)
	}
	return fmt.Sprint(got.rows, " | ", cost), nil
}

// effort is what a cluster has done since it started.
type effort struct{ requests, readBytes, storeSeconds, routerSeconds float64 }

func (s *served) effort(ctx context.Context) (e effort, err error) {
	e.requests, err = s.metric(ctx, "cold_reads_total")
	for _, p := range s.cluster.Processes() {
		process, procErr := procfs.NewProc(p.PID())
		stat, statErr := process.Stat()
		traffic, ioErr := process.IO()
		switch err = errors.Join(err, procErr, statErr, ioErr); {
		case p.Has(cluster.Store):
			e.readBytes, e.storeSeconds = e.readBytes+float64(traffic.RChar), e.storeSeconds+stat.CPUTime()
		case p.Has(cluster.Router):
			e.routerSeconds += stat.CPUTime()
		}
	}
	return e, err
}
