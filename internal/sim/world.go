// Package sim runs real node code on a fake clock, network, disk and bucket. One task runs at a time, and every
// choice comes from a seed, so a seed replays its run exactly. Time moves only while every task waits.
package sim

import (
	"container/heap"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// maxStepsAtOnce is how many steps may pass without time moving before the run counts as a livelock.
const maxStepsAtOnce = 5_000_000

// Epoch is the true time at the start of every run.
var Epoch = time.Date(2030, time.June, 30, 23, 59, 0, 0, time.UTC)

// World is one run. It is also the Runtime of its script, with a true clock and no faults.
type World struct {
	*Process
	// Random makes every choice. The script may draw from it too.
	Random *rand.Rand
	// Conditions is the state of the whole network, and may be changed at any time.
	Conditions Conditions
	// Preemption is the chance that a task which is ready has to wait a few milliseconds, as on a busy processor.
	Preemption float64
	// BytesSent counts the bodies of all frames. The run fails when it passes MaxBytesSent, unless that is 0.
	BytesSent, MaxBytesSent int

	now      time.Duration
	events   eventQueue
	sequence uint64
	ready    []*task
	running  *task
	idle     []*task
	machines map[string]*Machine
	booted   []*Process
	cuts     map[[2]string]int
	delays   map[hop]time.Duration
	trace    uint64
	failure  error
}

// oneAtATime guards crypto/rand.Reader, from which Raft draws its election timeouts.
var oneAtATime sync.Mutex

// Run runs script as a task of a new World, and ends every other task when it returns. The error tells of a
// panic, a deadlock or a call of Fail. Runs in one program take turns.
func Run(seed uint64, script func(w *World)) error {
	w := &World{Random: rand.New(rand.NewPCG(seed, 0)), Conditions: Healthy}
	w.machines, w.cuts, w.delays = map[string]*Machine{}, map[[2]string]int{}, map[hop]time.Duration{}
	w.Process = w.NewMachine("script").Boot()

	oneAtATime.Lock()
	defer oneAtATime.Unlock()
	system := cryptorand.Reader
	cryptorand.Reader = randomBytes{w.Random}
	defer func() { cryptorand.Reader = system }()
	defer w.dismantle()

	finished := false
	w.Go(func() {
		script(w)
		finished = true
	})
	for steps := 0; !finished && w.failure == nil; steps++ {
		before := w.now
		w.step()
		if w.now != before {
			steps = 0
		} else if steps > maxStepsAtOnce {
			w.Fail(errors.New("tasks keep waking each other without time passing"))
		}
	}
	return w.failure
}

type randomBytes struct{ *rand.Rand }

func (r randomBytes) Read(p []byte) (int, error) {
	for i := range p {
		p[i] = byte(r.Uint32())
	}
	return len(p), nil
}

// step runs one of the tasks that are ready until it waits, or else moves time on to the next event.
func (w *World) step() {
	if n := len(w.ready); n > 0 {
		i := w.Random.IntN(n)
		t := w.ready[i]
		w.ready[i], w.ready = w.ready[n-1], w.ready[:n-1]
		w.record(t.id)
		w.dispatch(t)
		return
	}
	if len(w.events) == 0 {
		w.Fail(errors.New("every task waits for ever"))
		return
	}
	e := heap.Pop(&w.events).(*event)
	w.now = e.at
	w.record(uint64(e.at))
	e.happen()
}

func (w *World) dismantle() {
	for _, p := range w.booted {
		p.dead = true
	}
	for _, p := range w.booted {
		p.unwind()
	}
	for _, t := range w.idle {
		t.stop()
	}
}

// Fail ends the run with an error, once the running task waits. The first failure counts.
func (w *World) Fail(err error) {
	if w.failure == nil {
		w.failure = fmt.Errorf("at %v: %w", w.now, err)
	}
}

// Sleep blocks the running task, whichever process it belongs to.
func (w *World) Sleep(d time.Duration) { sched.Sleep(w, d) }

// Chance reports true with the given probability.
func (w *World) Chance(p float64) bool { return p > 0 && w.Random.Float64() < p }

// Between draws a duration from low to high.
func (w *World) Between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.Random.Int64N(int64(high-low)+1))
}

// Fingerprint is a hash of every step taken and every frame sent so far.
func (w *World) Fingerprint() uint64 { return w.trace }

func (w *World) record(v uint64) { w.trace = (w.trace^v)*0x100000001b3 + w.trace>>29 }

// event is something that happens at a set time, outside any task. Ties go in the order of scheduling.
type event struct {
	at       time.Duration
	sequence uint64
	// index is the event's place in the queue, or -1.
	index  int
	happen func()
}

func (w *World) after(d time.Duration, happen func()) { w.schedule(&event{happen: happen}, d) }

func (w *World) schedule(e *event, d time.Duration) {
	w.sequence++
	e.at, e.sequence = w.now+min(d, sched.Forever-w.now), w.sequence
	heap.Push(&w.events, e)
}

func (w *World) cancel(e *event) {
	if e.index >= 0 {
		heap.Remove(&w.events, e.index)
	}
}

type eventQueue []*event

func (q eventQueue) Len() int { return len(q) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}

func (q eventQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *eventQueue) Push(x any) {
	e := x.(*event)
	e.index, *q = len(*q), append(*q, e)
}

func (q *eventQueue) Pop() any {
	last := len(*q) - 1
	e := (*q)[last]
	e.index, (*q)[last], *q = -1, nil, (*q)[:last]
	return e
}
