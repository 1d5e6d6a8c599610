package router

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A request is a write whose points are on their way.
type request struct {
	router   *Router
	deadline time.Duration
	write    *Write
	// holds counts the chains that have no outcome, and one more while points are still being placed.
	holds   atomic.Int32
	passage passage

	// These belong to whoever places the points.
	unit    time.Duration
	points  int               // lines that are neither blank nor comments
	unsure  heldPoints        // points that wait for a newer view
	readBy  *rules            // by which the lines were parsed
	ruledBy *cluster.Settings // the settings, if they have refused a line

	mu       sync.Mutex
	accepted int // lines that a leader's answer has counted
	refusals refusals
}

var requests = sync.Pool{New: func() any { return new(request) }}

// newRequest returns a request with one hold, which the caller must release.
func (r *Router) newRequest(w *Write) *request {
	q := requests.Get().(*request)
	q.router, q.write = r, w
	q.deadline, q.unit = w.arrived+AnswerWithin, w.Unit
	q.passage.queued = r.rt.Elapsed()
	q.holds.Store(1)
	return q
}

// left returns how much longer the request may wait for its outcomes.
func (q *request) left(now time.Duration) time.Duration {
	return q.deadline - q.router.lateness.margin() - now
}

// count takes a leader's answer for some lines: an outcome for each, or none if all were accepted.
func (q *request) count(lines []uint32, outcomes []byte) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.accepted += len(lines)
	for i, outcome := range outcomes {
		if reason := point.Outcome(outcome); !reason.Accepted() {
			q.accepted--
			q.refusals.add(groupFailures[reason], lines[i:i+1])
		}
	}
}

// release gives up a hold. The last answers the write, so no lock may be held.
func (q *request) release() {
	if q.holds.Add(-1) == 0 {
		r, w := q.router, q.write
		r.Stages.add(w, &q.passage, r.rt.Elapsed())
		r.answer(w, q.end())
	}
}

// end returns the Result, and counts it.
func (q *request) end() Result {
	r, result := q.router, q.refusals.result(q.points, q.accepted)
	result.Unconfirmed = q.ruledBy
	r.accepted.Add(int64(result.Accepted))
	for _, refusal := range result.Refused {
		r.refused[refusal.Reason].Add(int64(refusal.Lines.Len()))
	}
	*q = request{}
	requests.Put(q)
	return result
}
