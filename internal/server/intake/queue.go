package intake

import (
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// jsonCost is what a byte of JSON costs, in bytes of line protocol that take as long.
const jsonCost = 2

func elapsed() time.Duration { return sched.Real{}.Elapsed() }

// Router is what a Queue needs of a *router.Router.
type Router interface {
	Offer(...*router.Write)
	Queued() (writes int, memory int64)
	NextSending() (until, step time.Duration)
	Prospect() (point.Outcome, string)
	Shed(reason point.Outcome, detail string) router.Result
	Confirm(router.Result) router.Result
	Names() (meterTag string, fields []string)
	CountInvalid(lines int)
}

// Queue is the port's way into a router's queue. It unpacks each body when its turn comes.
type Queue struct {
	router Router
	cores  int

	invited sched.Pacer // the bodies that have been invited, and have not arrived
	mu      sync.Mutex
	askers  []*asker
	looking bool          // a timer will try to invite them again
	busyAt  time.Duration // when they last had to wait while the router was busy
}

// NewQueue returns the Queue of a router with so many cores.
func NewQueue(r Router, cores int) *Queue {
	return &Queue{router: r, cores: cores, busyAt: elapsed() - maxAskWait}
}

// A Write is a whole body with its format. The queue owns it from Offer until the queue calls Done.
type Write struct {
	Body
	Format
	Sender *router.Sender
	// BeganAt and WholeAt, if set, are the elapsed times at which the head was read, and the body's last byte reached this machine.
	BeganAt, WholeAt time.Duration
	// Done gets the outcome, on any goroutine. It must not block.
	Done func(Outcome)

	source source
}

// Offer queues writes whose last bytes have just arrived. It does not block.
func (q *Queue) Offer(writes ...*Write) {
	queued, now := make([]*router.Write, 0, len(writes)), elapsed()
	for _, w := range writes {
		q.noteArrival(len(w.Bytes))
		s := &w.source
		*s = source{write: w, router: q.router}
		s.queued.Sender, s.queued.Source, s.queued.Prefix = w.Sender, s, w.Prefix
		if w.WholeAt != 0 {
			s.queued.Upload, s.queued.Unread = max(0, w.WholeAt-w.BeganAt), now-w.WholeAt
		}
		s.describe(w.JSON || w.Encoding != Identity)
		if w.Encoding != Identity {
			s.queued.Cost *= usualRatio
		}
		queued = append(queued, &s.queued)
	}
	q.router.Offer(queued...)
}

// NextSending returns the router's NextSending.
func (q *Queue) NextSending() (until, step time.Duration) { return q.router.NextSending() }

// Waiting returns how many writes wait for their turn.
func (q *Queue) Waiting() int {
	writes, _ := q.router.Queued()
	return writes
}

// source is a Write as the router sees it.
type source struct {
	write  *Write
	router Router
	queued router.Write
	// failure is the outcome of a body that could not be unpacked.
	failure Outcome
	// unconverted has the readings of a body of JSON that could not be made lines.
	unconverted router.Refusal
}

// describe tells the router of the body as it is now.
func (s *source) describe(packed bool) {
	w, queued := s.write, &s.queued
	queued.Packed, queued.Lines, queued.Unit = packed, nil, w.lineUnit()
	queued.Memory, queued.Cost = int64(cap(w.Bytes)), int64(len(w.Bytes))
	if !packed {
		queued.Lines = w.Bytes
	}
}

// Unpack implements router.Source. It decompresses the body, and converts any JSON.
func (s *source) Unpack(large bool) bool {
	w, limit := s.write, usualBody
	if large {
		limit = MaxBody
	}
	fault := w.decompress(limit)
	switch {
	case fault == TooLarge && !large:
		s.queued.Cost = router.LargeCost + 1
		return true
	case fault != nil:
		s.queued.Cost = max(s.queued.Cost, int64(limit))
	case w.JSON:
		return s.unpackJSON()
	default:
		s.describe(false)
	}
	s.failure.Fault = fault
	return fault == nil
}

func (s *source) unpackJSON() bool {
	tag, fields := s.router.Names()
	cost := jsonCost * int64(len(s.write.Bytes))
	if tag == "" {
		s.failure.Result = s.router.Shed(point.SchemeUnsure, router.Unformed)
		return false
	}
	s.failure.Fault = s.convert(tag, fields)
	s.describe(false)
	s.queued.Cost = max(s.queued.Cost, cost)
	return s.failure.Fault == nil
}

// decompress replaces the body by its text, unless that has a Fault.
func (w *Write) decompress(limit int) *Fault {
	if w.Encoding == Identity || len(w.Bytes) == 0 {
		return undeclared(w.Bytes)
	}
	text, fault := decompress(w.Bytes, w.Encoding, limit)
	if fault == nil {
		w.Release()
		w.Body = text
	}
	return fault
}

// Release implements router.Source.
func (s *source) Release() { s.write.Release() }

// Done implements router.Source.
func (s *source) Done(result router.Result) {
	outcome := s.failure
	if outcome.Stored() {
		outcome.Result = s.withUnconverted(result)
	}
	s.unconverted = router.Refusal{}
	s.write.Done(outcome)
}
