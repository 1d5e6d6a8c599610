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
	// Sender numbers the connection. A group that cannot take all that it is offered is shared fairly among them.
	Sender uint64
	// Done is called once, on any task, and perhaps before Submit returns. It must not block.
	Done func(Result)
}

// Submit parses, places and encodes a body on the caller's task, and sends its points. It does not block, and
// keeps no reference to the body.
func (r *Router) Submit(s Submission) {
	if reason, detail := r.obstacle(); reason != point.Stored {
		s.Done(r.Shed(reason, detail))
		return
	}
	q := r.newRequest(s.Timeout, s.Sender, s.Done)
	q.unit = s.Unit
	q.meetSender(len(s.Body))
	p := q.newPass()
	lines, settings := &p.parser, r.settingsOf(p.view)
	q.readBy = &settings.Series
	for lines.Reset(s.Body, s.Unit, settings); lines.Next(); q.points++ {
		if lines.Fault != 0 {
			q.refuseInvalid(lines, settings)
		} else {
			p.addLines()
		}
	}
	r.reportDropped(lines.Dropped)
	p.finish()
	if len(q.unsure.lines) == 0 {
		q.release()
		return
	}
	r.rt.Go(func() {
		q.resolveUnsure()
		q.release()
	})
}

// Room reports whether the leaders' credit would let a new request through promptly. While it is false, requests
// should wait unparsed. It stays true while at most half of the groups in use are behind, or while none answers.
func (r *Router) Room() bool {
	behind := r.behind.Load()
	return (behind == 0 || 2*behind <= r.used.Load()) && r.parcelBytes.Load() <= maxParcelBytes
}

// Prospect returns Stored if a request would be taken now, and otherwise why it would wait or be refused whole.
func (r *Router) Prospect() (reason point.Outcome, detail string) {
	reason, detail = r.obstacle()
	if reason == point.Stored && !r.Room() {
		return point.Overloaded, "points arrive faster than the cluster stores them"
	}
	return reason, detail
}

// Unformed is the Detail of a request that comes before the cluster has formed.
const Unformed = "this router has no scheme yet; the cluster may still need `wattshed init`"

// MeterTag returns the cluster's, or "" until the cluster has formed.
func (r *Router) MeterTag() string {
	if view := r.agent.View(); view.Formed() {
		return view.Settings.MeterTag
	}
	return ""
}

// CountInvalid counts lines that were refused before they reached the router.
func (r *Router) CountInvalid(lines int) { r.refused[point.Invalid].Add(int64(lines)) }

// obstacle returns why Submit refuses a request whole, or Stored.
func (r *Router) obstacle() (reason point.Outcome, detail string) {
	switch view, layout := r.current(); {
	case !view.Formed():
		return point.SchemeUnsure, Unformed
	case r.parcelBytes.Load() > maxParcelBytes:
		return point.Overloaded, "this router holds as many unanswered points as it may"
	case !layout.answers() || r.CutOffFor != nil && r.CutOffFor() >= AnswerWithin:
		return point.Unavailable, "no replica group answers"
	}
	return point.Stored, ""
}

// Shed counts a request that is refused whole, and returns its Result.
func (r *Router) Shed(reason point.Outcome, detail string) Result {
	r.shed.Add(1)
	r.askedAt.Store(int64(r.rt.Elapsed()))
	return Result{Refused: []Refusal{{Reason: reason, Detail: detail}}}
}

// NextSending returns the time until the router next sends, and its step from then on. Both are 0 if it sends each
// request at once. Otherwise requests lose nothing by being read in rounds, if one round ends just before each sending.
func (r *Router) NextSending() (until, step time.Duration) {
	step = time.Duration(r.step.Load())
	if step == 0 {
		return 0, 0
	}
	return r.agent.Beat().UntilStep(step), step
}
