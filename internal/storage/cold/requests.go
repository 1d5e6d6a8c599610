package cold

import (
	"cmp"
	"sync"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// requestsAtOnce is about how many requests one core can make while the first waits for 20 ms. It is less than a process's connections
// to the bucket, so bulk scans, which share one queue, leave some to small queries and uploads.
const requestsAtOnce = 192

// requestQueue makes batches of reads in the background, in order and requestsAtOnce at a time. It is safe for concurrent use.
type requestQueue struct {
	rt sched.Runtime

	mu      sync.Mutex
	batches []*requestBatch // those with reads that have not begun
	workers int
}

type requestBatch struct {
	read              func(i int) error
	reads, begun, due int
	err               error
	done              sched.Signal
}

// start adds a batch of at least one read. What it returns may be called once, and gives the first failure.
func (q *requestQueue) start(reads int, read func(i int) error) (wait func() error) {
	b := &requestBatch{read: read, reads: reads, due: reads, done: q.rt.NewSignal()}
	q.mu.Lock()
	hired := min(reads, requestsAtOnce-q.workers)
	q.batches, q.workers = append(q.batches, b), q.workers+hired
	q.mu.Unlock()
	for range hired {
		q.rt.Go(q.work)
	}
	return func() error {
		b.done.Wait(sched.Forever)
		return b.err
	}
}

func (q *requestQueue) work() {
	q.mu.Lock()
	for len(q.batches) > 0 {
		b := q.batches[0]
		i := b.begun
		if b.begun++; b.begun == b.reads {
			q.batches[0], q.batches = nil, q.batches[1:]
		}
		q.mu.Unlock()
		err := b.read(i)
		q.mu.Lock()
		if b.err, b.due = cmp.Or(b.err, err), b.due-1; b.due == 0 {
			b.done.Notify()
		}
	}
	q.workers--
	q.mu.Unlock()
}
