package router

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Request is a Submission whose caller waits for its Result.
type Request struct {
	result   Result
	answered sched.Signal
}

// Admit reports whether a request is worth reading at all, and if not, returns its Result.
func (r *Router) Admit() (Result, bool) {
	if reason, detail := r.Prospect(); reason != point.Stored {
		return r.Shed(reason, detail), false
	}
	return Result{}, true
}

// Start submits a body. The caller must then call Wait.
func (r *Router) Start(body []byte, unit, timeout time.Duration) *Request {
	q := &Request{answered: r.rt.NewSignal()}
	r.Submit(Submission{Body: body, Unit: unit, Timeout: timeout, Done: func(result Result) {
		q.result = result
		q.answered.Notify()
	}})
	return q
}

// Wait returns the outcome of every line.
func (q *Request) Wait() Result {
	q.answered.Wait(sched.Forever)
	return q.result
}
