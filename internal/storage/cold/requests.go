package cold

import (
	"cmp"
	"strconv"
	"sync"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// requestsAtOnce is about how many requests one core can make while the first waits for 20 ms. It is less than a process's connections
// to the bucket, so bulk scans, which share one queue, leave some to small queries and uploads.
const requestsAtOnce = 192

// connections is how many a process has to the bucket. The client serves further requests in order of arrival, so one meter's would wait
// behind thousands of some lists'. Scans therefore share them fairly, and any one leaves a quarter.
const connections = 256

// weightBytes is how much of a bulk read counts as one request, for each core. Bytes that are on their way hold up small queries
// in the bucket, on the link and on the store's processor. This allows about what one core can take in while it waits.
const weightBytes = 32 << 10

// weightOf returns how many requests a bulk read counts as.
func weightOf(bytes int64, cores int) int {
	return int(min(max(bytes/weightBytes/int64(max(cores, 1)), 1), requestsAtOnce))
}

// requestQueue makes batches of reads in the background, in order. It begins one while those that are running weigh less than
// requestsAtOnce. It is safe for concurrent use.
type requestQueue struct {
	rt          sched.Runtime
	connections *admit.Budget
	owner       admit.Owner

	mu      sync.Mutex
	batches []*requestBatch // those with reads that have not begun
	running int             // the weight of those that have begun and not ended
	// awaiting is set while a read waits for processor time or a connection. Meanwhile no other begins, so tasks are started only as fast as they can run.
	awaiting bool
}

func (t *Tier) newRequestQueue() *requestQueue {
	return &requestQueue{rt: t.Runtime, connections: t.connections, owner: admit.Owner(strconv.FormatInt(t.queues.Add(1), 10))}
}

type requestBatch struct {
	awaitTurn                 func()
	read                      func(i int) error
	reads, weight, begun, due int
	err                       error
	done                      sched.Signal
}

// start adds a batch of at least one read, each of some weight. Each begins once awaitTurn has returned. What start returns may be called
// once, and gives the first failure.
func (q *requestQueue) start(reads, weight int, awaitTurn func(), read func(i int) error) (wait func() error) {
	b := &requestBatch{awaitTurn: awaitTurn, read: read, reads: reads, weight: weight, due: reads, done: q.rt.NewSignal()}
	q.mu.Lock()
	q.batches = append(q.batches, b)
	q.mu.Unlock()
	q.hire()
	return func() error {
		b.done.Wait(sched.Forever)
		return b.err
	}
}

// take returns the next read, or nil if none may begin.
func (q *requestQueue) take() (b *requestBatch, i int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.batches) == 0 || q.awaiting || q.running >= requestsAtOnce {
		return nil, 0
	}
	b, q.awaiting = q.batches[0], true
	if b.begun, q.running = b.begun+1, q.running+b.weight; b.begun == b.reads {
		q.batches[0], q.batches = nil, q.batches[1:]
	}
	return b, b.begun - 1
}

// hire starts a task for the next read, if that may begin.
func (q *requestQueue) hire() {
	if b, i := q.take(); b != nil {
		q.rt.Go(func() { q.work(b, i) })
	}
}

// work makes a read, and then others for as long as one may begin.
func (q *requestQueue) work(b *requestBatch, i int) {
	for b != nil {
		b.awaitTurn()
		q.connections.Take(q.owner, 1, sched.Forever)
		q.mu.Lock()
		q.awaiting = false
		q.mu.Unlock()
		q.hire()
		err := b.read(i)
		q.connections.Give(q.owner, 1)
		q.mu.Lock()
		if b.err, b.due, q.running = cmp.Or(b.err, err), b.due-1, q.running-b.weight; b.due == 0 {
			b.done.Notify()
		}
		q.mu.Unlock()
		b, i = q.take()
	}
}
