package intake

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Receiving a body can cost a router more than parsing it. So a router that is itself the
// bottleneck gains little by refusing large bodies, and can spend all its time receiving them
// again. It therefore delays those refusals, and lets clients ask before they send.

const (
	// A body of under pacedBody is too cheap to pace.
	pacedBody = 32 << 10
	// spareRate is how many bytes a second, for each processor, may be wasted: bodies that are refused,
	// and bodies that are invited but do not arrive.
	spareRate = 16 << 20
	// maxAskWait is how long Ask waits for room.
	maxAskWait = 2 * time.Second
)

// Outcome is what became of a write: a Fault, or else a Result.
type Outcome struct {
	Fault *Fault
	router.Result

	arrived time.Duration
	bytes   int // as sent
}

// Stored reports whether every line is durable. Any other outcome must go through Conclude.
func (o *Outcome) Stored() bool { return o.Fault == nil && len(o.Refused) == 0 }

// Broken returns the outcome of a body that did not arrive whole. It asks for a retry, since
// clients drop a batch on most 4xx answers, and a slow link is no reason to lose one. It does not
// count among the router's refusals, by which health is judged.
func (q *Queue) Broken() Outcome {
	refusal := router.Refusal{Reason: point.Unavailable, Detail: "the body broke off or arrived too slowly; nothing was stored"}
	return Outcome{Result: router.Result{Refused: []router.Refusal{refusal}}}
}

// Conclude makes an outcome final, and returns when it is time to answer. It delays the refusal of a whole large body
// for overload while many bytes are refused, which slows the senders that retry at once.
func (q *Queue) Conclude(o Outcome) Outcome {
	if o.bytes >= pacedBody && o.Accepted == 0 && len(o.Refused) == 1 && o.Refused[0].Reason == point.Overloaded {
		limit := router.AnswerWithin - (elapsed() - o.arrived)
		wait, _ := q.pace.refused.Book(elapsed(), q.pace.timeFor(o.bytes), limit)
		time.Sleep(min(wait, limit))
	}
	o.Result = q.router.Confirm(o.Result)
	return o
}

// pace books bytes against the spare rate.
type pace struct {
	cores            int
	refused, invited sched.Pacer
}

func (p *pace) timeFor(bytes int) time.Duration {
	return time.Duration(min(bytes, usualBody)) * time.Second / time.Duration(spareRate*p.cores)
}

// arrive records a body that may have been invited.
func (p *pace) arrive(bytes int) {
	if bytes >= pacedBody {
		p.invited.Book(elapsed(), -p.timeFor(bytes), sched.Forever)
	}
}

// An asker is a sender that waits to be invited.
type asker struct {
	since   time.Duration
	bytes   int
	invited chan struct{}
}

// Ask waits until a body of the given size is worth sending, and then returns an outcome that is
// Stored. Otherwise it returns the outcome of a write that is refused whole. waited is how long the
// sender has been trying, and the sender that has tried longest goes first, so that no batch is
// refused for ever by bad luck.
func (q *Queue) Ask(ctx context.Context, bytes int, waited time.Duration) Outcome {
	outcome := Outcome{arrived: elapsed(), bytes: bytes}
	reason, detail := q.router.Prospect()
	if reason != point.Stored && reason != point.Overloaded {
		outcome.Result = q.router.Shed(reason, detail)
		return outcome
	}
	a := &asker{outcome.arrived - waited, bytes, make(chan struct{})}
	q.mu.Lock()
	i, _ := slices.BinarySearchFunc(q.askers, a, func(b, a *asker) int { return cmp.Compare(b.since, a.since) })
	q.askers = slices.Insert(q.askers, i, a)
	q.inviteLocked()
	q.mu.Unlock()
	select {
	case <-a.invited:
	case <-time.After(maxAskWait):
	case <-ctx.Done():
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if i := slices.Index(q.askers, a); i >= 0 {
		q.askers = slices.Delete(q.askers, i, i+1)
		// It is refused only if the router was busy meanwhile. The askers before it may
		// have been invited and sent nothing.
		if q.busyAt >= outcome.arrived {
			outcome.Result = q.router.Shed(point.Overloaded, cmp.Or(detail, routerBehind))
		}
	}
	return outcome
}

// inviteLocked invites askers until a second's worth of the spare rate is on its way or in the queue.
func (q *Queue) inviteLocked() {
	queued := time.Duration(q.bytes) * time.Second / time.Duration(spareRate*q.pace.cores)
	for len(q.askers) > 0 && q.router.Room() {
		if _, booked := q.pace.invited.Book(elapsed(), q.pace.timeFor(q.askers[0].bytes), time.Second-queued); !booked {
			break
		}
		close(q.askers[0].invited)
		q.askers = q.askers[1:]
	}
	if len(q.askers) > 0 {
		if queued > lookEvery || !q.router.Room() {
			q.busyAt = elapsed()
		}
		q.lookLaterLocked()
	}
}
