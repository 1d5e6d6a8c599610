package router

import (
	"bytes"
	"cmp"
	"container/heap"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

const (
	// A write that costs over LargeCost has workers of its own, since it can take a processor for longer than a collector should wait.
	LargeCost = 2 << 20
	// requestCost is what a request costs beside its text, and lineCost the least that a line costs, in bytes of text that take as long.
	requestCost, lineCost = 4 << 10, 16
	// A write that costs misjudged times its guess, and more than workerShare, gets a new place before it is parsed.
	misjudged = 4
	// workerShare is the cost that is worth waking another processor for.
	workerShare = 256 << 10
	// A router that takes claimStall to make sure of its settings has waited for control, which is no overload.
	claimStall = queuedFor / 4
)

// queue is the front of the door. It holds writes unparsed while the router or most groups are full, so that refusing one costs
// little, and no group works on it.
type queue struct {
	router *Router

	mu           sync.Mutex
	usual, large crew
	evicted      []*Write // they have lost their bodies for lack of memory, and wait only for their refusal
	fairness     [classes]fairness
	memory       [classes]int64 // of the bodies that wait
	claiming     int            // workers that are in Claim
	excusedAt    time.Duration  // no wait counts from before this
}

// A crew is the writes of one size that wait, and the tasks that parse them.
type crew struct {
	waiting             [classes]byPlace
	load                int64 // the cost of the writes that wait or are being parsed
	owed                int64 // the cost that is due to the floor of backfill and late points
	workers, maxWorkers int
	bodies              stock // the memory of the same writes
}

func (q *queue) crewOf(w *Write) *crew {
	if w.Cost > LargeCost {
		return &q.large
	}
	return &q.usual
}

// push gives writes their places.
func (q *queue) push(now time.Duration, writes ...*Write) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, w := range writes {
		w.charged = w.Cost + requestCost
		w.place = q.fairness[w.class].place(w.since, w.age, w.charged, w.Sender.charge(w.class, w.charged, now))
		c := q.crewOf(w)
		heap.Push(&c.waiting[w.class], w)
		c.load += w.charged
		q.memory[w.class] += w.Memory
		w.countIn(&c.bodies)
		if !c.bodies.fits(live) {
			q.evictLocked(c)
		}
	}
	q.staffLocked()
}

// leaveLocked accounts for a write that has been taken out unserved.
func (q *queue) leaveLocked(w *Write) {
	q.crewOf(w).load -= w.charged
	q.memory[w.class] -= w.Memory
	w.release()
}

// evictLocked drops a crew's bodies with the last places. One that is alone stays, whatever its size. Their senders wait for the
// refusal like any other, since a prompt one would only bring the body again.
func (q *queue) evictLocked(c *crew) {
	enough := c.bodies.most.Load() / 16 * 15 // Freeing a little more than is needed saves a sort for each arrival.
	mustGo := func(w *Write) bool { return c.bodies.used.Load() > max(enough, w.counted) }
	for class, waiting := range slices.Backward(c.waiting[:]) {
		waiting.sort()
		n := len(waiting)
		for ; n > 0 && mustGo(waiting[n-1]); n-- {
			q.leaveLocked(waiting[n-1])
			q.evicted = append(q.evicted, waiting[n-1])
		}
		c.waiting[class] = slices.Delete(waiting, n, len(waiting))
	}
}

// staff starts workers for the writes that may now be parsed.
func (q *queue) staff() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.staffLocked()
}

// staffLocked starts as many workers as the load is worth. They end when they find nothing to do.
func (q *queue) staffLocked() {
	for _, c := range [...]*crew{&q.usual, &q.large} {
		ready := 0
		for class := range classes {
			if q.isReadyLocked(c, class) {
				ready += len(c.waiting[class])
			}
		}
		for ; ready > 0 && c.workers < c.maxWorkers && c.load > int64(c.workers)*workerShare; ready-- {
			c.workers++
			q.router.rt.Go(func() { q.work(c) })
		}
	}
}

// isReadyLocked reports whether a class's first write may be parsed. A modest one does not wait for the groups.
func (q *queue) isReadyLocked(c *crew, of class) bool {
	waiting, r := c.waiting[of], q.router
	return len(waiting) > 0 && r.points.fits(of) && (waiting[0].place.isModest() || !r.door.mostFull(of))
}

func (q *queue) work(c *crew) {
	var finished, unbroken int64
	for {
		w := q.take(c, finished)
		if w == nil {
			return
		}
		finished = w.charged
		if w.weighed || q.weigh(w, c) {
			q.serve(w)
		}
		// A worker that always has more to do yields now and then, so that the groups' answers are handled.
		if unbroken += finished; unbroken > LargeCost/2 {
			unbroken = 0
			runtime.Gosched()
		}
	}
}

// take returns the next write for a worker that has just finished one of some cost, or nil if the worker should end.
func (q *queue) take(c *crew, finished int64) *Write {
	q.mu.Lock()
	defer q.mu.Unlock()
	c.load -= finished
	var first, old *Write
	if q.isReadyLocked(c, live) {
		first = c.waiting[live][0]
	}
	for _, class := range [...]class{backfill, late} {
		if q.isReadyLocked(c, class) && (old == nil || c.waiting[class][0].place.at < old.place.at) {
			old = c.waiting[class][0]
		}
	}
	switch {
	case first == nil && old == nil:
		c.workers--
		return nil
	case old == nil:
	case first == nil || c.owed >= old.charged:
		first, c.owed = old, max(0, c.owed-old.charged)
	default:
		c.owed += first.charged / (floorShare - 1)
	}
	heap.Pop(&c.waiting[first.class])
	q.memory[first.class] -= first.Memory
	first.since = max(first.since, q.excusedAt)
	return first
}

// weigh unpacks a write, charges its sender the real cost, and reports whether to parse it now. A sender that opens a new
// connection for each write escapes the charge, so one that costs far more than was guessed, or has older points, is queued again.
func (q *queue) weigh(w *Write, c *crew) bool {
	r, guess, wasPacked := q.router, w.Cost, w.Packed
	began := r.rt.Elapsed()
	sound := w.Source.Unpack(c == &q.large)
	now := r.rt.Elapsed()
	w.since += now - began
	w.countIn(&c.bodies)
	w.weighed = !w.Packed
	w.Cost = max(w.Cost, lineCost*int64(bytes.Count(w.Lines, []byte{'\n'})))
	class := w.class
	if wasPacked && w.weighed {
		class, w.age = r.guessClass(w.Lines, w.Unit, now)
	}
	jumpedQueue := class != w.class || wasPacked && w.age > queuedFor && r.door.pressed()
	again := sound && (w.Packed || jumpedQueue || w.Cost > max(misjudged*guess, workerShare))
	switch {
	case again:
		q.charge(w, -w.charged, now)
		w.class = class
		q.push(now, w)
	case w.Cost != guess:
		q.charge(w, w.Cost-guess, now)
	}
	if !sound {
		w.release()
		r.answer(w, Result{})
	}
	return sound && !again
}

func (q *queue) charge(w *Write, cost int64, now time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	w.Sender.charge(w.class, cost, now)
}

// serve parses a write, once the router is sure of its settings.
func (q *queue) serve(w *Write) {
	r := q.router
	if r.isSureOfSettings() {
		r.parse(w)
		return
	}
	began := r.rt.Elapsed()
	if began+longestCatchUp+r.lateness.margin() > w.arrived+AnswerWithin && r.hasRested() {
		w.release()
		r.answer(w, r.Shed(point.SchemeUnsure, unconfirmed))
		return
	}
	q.mu.Lock()
	q.claiming++
	q.mu.Unlock()
	refusal, claimed := r.Claim(w.Lines, w.Unit)
	now := r.rt.Elapsed()
	w.since += now - began
	q.mu.Lock()
	if q.claiming--; claimed && now-began > claimStall {
		q.excusedAt = now
	}
	q.mu.Unlock()
	if claimed {
		r.parse(w)
	} else {
		w.release()
		r.answer(w, refusal)
	}
}

// sweep refuses the writes that have waited for long enough. failover says that they wait for a group that is choosing a leader.
func (q *queue) sweep(now time.Duration, failover bool) {
	var refused []*Write
	q.mu.Lock()
	if failover {
		q.excusedAt = now
	}
	expired := func(w *Write) bool {
		return q.claiming == 0 && now-max(w.since, q.excusedAt) > queuedFor || now-w.arrived > longestQueued-q.router.lateness.margin()
	}
	for class := range classes {
		q.fairness[class].fade()
		for _, c := range [...]*crew{&q.usual, &q.large} {
			before := len(refused)
			c.waiting[class], refused = takeOut(c.waiting[class], refused, expired)
			for _, w := range refused[before:] {
				q.leaveLocked(w)
			}
			if len(refused) > before {
				heap.Init(&c.waiting[class])
			}
		}
	}
	q.evicted, refused = takeOut(q.evicted, refused, func(w *Write) bool { return now-w.arrived > queuedFor })
	for _, w := range refused {
		w.Sender.charge(w.class, -int64(float64(w.charged)*keptAfter(now-w.arrived)), now)
	}
	q.staffLocked()
	q.mu.Unlock()
	for _, w := range refused {
		q.router.answer(w, q.router.Shed(point.Overloaded, cmp.Or(q.router.whyShut(w.class), RouterBehind)))
	}
}

// takeOut moves the items that pass a test from one list to the end of another.
func takeOut[T any](from, to []T, test func(T) bool) (kept, taken []T) {
	kept = slices.DeleteFunc(from, func(item T) bool {
		passes := test(item)
		if passes {
			to = append(to, item)
		}
		return passes
	})
	return kept, to
}

// Queued returns how many writes wait to be parsed, and the memory of the bodies that could delay a live write. Old points that
// wait for their groups cannot.
func (r *Router) Queued() (writes int, memory int64) {
	q := &r.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	for class := range classes {
		writes += len(q.usual.waiting[class]) + len(q.large.waiting[class])
		if class == live || !r.door.mostFull(class) {
			memory += q.memory[class]
		}
	}
	return writes, memory
}
