package router

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A Write is a body on its way through a router, which owns it from Offer until Source.Done.
type Write struct {
	// Lines is line protocol, whose timestamps count Unit. If the Write is Packed, Source.Unpack has yet to make them.
	Lines  []byte
	Unit   time.Duration
	Packed bool
	// Prefix is what each meter's id must begin with. Other lines are forbidden.
	Prefix string
	// Memory is what the body takes now, in bytes. Cost is about how long it takes to read, in bytes of lines that take as long.
	Memory, Cost int64
	// Upload is the time from its head to its last bytes, and Unread is for how long those have waited for the port.
	Upload, Unread time.Duration
	Sender         *Sender
	Source         Source

	arrived time.Duration // from when its time to answer counts
	since   time.Duration // when its wait began, which leaves out its own unpacking
	weighed bool          // its Cost has been measured
	class   class
	age     time.Duration // of its points, if they are live
	place   place
	charged int64 // to its Sender
	counted int64 // in stock
	stock   *stock
}

// A Source is where a Write comes from.
type Source interface {
	// Unpack is called before a Write is parsed, and updates it. If it is not large, but turns out to have over LargeCost bytes,
	// it stays Packed for another turn. Unpack returns false if the body is faulty. The Result is then empty.
	Unpack(large bool) bool
	// Release is called once the router needs the body no more.
	Release()
	// Done is called last, on any task, and perhaps before Offer returns. It must not block.
	Done(Result)
}

// A Sender is one source of writes, such as a connection. The zero Sender is a new one.
type Sender struct {
	answeredAt atomic.Int64

	// The queue's lock guards the rest. used is the cost of its writes in each class as of usedAt, and halves every useHalfLife.
	used   [classes]float64
	usedAt time.Duration
}

const useHalfLife = time.Second / 2

// keptAfter returns the part of a use that still counts after some time.
func keptAfter(age time.Duration) float64 { return math.Exp2(-float64(age) / float64(useHalfLife)) }

// idleFor returns how long ago the sender got its last answer, or a negative time if it has had none.
func (s *Sender) idleFor(now time.Duration) time.Duration {
	if last := s.answeredAt.Load(); last != 0 {
		return now - time.Duration(last)
	}
	return -1
}

// charge adds to the sender's use, and returns what that was before.
func (s *Sender) charge(c class, cost int64, now time.Duration) (before float64) {
	if s.used != [classes]float64{} {
		kept := keptAfter(now - s.usedAt)
		for i := range s.used {
			s.used[i] *= kept
		}
	}
	before = s.used[c]
	s.used[c], s.usedAt = max(0, before+float64(cost)), now
	return before
}

// Offer takes writes whose last bytes have just arrived. It does not block.
func (r *Router) Offer(writes ...*Write) {
	now := r.rt.Elapsed()
	r.askedAt.Store(int64(now))
	for _, w := range writes {
		w.arrived, w.since, w.weighed = now-headStart(w.Unread), now, false
		w.class, w.age = live, 0
		if !w.Packed {
			w.class, w.age = r.guessClass(w.Lines, w.Unit, now)
		}
		if r.rhythm.arrive(w.Sender, w.Cost, now) {
			r.spareCalls.Store(int64(callsPerBeat * r.cores))
			r.rt.Go(r.keepTime)
		}
	}
	r.queue.push(now, writes...)
}

// answer ends a write, whose body has been released.
func (r *Router) answer(w *Write, result Result) {
	now := r.rt.Elapsed()
	due := w.arrived + AnswerWithin - r.lateness.margin()
	hasTime := now < due-longStep
	if hasTime {
		result.confirmBy = due
	} else {
		result = r.Confirm(result) // It has no time to wait, and so does not.
	}
	mayWait := hasTime && !result.Retryable()
	if a := (answer{w, result}); r.rhythm.leave(a, mayWait) {
		a.give(now)
	}
}

// An answer is the Result of a write.
type answer struct {
	write  *Write
	result Result
}

func (a answer) give(now time.Duration) {
	a.write.Sender.answeredAt.Store(int64(now))
	a.write.Source.Done(a.result)
}

// Write stores a body of line protocol whose timestamps count the given unit. Each call counts as a new sender.
func (r *Router) Write(body []byte, unit time.Duration) Result {
	return r.WriteFrom(new(Sender), body, unit)
}

// WriteFrom is Write for a sender that the router may know.
func (r *Router) WriteFrom(sender *Sender, body []byte, unit time.Duration) Result {
	return r.Await(&Write{Lines: body, Unit: unit, Sender: sender})
}

// Await offers a write of plain lines that has a Sender and no Source, and waits for its result.
func (r *Router) Await(w *Write) Result {
	source := &caller{answered: r.rt.NewSignal()}
	w.Memory, w.Cost, w.Source = int64(len(w.Lines)), int64(len(w.Lines)), source
	r.Offer(w)
	source.answered.Wait(sched.Forever)
	return r.Confirm(source.result)
}

// A caller is the Source of a write that a task waits for.
type caller struct {
	answered sched.Signal
	result   Result
}

func (*caller) Unpack(bool) bool { return true }

func (*caller) Release() {}

func (c *caller) Done(result Result) {
	c.result = result
	c.answered.Notify()
}

// parse places and encodes a write's points on the caller's task, and brings them to the door. It does not block.
func (r *Router) parse(w *Write) {
	if reason, detail := r.obstacle(); reason != point.Stored {
		w.release()
		r.answer(w, r.Shed(reason, detail))
		return
	}
	q := r.newRequest(w)
	p := q.newPass()
	lines, settings := &p.parser, r.settingsOf(p.view)
	q.readBy = r.rulesOf(settings)
	for lines.Reset(w.Lines, w.Unit, settings); lines.Next(); q.points++ {
		if lines.Fault != 0 {
			q.refuseInvalid(lines, settings)
		} else {
			p.addLines()
		}
	}
	r.reportDropped(lines.Dropped)
	p.finish(w.since)
	w.release()
	if len(q.unsure.lines) == 0 {
		q.release()
		return
	}
	r.rt.Go(func() {
		q.resolveUnsure()
		q.release()
	})
}

// countIn counts the write's Memory in a stock, and no longer where it was counted before.
func (w *Write) countIn(t *stock) {
	if w.stock != nil {
		w.stock.used.Add(-w.counted)
	}
	w.stock, w.counted = t, w.Memory
	t.used.Add(w.counted)
}

func (w *Write) release() {
	w.stock.used.Add(-w.counted)
	w.Lines, w.stock = nil, nil
	w.Source.Release()
}
