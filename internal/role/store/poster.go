package store

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
)

const (
	// A batch takes no more calls once it has postingPoints, or postingBytes of them.
	postingPoints, postingBytes = 64 << 10, 2 << 20
	// Each posting is a file until it is merged, so postings of lone points are loneEvery apart on average, and may run loneBurst ahead of that.
	// The pause is halved for a posting of fewPoints, and shrinks further with its size, so it does not slow a sender that waits for each answer.
	loneEvery, loneBurst, fewPoints = 100 * time.Millisecond, time.Second, 32
	// maxLateBytes bounds one group's calls that have no answer yet.
	maxLateBytes = 24 << 20
	// A call that has waited for lateQueueTime is refused, since its answer would come too late.
	lateQueueTime = 2500 * time.Millisecond
	// A call waits up to mergeWait for merges to catch up, since it would cost more to refuse it and get it again.
	mergeWait = 2 * time.Second
)

var errPostingTimeout = rpc.Errorf(rpc.Unavailable, "the group did not commit the late points in time")

// A flight is a batch that has been compared, and whose calls wait for the log.
type flight struct {
	calls []*lateCall
	late  *lateBatch
	// failures is the poster's count when the batch was compared.
	failures int
	// confirm shows that the replica still led when it compared a batch that needed no posting.
	confirm func() error
	// The rest is set only if the batch needed a posting.
	annex      *annex.File
	proposedAt time.Duration
	deadline   sched.Deadline
	applied    sched.Signal
	// These are set once applied has been notified.
	appliedAt time.Duration
	err       error
}

// poster holds a leader's lateCalls. Each is admitted, queued, taken into a flight, and ended. One task takes calls while some are
// queued, and another lands flights while there are any.
type poster struct {
	mu     sync.Mutex
	bytes  int // of the calls that have been admitted, and not ended
	credit credit

	calls     []*lateCall
	running   bool         // the task that takes them
	changed   sched.Signal // wakes that task
	tookAt    time.Duration
	tookFew   bool // the last batch had only calls of a few points
	pacer     sched.Pacer
	restraint restraint

	flights  []*flight // in order of comparing
	failures int       // counts the postings that were void, or whose fate is not known

	vacancies      *annex.Vacancies // nil while there are none
	vacanciesUntil time.Duration
}

// admit reports whether there is room for a call. Either way the call must be ended.
func (p *poster) admit(c *lateCall, rt sched.Runtime) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.changed == nil {
		p.changed = rt.NewSignal()
	}
	c.queuedAt = rt.Elapsed()
	p.bytes += c.size()
	return p.bytes-c.size() < maxLateBytes
}

// end forgets some calls, and returns the credit for the answer to each.
func (p *poster) end(calls []*lateCall, stored bool, now time.Duration) (grants []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range calls {
		if stored {
			p.credit.observe(c.from, c.points, now)
		}
		// Late points yield to live ones anyway, and are cheapest in large batches.
		grants = append(grants, cmp.Or(c.liveCredit, p.credit.grant(c.from, 1)))
		p.bytes -= c.size()
	}
	return grants
}

// queue adds a call to the queue, and reports whether the caller must start the task that takes calls.
func (p *poster) queue(c *lateCall) (start bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	start, p.running, p.calls = !p.running, true, append(p.calls, c)
	p.changed.Notify()
	return start
}

// awaitTurn waits until a batch is due. It returns false, and ends the task, if no call is queued. While the group is backlogged, a
// batch is due only once its first call has waited for mergeWait.
func (p *poster) awaitTurn(rt sched.Runtime, backlogged func() bool) bool {
	for {
		merging := backlogged()
		p.mu.Lock()
		now, some := rt.Elapsed(), len(p.calls) > 0
		due := some && (!merging || now-p.calls[0].queuedAt >= mergeWait) && p.due(now)
		p.running = some
		p.mu.Unlock()
		if !some || due {
			return some
		}
		p.changed.Wait(loneEvery / 10)
	}
}

// due reports whether a batch should be taken now, and if so books its turn. While earlier batches wait for the log, one that is not
// full waits up to loneEvery for more calls, since larger postings need fewer merges. It needs the lock.
func (p *poster) due(now time.Duration) bool {
	points, size := 0, 0
	for _, c := range p.calls {
		points, size = points+c.points, size+c.size()
	}
	if len(p.flights) > 0 && !isFull(points, size) && now-p.tookAt < loneEvery {
		return false
	}
	if p.restraint.holds(p.flights, now) && !slices.ContainsFunc(p.calls, hasFewPoints) {
		return false
	}
	_, booked := p.pacer.Book(now, loneEvery*fewPoints/time.Duration(fewPoints+points), loneBurst)
	return booked
}

func isFull(points, size int) bool { return points >= postingPoints || size >= postingBytes }

func hasFewPoints(c *lateCall) bool { return c.points <= fewPoints }

// take returns the next batch, and the calls that have waited too long. Every second batch is of the calls of a few points alone, if
// there are any, so a sender that is nearly up to date waits for one batch of a backlog and not for all of the queue. While the
// restraint holds, every batch is.
func (p *poster) take(now time.Duration) (calls, stale []*lateCall) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tookFew = (!p.tookFew || p.restraint.holds(p.flights, now)) && slices.ContainsFunc(p.calls, hasFewPoints)
	points, size := 0, 0
	p.tookAt = now
	p.calls = slices.DeleteFunc(p.calls, func(c *lateCall) bool {
		switch {
		case now-c.queuedAt > lateQueueTime && !c.salvaged:
			stale = append(stale, c)
		case isFull(points, size) || p.tookFew && !hasFewPoints(c):
			return false
		default:
			calls, points, size = append(calls, c), points+c.points, size+c.size()
		}
		return true
	})
	return calls, stale
}

// aheadOf returns the annexes of the postings that have not landed, for the flight that is about to be compared.
func (p *poster) aheadOf(next *flight) (ahead []*annex.File) {
	p.mu.Lock()
	defer p.mu.Unlock()
	next.failures = p.failures
	for _, f := range p.flights {
		if f.annex != nil {
			ahead = append(ahead, f.annex)
		}
	}
	return ahead
}

// launch adds a flight to those that wait for the log, and reports whether the caller must start the task that lands flights.
func (p *poster) launch(f *flight) (start bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.flights = append(p.flights, f)
	return len(p.flights) == 1
}

// land waits for the first flight, and returns it. Its outcomes hold if there is no error. The task must end unless there are more.
func (p *poster) land() (f *flight, more bool, err error) {
	p.mu.Lock()
	f = p.flights[0]
	p.mu.Unlock()
	if f.annex == nil {
		err = f.confirm()
	} else if err = errPostingTimeout; f.applied.Wait(f.deadline.Left()) {
		err = f.err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case f.annex != nil && err != nil:
		p.failures++
	case f.annex != nil:
		p.restraint.observe(pointsIn(f.calls), f.appliedAt-f.proposedAt, f.appliedAt)
	case err == nil && f.failures != p.failures:
		// Its repeats and conflicts may be those of a posting that never took effect.
		err = errVoid
	}
	p.flights = slices.Delete(p.flights, 0, 1)
	p.changed.Notify()
	return f, len(p.flights) > 0, err
}

// dropVacancies frees the vacancies if they have expired by now.
func (p *poster) dropVacancies(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now >= p.vacanciesUntil {
		p.vacancies = nil
	}
}
