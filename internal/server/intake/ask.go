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

// Receiving a body can cost a router more than parsing it. So a router that is itself the bottleneck gains little by refusing
// large bodies, and can spend all its time receiving them again. It therefore lets clients ask before they send.

const (
	// A body of under askedBody is too cheap to ask for.
	askedBody = 32 << 10
	// spareRate is how many bytes a second, for each processor, may be invited and not arrive.
	spareRate = 16 << 20
	// maxAskWait is how long Ask waits for room, and lookEvery how often it looks.
	maxAskWait, lookEvery = 2 * time.Second, 5 * time.Millisecond
)

// timeFor returns how long some bytes take at the spare rate.
func (q *Queue) timeFor(bytes int64) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(spareRate*q.cores)
}

// noteArrival records a body that may have been invited.
func (q *Queue) noteArrival(bytes int) {
	if bytes >= askedBody {
		q.invited.Book(elapsed(), -q.timeFor(int64(min(bytes, usualBody))), sched.Forever)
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
	var outcome Outcome
	arrived := elapsed()
	reason, detail := q.router.Prospect()
	if reason != point.Stored && reason != point.Overloaded {
		outcome.Result = q.router.Shed(reason, detail)
		return outcome
	}
	a := &asker{arrived - waited, bytes, make(chan struct{})}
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
		if q.busyAt >= arrived {
			outcome.Result = q.router.Shed(point.Overloaded, cmp.Or(detail, router.RouterBehind))
		}
	}
	return outcome
}

// inviteLocked invites askers until a second's worth of the spare rate is on its way or in the queue.
func (q *Queue) inviteLocked() {
	_, memory := q.router.Queued()
	prospect, _ := q.router.Prospect()
	queued, room := q.timeFor(memory), prospect != point.Overloaded
	for len(q.askers) > 0 && room {
		if _, booked := q.invited.Book(elapsed(), q.timeFor(int64(min(q.askers[0].bytes, usualBody))), time.Second-queued); !booked {
			break
		}
		close(q.askers[0].invited)
		q.askers = q.askers[1:]
	}
	if len(q.askers) == 0 {
		return
	}
	if queued > lookEvery || !room {
		q.busyAt = elapsed()
	}
	if !q.looking {
		q.looking = true
		time.AfterFunc(lookEvery, q.lookAgain)
	}
}

func (q *Queue) lookAgain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.looking = false
	q.inviteLocked()
}
