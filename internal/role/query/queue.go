package query

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A queue makes tasks take something in order of their places. Thousands may wait, so none wakes without a cause. The zero queue is
// ready for use.
type queue struct {
	// poll, if set, is how often the first waiter tries again, for things that can come free with no call of changed.
	poll time.Duration

	mu      sync.Mutex
	waiters []*waiter
}

type waiter struct {
	place   int64
	signal  sched.Signal
	stopped func() error
}

// await returns once take has succeeded, or stopped has failed. Only the waiter with the lowest place calls take, under
// the queue's mutex.
func (q *queue) await(rt sched.Runtime, place int64, take func() bool, stopped func() error) (err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiters) == 0 && take() {
		return nil
	}
	w := &waiter{place, rt.NewSignal(), stopped}
	i, _ := slices.BinarySearchFunc(q.waiters, place, func(other *waiter, place int64) int { return cmp.Or(cmp.Compare(other.place, place), -1) })
	q.waiters = slices.Insert(q.waiters, i, w)
	for err = stopped(); err == nil && (q.waiters[0] != w || !take()); err = stopped() {
		q.sleep(w)
	}
	q.waiters = slices.DeleteFunc(q.waiters, func(other *waiter) bool { return other == w })
	q.wakeFirst()
	return err
}

func (q *queue) sleep(w *waiter) {
	timeout := sched.Forever
	if q.poll > 0 && q.waiters[0] == w {
		timeout = q.poll
	}
	q.mu.Unlock()
	defer q.mu.Lock() // the simulator ends a task by unwinding it
	w.signal.Wait(timeout)
}

func (q *queue) wakeFirst() {
	if len(q.waiters) > 0 {
		q.waiters[0].signal.Notify()
	}
}

// changed makes the first waiter try again.
func (q *queue) changed() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.wakeFirst()
}

// dismiss wakes the waiters that have been stopped.
func (q *queue) dismiss() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, w := range q.waiters {
		if w.stopped() != nil {
			w.signal.Notify()
		}
	}
}

func (q *queue) length() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.waiters)
}

// turns bounds how many pages of one class a store makes at once, and so their memory.
type turns struct {
	queue
	free atomic.Int64
	// progress grows while the pages that hold the turns make progress.
	progress atomic.Int64
	// inBucket counts those that wait for the cold store.
	inBucket atomic.Int64

	// work is what the pages have done lately, as of workAt. The queue's mutex guards both.
	work   float64
	workAt time.Duration
}

// workMemory is how soon a page's work counts for only a third.
const workMemory = 2 * time.Second

func (t *turns) noteWork(work int64, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.work, t.workAt = t.fadedWork(now)+float64(work), now
}

// workIn returns how much work the pages have lately done in some time.
func (t *turns) workIn(span, now time.Duration) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return int(t.fadedWork(now) * float64(span) / float64(workMemory))
}

func (t *turns) fadedWork(now time.Duration) float64 {
	return t.work * math.Exp(min(0, float64(t.workAt-now))/float64(workMemory))
}

func newTurns(n int) *turns {
	t := new(turns)
	t.free.Store(int64(n))
	return t
}

// take takes a turn if one is free. It must be called through the queue's await.
func (t *turns) take() bool { return t.free.Load() > 0 && t.free.Add(-1) >= 0 }

func (t *turns) give() {
	t.free.Add(1)
	t.changed()
}
