package intake

import (
	"bytes"
	"container/heap"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// maxWait is how long a write waits for its turn before it is refused.
	maxWait = time.Second
	// A router that takes claimStall to make sure of its settings has waited for control. That is no overload, so the
	// writes' waits then count afresh, up to longestWait in all.
	claimStall, longestWait = maxWait / 4, 3 * time.Second
	// maxQueued bounds the memory of the writes that wait.
	maxQueued = 256 << 20
	// requestCost is what a request costs beside its text, in bytes of text that take as long.
	requestCost = 4 << 10
	// lineCost is the least that a line costs, in the same unit.
	lineCost = 16
	// jsonCost is what a byte of JSON costs, likewise.
	jsonCost = 2
	// A write whose text costs misjudged times its guess, and more than workerShare, gets a new turn before it is parsed.
	misjudged = 4
	// usageHalfLife is how quickly the queue forgets what a sender has used.
	usageHalfLife = time.Second
	// A sender that uses less than one part in modestShare of what is typical needs no credit: it does
	// not cause the stores' overload, and the router shares each group fairly. What is typical is
	// averaged over the last typicalOver of cost.
	modestShare, typicalOver = 8, 16 << 20
	// workerShare is the cost that is worth waking another processor for.
	workerShare = 256 << 10
	// lookEvery is how often a queue that the router holds back asks for room again, and shedEvery how often it is
	// searched for writes that have waited too long.
	lookEvery, shedEvery = 5 * time.Millisecond, 50 * time.Millisecond

	routerBehind = "requests arrive faster than this router can take them in"
)

func elapsed() time.Duration { return sched.Real{}.Elapsed() }

// Router is what a Queue needs of a *router.Router.
type Router interface {
	Submit(router.Submission)
	Room() bool
	NextSending() (until, step time.Duration)
	Prospect() (point.Outcome, string)
	Shed(reason point.Outcome, detail string) router.Result
	Claim(body []byte, unit time.Duration) (router.Result, bool)
	Confirm(router.Result) router.Result
	MeterTag() string
	CountInvalid(lines int)
}

// A Sender is one source of writes, such as a connection.
type Sender struct {
	ID uint64 // tells it from the others
	// used is the cost of the writes that it has offered, as of usedAt. It halves every usageHalfLife.
	used   float64
	usedAt time.Duration
}

// charge adds to the sender's use, and returns the sum.
func (s *Sender) charge(cost int64, now time.Duration) int64 {
	if s.used > 0 {
		s.used *= math.Exp2(float64(s.usedAt-now) / float64(usageHalfLife))
	}
	s.used, s.usedAt = max(0, s.used+float64(cost)), now
	return int64(s.used)
}

// A Write is a whole body with its format. The queue owns it from Offer until the queue
// calls Done.
type Write struct {
	Body
	Format
	Sender *Sender
	// Done gets the outcome, on any goroutine. It must not block.
	Done func(Outcome)

	arrived time.Duration
	worked  time.Duration // how long it was being decompressed, which is no wait and no sign of overload
	sent    int           // bytes, before decompression
	weighed bool          // the body has been decompressed, and its cost measured
	cost    int64
	turn    int64 // the lowest goes first
	// unconverted has the readings of a body of JSON that could not be made lines.
	unconverted router.Refusal
}

// Queue hands writes to a router as fast as its processors and its credit allow.
//
// The sender that has lately offered least goes first. So a sender that asks for less than an equal
// share does not wait for those that ask for more, and under overload the heaviest senders' writes
// time out and are refused. Bodies of over usualBody wait in a separate line, since one of them can
// take a processor for longer than a collector should wait.
type Queue struct {
	router   Router
	pace     pace
	claiming atomic.Int32 // workers that are in the router's Claim

	mu        sync.Mutex
	lines     [2]line
	bytes     int // that the waiting writes hold
	shedAt    time.Duration
	resumedAt time.Duration // the end of the last claimStall
	// typicalTurn is a moving mean of the turns, by cost.
	typicalTurn int64
	looking     bool // a timer will ask for room again
	askers      []*asker
	busyAt      time.Duration // when askers last had to wait while the router was busy
}

// The lines.
const (
	usual = iota
	large
)

type line struct {
	waiting             turns
	load                int64 // the cost of the writes that wait or are being parsed
	workers, maxWorkers int
}

// NewQueue returns a queue that parses on up to the given number of processors.
func NewQueue(r Router, cores int) *Queue {
	q := &Queue{router: r, pace: pace{cores: cores}, shedAt: elapsed(), resumedAt: elapsed(), busyAt: elapsed() - maxAskWait}
	q.lines[usual].maxWorkers, q.lines[large].maxWorkers = cores, max(1, cores/2)
	return q
}

// Offer queues writes whose last bytes have just arrived. It does not block.
func (q *Queue) Offer(writes ...*Write) {
	now := elapsed()
	q.mu.Lock()
	for _, w := range writes {
		q.pace.arrive(len(w.Bytes))
		w.arrived, w.worked, w.sent, w.weighed, w.cost = now, 0, len(w.Bytes), false, int64(len(w.Bytes))
		w.unconverted = router.Refusal{}
		if w.Encoding != Identity {
			w.cost *= usualRatio
		}
		q.pushLocked(w)
	}
	var shed []*Write
	if q.claiming.Load() == 0 || q.bytes > maxQueued {
		shed = q.shedLocked(now)
	}
	q.staffLocked()
	q.mu.Unlock()
	q.refuse(shed)
}

func (q *Queue) pushLocked(w *Write) {
	l := &q.lines[usual]
	if w.cost > usualBody {
		l = &q.lines[large]
	}
	// The write's own cost counts only in part, or a sender of large bodies would get nothing while
	// small ones overload the router.
	w.turn = w.Sender.charge(w.cost+requestCost, w.arrived) - w.cost*3/4
	q.typicalTurn += (w.turn - q.typicalTurn) * min(w.cost, typicalOver) / typicalOver
	heap.Push(&l.waiting, w)
	l.load += w.cost + requestCost
	q.bytes += cap(w.Bytes)
}

// staffLocked starts as many workers as the load is worth. They end when they find nothing to do.
func (q *Queue) staffLocked() {
	for which := range q.lines {
		l := &q.lines[which]
		for n := len(l.waiting); n > 0 && l.workers < l.maxWorkers && l.load > int64(l.workers)*workerShare; n-- {
			l.workers++
			go q.work(which)
		}
	}
}

// shedLocked takes out the writes that have waited too long, and those with the last turns if memory is short.
func (q *Queue) shedLocked(now time.Duration) (shed []*Write) {
	if now < q.shedAt && q.bytes <= maxQueued {
		return nil
	}
	q.shedAt = now + shedEvery
	expired := func(w *Write) bool {
		return now-max(w.arrived+w.worked, q.resumedAt) > maxWait || now-w.arrived > longestWait
	}
	for _, which := range [...]int{large, usual} {
		l := &q.lines[which]
		short := q.bytes > maxQueued
		if !short && !slices.ContainsFunc(l.waiting, expired) {
			continue
		}
		l.waiting.sort()
		for i, w := range slices.Backward(l.waiting) {
			// Freeing a little more than is needed saves a sort for each arrival.
			if expired(w) || short && q.bytes > maxQueued-maxQueued/16 {
				shed, l.waiting[i] = append(shed, w), nil
				l.load -= w.cost + requestCost
				q.bytes -= cap(w.Bytes)
			}
		}
		l.waiting = slices.DeleteFunc(l.waiting, func(w *Write) bool { return w == nil })
	}
	return shed
}

func (q *Queue) refuse(shed []*Write) {
	for _, w := range shed {
		w.finish(Outcome{Result: q.router.Shed(point.Overloaded, routerBehind)})
	}
}

func (w *Write) finish(outcome Outcome) {
	w.Release()
	outcome.arrived, outcome.bytes = w.arrived, w.sent
	w.Done(outcome)
}

func (q *Queue) work(which int) {
	var cost, unbroken int64
	for {
		w, shed := q.take(which, cost)
		q.refuse(shed)
		if w == nil {
			return
		}
		cost = w.cost + requestCost
		q.serve(which, w)
		// A worker that always has more to do yields now and then, so that the stores'
		// answers are handled.
		unbroken += cost
		if unbroken > usualBody/2 {
			unbroken = 0
			runtime.Gosched()
		}
	}
}

// take returns the next write for a worker that has just finished one of the given cost, or nil if it should end.
func (q *Queue) take(which int, finished int64) (next *Write, shed []*Write) {
	room, now := q.router.Room(), elapsed()
	q.mu.Lock()
	defer q.mu.Unlock()
	l := &q.lines[which]
	l.load -= finished
	if len(l.waiting) > 0 {
		shed = q.shedLocked(now)
	}
	if len(l.waiting) == 0 || !room && l.waiting[0].turn >= q.typicalTurn/modestShare {
		l.workers--
		if len(l.waiting) > 0 {
			q.lookLaterLocked()
		}
		return nil, shed
	}
	next = heap.Pop(&l.waiting).(*Write)
	q.bytes -= cap(next.Bytes)
	return next, shed
}

func (q *Queue) lookLaterLocked() {
	if q.looking {
		return
	}
	q.looking = true
	time.AfterFunc(lookEvery, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.looking = false
		q.staffLocked()
		q.inviteLocked()
	})
}

// serve submits a write, unless it turns out to be faulty or to have come before its turn.
func (q *Queue) serve(which int, w *Write) {
	if !w.weighed && !q.weigh(which, w) {
		return
	}
	if refusal, claimed := q.claim(w); !claimed {
		w.finish(Outcome{Result: refusal})
		return
	}
	// Done may run before Submit returns, and its caller may then use the Write again.
	body, arrived, sent, done := w.Body, w.arrived, w.sent, w.Done
	unconverted := w.unconverted
	if n := len(unconverted.Lines); n > 0 {
		q.router.CountInvalid(n)
	}
	w.Body = Body{}
	q.router.Submit(router.Submission{
		Body: body.Bytes, Unit: w.lineUnit(), Timeout: router.AnswerWithin - (elapsed() - arrived), Sender: w.Sender.ID,
		Done: func(result router.Result) {
			done(Outcome{Result: withUnconverted(result, unconverted), arrived: arrived, bytes: sent})
		},
	})
	body.Release()
}

func (q *Queue) claim(w *Write) (refusal router.Result, claimed bool) {
	began := elapsed()
	q.claiming.Add(1)
	defer q.claiming.Add(-1)
	refusal, claimed = q.router.Claim(w.Bytes, w.lineUnit())
	if now := elapsed(); claimed && now-began > claimStall {
		q.mu.Lock()
		q.resumedAt = now
		q.mu.Unlock()
	}
	return refusal, claimed
}

// weigh decompresses a write, charges its sender the real cost, and reports whether to submit it
// now. A sender that opens a new connection for each write escapes the charge, so a write that
// costs far more than was guessed is queued again.
func (q *Queue) weigh(which int, w *Write) bool {
	var fault *Fault
	var cost int64
	if w.Encoding == Identity || w.sent == 0 {
		fault = undeclared(w.Bytes)
	} else {
		limit := [...]int{usual: usualBody, large: MaxBody}[which]
		var text Body
		began := elapsed()
		text, fault = decompress(w.Bytes, w.Encoding, limit)
		w.worked += elapsed() - began
		if fault == TooLarge && which == usual {
			q.charge(w, usualBody+1, true)
			return false
		} else if fault != nil {
			cost = int64(limit)
		}
		w.Release()
		w.Body = text
	}
	if w.JSON && fault == nil {
		tag := q.router.MeterTag()
		if tag == "" {
			w.finish(Outcome{Result: q.router.Shed(point.SchemeUnsure, router.Unformed)})
			return false
		}
		cost = jsonCost * int64(len(w.Bytes))
		fault = w.convert(tag)
	}
	cost = max(cost, int64(len(w.Bytes)), lineCost*int64(bytes.Count(w.Bytes, []byte{'\n'})))
	again := fault == nil && cost > max(misjudged*w.cost, workerShare)
	w.weighed = true
	q.charge(w, cost, again)
	if fault != nil {
		w.finish(Outcome{Fault: fault})
	}
	return fault == nil && !again
}

// charge replaces a write's guessed cost with the real one, and queues the write again
// if again is set.
func (q *Queue) charge(w *Write, cost int64, again bool) {
	if cost == w.cost && !again {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if !again {
		w.Sender.charge(cost-w.cost, w.arrived)
		return
	}
	w.Sender.charge(-w.cost-requestCost, w.arrived)
	w.cost = cost
	q.pushLocked(w)
	q.staffLocked()
}

// NextSending returns the router's NextSending.
func (q *Queue) NextSending() (until, step time.Duration) { return q.router.NextSending() }

// Waiting returns how many writes wait for their turn.
func (q *Queue) Waiting() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.lines[usual].waiting) + len(q.lines[large].waiting)
}

// turns is a heap of writes, the earliest turn first.
type turns []*Write

func (t turns) Len() int           { return len(t) }
func (t turns) Less(i, j int) bool { return t[i].turn < t[j].turn }
func (t turns) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }
func (t *turns) Push(w any)        { *t = append(*t, w.(*Write)) }

func (t *turns) Pop() any {
	last := len(*t) - 1
	w := (*t)[last]
	(*t)[last], *t = nil, (*t)[:last]
	return w
}

// sort leaves a valid heap, which stays one when any writes are taken out.
func (t turns) sort() { slices.SortFunc(t, func(a, b *Write) int { return int(a.turn - b.turn) }) }
