package sched

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Sleep blocks the task for d.
func Sleep(rt Runtime, d time.Duration) { rt.NewSignal().Wait(d) }

// Deadline is a moment on a Runtime's monotonic clock.
type Deadline struct {
	rt Runtime
	at time.Duration
}

// After returns the deadline that lies d from now.
func After(rt Runtime, d time.Duration) Deadline {
	if d == Forever {
		return Deadline{rt, Forever}
	}
	return Deadline{rt, rt.Elapsed() + d}
}

// Left returns the time until the deadline, which is not positive once it has passed.
func (d Deadline) Left() time.Duration {
	if d.at == Forever {
		return Forever
	}
	return d.at - d.rt.Elapsed()
}

// Watch lets any number of tasks wait for a condition that others change. The zero Watch is ready for use.
type Watch struct {
	mu      sync.Mutex
	waiters []Signal
}

// Changed makes every waiting task test its condition again.
func (w *Watch) Changed() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.waiters {
		s.Notify()
	}
}

// Await blocks until done returns true or the timeout passes, and reports which. It calls done with no lock
// held, and never again once done has returned true.
func (w *Watch) Await(rt Runtime, timeout time.Duration, done func() bool) bool {
	if done() {
		return true
	}
	deadline, signal := After(rt, timeout), rt.NewSignal()
	w.mu.Lock()
	w.waiters = append(w.waiters, signal)
	w.mu.Unlock()
	defer func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		i := slices.Index(w.waiters, signal)
		w.waiters = slices.Delete(w.waiters, i, i+1)
	}()
	for !done() {
		if left := deadline.Left(); left <= 0 || !signal.Wait(left) {
			return false
		}
	}
	return true
}

// Semaphore shares out a fixed amount of something, such as bytes or turns.
type Semaphore struct {
	rt    Runtime
	free  atomic.Int64
	freed Watch
}

// NewSemaphore returns a Semaphore with all of capacity free.
func NewSemaphore(rt Runtime, capacity int64) *Semaphore {
	s := &Semaphore{rt: rt}
	s.free.Store(capacity)
	return s
}

// Acquire takes n, and reports false if that much was not free within the timeout.
func (s *Semaphore) Acquire(n int64, timeout time.Duration) bool {
	return s.AcquireLeaving(n, 0, timeout)
}

// AcquireLeaving is Acquire, but waits until spare more than n is free.
func (s *Semaphore) AcquireLeaving(n, spare int64, timeout time.Duration) bool {
	return s.freed.Await(s.rt, timeout, func() bool {
		for free := s.free.Load(); free >= n+spare; free = s.free.Load() {
			if s.free.CompareAndSwap(free, free-n) {
				return true
			}
		}
		return false
	})
}

// Release gives back n.
func (s *Semaphore) Release(n int64) {
	s.free.Add(n)
	s.freed.Changed()
}

// Parallel runs job(0) to job(n-1) on at most width tasks, the caller's among them, and waits for all.
func Parallel(rt Runtime, n, width int, job func(i int) error) error {
	errs, done := make([]error, n), rt.NewSignal()
	var next, running atomic.Int64
	work := func() {
		for i := next.Add(1) - 1; i < int64(n); i = next.Add(1) - 1 {
			errs[i] = job(int(i))
		}
		if running.Add(-1) == 0 {
			done.Notify()
		}
	}
	width = max(1, min(n, width))
	running.Store(int64(width))
	for range width - 1 {
		rt.Go(work)
	}
	work()
	done.Wait(Forever)
	return errors.Join(errs...)
}

// Together runs some jobs at the same time, and joins their errors.
func Together(rt Runtime, jobs ...func() error) error {
	return Parallel(rt, len(jobs), len(jobs), func(i int) error { return jobs[i]() })
}
