package router

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A Submission is a body of line protocol, and where its Result goes.
type Submission struct {
	Body []byte
	// Unit is what the timestamps count, and Timeout bounds the time until Done.
	Unit, Timeout time.Duration
	// Sender tells senders apart. A group that cannot take all that it is offered is shared fairly among them.
	Sender uint64
	// Done is called once, on any task, and perhaps before Submit returns. It must not block.
	Done func(Result)
}

// Submit parses, places and encodes a body on the caller's task, and sends its points. It does not block, and
// keeps no reference to the body.
func (r *Router) Submit(s Submission) {
	q := r.Start(s.Body, s.Unit, s.Timeout)
	r.rt.Go(func() { s.Done(q.Wait()) })
}

// Room reports whether the leaders' credit would let a new request through promptly. While it is false, requests
// should wait unparsed. It stays true while only some groups are behind, or while none answers.
func (r *Router) Room() bool {
	reason, _ := r.Prospect()
	return reason != point.Overloaded
}

// NextBeat returns the time until the router next sends, or false if it keeps no beat and sends each request at once.
// While it keeps one, requests lose nothing by being read in rounds, if one round ends just before the beat.
func (r *Router) NextBeat() (time.Duration, bool) {
	now := r.rt.Elapsed()
	at, kept := r.beat.after(now)
	return at - now, kept
}
