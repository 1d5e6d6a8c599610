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
	sender   uint64
	done     func(Result)
	// holds counts the chains that have no outcome, and one more while points are still being placed.
	holds atomic.Int32

	// These belong to whoever places the points.
	unit    time.Duration
	points  int               // lines that are neither blank nor comments
	unsure  heldPoints        // points that wait for a newer view
	readBy  *cluster.Series   // the settings by which the lines were parsed
	ruledBy *cluster.Settings // the settings, if they have refused a line

	mu          sync.Mutex
	accepted    int // lines that a leader's answer has counted
	refusals    refusals
	live, spare int // its fresh points, and what is left of its sender's spare ones
}

var requests = sync.Pool{New: func() any { return new(request) }}

// newRequest returns a request with one hold, which the caller must release.
func (r *Router) newRequest(timeout time.Duration, sender uint64, done func(Result)) *request {
	q, now := requests.Get().(*request), r.rt.Elapsed()
	q.router, q.deadline, q.sender, q.done = r, now+timeout, sender, done
	q.holds.Store(1)
	r.askedAt.Store(int64(now))
	if r.rhythm.arrive() {
		r.spareCalls.Store(int64(callsPerBeat * r.cores))
		r.rt.Go(r.keepTime)
	}
	return q
}

// meetSender loads the sender's spare points, and tells the rhythm how long the sender has paused since its last
// answer.
func (q *request) meetSender(bytes int) {
	r, rest := q.router, time.Duration(-1)
	if last, known := r.senders.find(q.sender); known {
		rest, q.spare = r.rt.Elapsed()-last.answeredAt, last.spare
	}
	r.rhythm.meet(q.sender, bytes, rest)
}

// classify lets an old parcel go as a live one, if the sender has enough spare points.
func (q *request) classify(p *parcel) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case !p.backfill:
		q.live += len(p.lines)
	case len(p.lines) <= q.spare:
		p.backfill, q.spare = false, q.spare-len(p.lines)
	}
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

// release gives up a hold. The last ends the request and calls done, so no lock may be held.
func (q *request) release() {
	if q.holds.Add(-1) > 0 {
		return
	}
	r, done, result := q.router, q.done, q.refusals.result(q.points, q.accepted)
	result.Unconfirmed = q.ruledBy
	r.senders.answered(q.sender, q.live, q.spare, r.rt.Elapsed())
	r.accepted.Add(int64(result.Accepted))
	for _, refusal := range result.Refused {
		r.refused[refusal.Reason].Add(int64(len(refusal.Lines)))
	}
	mayWait := q.deadline-r.rt.Elapsed() > longStep
	*q = request{}
	requests.Put(q)
	if r.rhythm.leave(answer{done, result}, mayWait) {
		done(result)
	}
}
