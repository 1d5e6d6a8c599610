package router

import (
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Request is a write whose points are on their way.
type Request struct {
	shed Result // if the request is refused whole; it then has nothing else

	router   *Router
	deadline time.Duration
	unit     time.Duration
	relayed  bool       // its points were placed before, and go straight to their groups
	points   int        // lines that are neither blank nor comments
	unsure   heldPoints // points that wait for a newer view
	settled  sched.Signal
	ruledBy  *cluster.Series // the settings, if they have refused a line

	mu        sync.Mutex
	accepted  int // lines that a leader's answer has counted
	refusals  refusals
	chains    []*parcel // for each chain the first parcel with no answer, or nil
	open      int       // chains with no answer
	probes    int       // those among them that wait only until probesEnd
	probesEnd time.Duration
	concluded bool // the Result is made, and answers come too late
}

func (r *Router) newRequest(timeout time.Duration) *Request {
	return &Request{router: r, deadline: r.rt.Elapsed() + timeout, settled: r.rt.NewSignal()}
}

// Start parses a body and sends the points that it can place, unless it refuses the body whole. It does not
// block, and keeps no reference to body. The caller must then call Wait, which returns within the timeout.
func (r *Router) Start(body []byte, unit, timeout time.Duration) *Request {
	// Thousands of requests can pass their callers' Admit together, before any of their points is in a lane.
	if result, admitted := r.Admit(); !admitted {
		return &Request{shed: result}
	}
	q := r.newRequest(timeout)
	q.unit = unit
	p := q.newPass()
	defer p.finish()
	if p.hopeless(body, unit) {
		return &Request{shed: r.Shed(point.Overloaded, tooFast)}
	}
	r.beat.arrive(r.rt.Elapsed())
	lines, settings := &p.parser, &p.view.Settings
	for lines.Reset(body, unit, settings); lines.Next(); q.points++ {
		if lines.Fault != 0 {
			q.refuseInvalid(lines, settings)
		} else {
			p.add(uint32(lines.Line), lines.Meter, lines.Time, lines.Values)
		}
	}
	r.reportDropped(lines.Dropped)
	return q
}

func (q *Request) send(l *lane, first *parcel, now time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for p := first; p != nil; p = p.next {
		p.request, p.chain = q, len(q.chains)
		q.router.parcelBytes.Add(p.size())
	}
	if err := l.offer(first, now); err != nil {
		q.dropLocked(first, err)
		return
	}
	q.chains = append(q.chains, first)
	q.open++
	if first.probe {
		q.probes++
		q.probesEnd = now + probePatience
	}
}

// answer records what became of a parcel: a failure, or else an outcome for each point, or none if all were
// accepted. It releases the parcel, and returns the next one to send.
func (q *Request) answer(p *parcel, outcomes []byte, failed *failure) *parcel {
	q.mu.Lock()
	defer q.mu.Unlock()
	if p.probe {
		q.probes--
	}
	chain, next := p.chain, (*parcel)(nil)
	if failed != nil || q.concluded {
		q.dropLocked(p, failed)
	} else {
		q.accepted += len(p.lines)
		for i, outcome := range outcomes {
			if reason := point.Outcome(outcome); !reason.Accepted() {
				q.accepted--
				q.refusals.add(groupFailures[reason], p.lines[i:i+1])
			}
		}
		next = p.release()
	}
	if q.chains[chain] = next; next == nil {
		q.open--
	}
	if q.open == q.probes {
		q.settled.Notify()
	}
	return next
}

// dropLocked refuses and releases the parcels from p to the end of its chain.
func (q *Request) dropLocked(p *parcel, failed *failure) {
	for ; p != nil; p = p.release() {
		if !q.concluded {
			q.refusals.add(failed, p.lines)
		}
	}
}

// Wait returns the outcome of every line, at the latest AnswerWithin after Start.
func (q *Request) Wait() Result {
	if q.shed.Refused != nil {
		return q.shed
	}
	if q.unsure.Len() > 0 {
		q.resolveUnsure()
	}
	result := q.collect()
	result.Unconfirmed = q.ruledBy
	q.router.beat.open.Add(-1)
	q.router.accepted.Add(int64(result.Accepted))
	for _, refusal := range result.Refused {
		q.router.refused[refusal.Reason].Add(int64(len(refusal.Lines)))
	}
	return result
}

// patience returns how much longer the open chains are worth waiting for.
func (q *Request) patience() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch q.open {
	case 0:
		return 0
	case q.probes:
		return min(q.probesEnd, q.deadline) - q.router.rt.Elapsed()
	}
	return q.deadline - q.router.rt.Elapsed()
}

// collect waits for the answers to all that was sent.
func (q *Request) collect() Result {
	for left := q.patience(); left > 0; left = q.patience() {
		q.settled.Wait(left)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.concluded = true
	for _, p := range q.chains {
		for ; p != nil; p = p.next {
			q.refusals.add(noAnswer, p.lines)
		}
	}
	return q.refusals.result(q.points, q.accepted)
}
