package router

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// When a lane calls, unless the router keeps a beat. With no call in flight it calls at once. Each call in
// flight doubles what it takes to start another, in bytes or in waiting, so the calls spread over a round trip
// of any length.
const (
	liveCalls     = 8 // in flight at most
	backfillCalls = 2
	eagerBytes    = 4 << 10
	eagerWait     = 500 * time.Microsecond
	// The delay that a lane's own load may add at its group. Backfill backs off first.
	liveTarget     = 100 * time.Millisecond
	backfillTarget = 25 * time.Millisecond
)

// When a lane refuses.
const (
	maxLaneBytes = 16 << 20
	// Once every group's points wait for shedAfter, requests are refused whole. One group's lane refuses by
	// itself only after the longer refuseAfter, and then only the points for that group.
	shedAfter   = 300 * time.Millisecond
	refuseAfter = 900 * time.Millisecond
	// Backfill is not sent while live points wait for longer than any beat makes them, and after shedAfter not taken.
	yieldAfter = 2 * longestBeat
	// A group that has not answered for this long is silent.
	silence = 500 * time.Millisecond
	// A new leader has catchUp to work off the queue, before that counts against new requests.
	catchUp = time.Second
	// A group that says that it is overloaded counts as behind for this long.
	overloadMemory = 20 * time.Millisecond
	// After a call has timed out, one parcel in each probeGap is let through, and its request waits for only
	// probePatience. The rest are refused at once, until the group answers again.
	probeGap      = 500 * time.Millisecond
	probePatience = 200 * time.Millisecond
)

var (
	laneFull    = &failure{point.Overloaded, "points for these replicas arrive faster than they are stored"}
	laneYields  = &failure{point.Overloaded, "old points wait while the replicas are behind with new ones"}
	laneFailing = &failure{point.Unavailable, "the replicas have stopped answering"}
)

// A destination is a replica group, or a relay that stands for several.
type destination struct {
	router *Router
	// send makes one call. It returns an encoded batch.Answer.
	send           func(timeout time.Duration, segments [][]byte) ([]byte, error)
	live, backfill lane
	newLeaderAt    atomic.Int64 // when a call last ended under another leader than it began under, or 0
}

func (r *Router) newDestination(send func(time.Duration, [][]byte) ([]byte, error)) *destination {
	d := &destination{router: r, send: send}
	d.live = lane{destination: d, maxCalls: liveCalls, window: newWindow(liveTarget), changed: r.rt.NewSignal()}
	d.backfill = lane{destination: d, maxCalls: backfillCalls, window: newWindow(backfillTarget), changed: r.rt.NewSignal()}
	return d
}

// A lane is a queue of parcels for one destination. While it is not empty, one task waits for the moment to call.
// That task then makes the call, and leaves any parcels that remain to a new task.
type lane struct {
	*destination
	maxCalls int
	changed  sched.Signal

	mu            sync.Mutex // taken after a Request's
	queue         []*parcel
	bytes         int // in the queue
	calls, flight int // calls in flight, and their bytes
	window        window
	lastCall      time.Duration
	lastAnswer    time.Duration
	resumed       time.Duration // the first answer after the last silence
	overloadedEnd time.Duration
	failing       bool // a call has failed, and none has been answered since it began
}

// behindLocked reports whether the group answers, but so slowly that points wait beyond limit. A silent group
// is not behind: it is probably choosing a leader, and its points should wait for that.
func (l *lane) behindLocked(now, limit time.Duration) bool {
	return len(l.queue) > 0 && now-l.lastAnswer < silence &&
		(now-max(l.queue[0].queued, l.resumed) > limit || l.floodedLocked(now, 2*limit))
}

// floodedLocked reports whether the queue holds more than the group stores within limit, which shows a sudden
// flood long before the waits do.
func (l *lane) floodedLocked(now, limit time.Duration) bool {
	return len(l.queue) > 0 && now-l.queue[0].queued > yieldAfter && l.window.timeFor(l.bytes) > limit
}

// interrupted reports whether the lane's queue is owed to a silent or a new leader, and says nothing of the load.
func (l *lane) interrupted(now time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	changed := time.Duration(l.newLeaderAt.Load())
	return l.calls > 0 && now-l.lastAnswer >= shedAfter || changed > 0 && now-changed < catchUp
}

// shutLocked reports whether the group has stopped answering, and is not due another probe.
func (l *lane) shutLocked(now time.Duration) bool {
	return l.failing && l.calls > 0 && now-l.lastCall < probeGap
}

// prospect returns what a new point could expect: to be stored promptly, or a reason to refuse it. Silence is no
// excuse for a flood here. When all groups seem silent, the likely cause is a router too busy to hear them.
func (l *lane) prospect(now time.Duration) point.Outcome {
	if l.crowdedOut(now) {
		return point.Overloaded
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.shutLocked(now):
		return point.Unavailable
	case l.failing:
		return point.Stored // as a probe
	case now < l.overloadedEnd || l.bytes > maxLaneBytes || l.behindLocked(now, shedAfter) || l.floodedLocked(now, 2*shedAfter):
		return point.Overloaded
	}
	return point.Stored
}

// yielding reports whether l is for backfill and live points are waiting.
func (l *lane) yielding(now time.Duration) bool {
	if l == &l.live {
		return false
	}
	l.live.mu.Lock()
	defer l.live.mu.Unlock()
	return now < l.live.overloadedEnd || l.live.behindLocked(now, yieldAfter)
}

// crowdedOut reports whether backfill has had to yield for so long that more is not worth taking.
func (l *lane) crowdedOut(now time.Duration) bool {
	if !l.yielding(now) || l.live.interrupted(now) {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.queue) > 0 && now-l.queue[0].queued > shedAfter
}

// offer queues the first parcel of a chain, or says why not.
func (l *lane) offer(p *parcel, now time.Duration) *failure {
	if l.crowdedOut(now) {
		return laneYields
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.shutLocked(now):
		return laneFailing
	case l.bytes > maxLaneBytes || l.behindLocked(now, refuseAfter):
		return laneFull
	}
	p.probe = l.failing
	l.pushLocked(p, now)
	return nil
}

// push queues a later parcel of a chain that the lane has taken on.
func (l *lane) push(p *parcel) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pushLocked(p, l.router.rt.Elapsed())
}

func (l *lane) pushLocked(p *parcel, now time.Duration) {
	p.queued, l.queue = now, append(l.queue, p)
	l.bytes += p.weight()
	if len(l.queue) == 1 {
		l.router.rt.Go(l.dispatch)
	} else if l.delayLocked(now) <= 0 {
		l.changed.Notify()
	}
}

// delayLocked returns how long the queue should wait, unless something changes.
func (l *lane) delayLocked(now time.Duration) time.Duration {
	first := l.queue[0]
	nextBeat, beating := l.router.beat.after(first.queued)
	switch {
	case l.calls == l.maxCalls || l.flight >= l.window.bytes:
		return sched.Forever
	case first.request.relayed && l.bytes < smallCall:
		return first.queued + relayLinger - now
	case beating && l.bytes < offbeatBytes:
		return nextBeat - now
	case l.calls == 0 || l.bytes >= eagerBytes<<l.calls:
		return 0
	}
	return first.queued + eagerWait<<l.calls - now
}

func (l *lane) delay() (delay time.Duration, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.delayLocked(l.router.rt.Elapsed()), l.bytes
}

// take removes the next call's parcels from the queue, and those that it is too late to send.
func (l *lane) take() (c call, late []*parcel) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c.start = l.router.rt.Elapsed()
	room, taken := max(min(l.window.bytes-l.flight, callBytes), 1), 0
	c.parcels = make([]*parcel, 0, len(l.queue))
	for ; taken < len(l.queue) && c.bytes < room; taken++ {
		p := l.queue[taken]
		if l.bytes -= p.weight(); p.request.deadline-c.start < lastChance {
			late = append(late, p)
			continue
		}
		c.parcels, c.bytes = append(c.parcels, p), c.bytes+p.weight()
		c.deadline = max(c.deadline, p.request.deadline-callMargin)
	}
	if l.queue = slices.Delete(l.queue, 0, taken); len(l.queue) > 0 {
		l.router.rt.Go(l.dispatch)
	}
	if len(c.parcels) > 0 {
		l.calls, l.flight, l.lastCall = l.calls+1, l.flight+c.bytes, c.start
		c.flight = l.flight
	}
	return c, late
}

// learn ends a call, and updates what the lane knows of its group by the call's code.
func (l *lane) learn(c call, code rpc.Code) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.calls, l.flight = l.calls-1, l.flight-c.bytes; len(l.queue) > 0 {
		l.changed.Notify()
	}
	now := l.router.rt.Elapsed()
	switch code {
	case 0:
		// A call that waited out an election would shrink the window just when a queue has to pass through it.
		if int64(c.start) >= l.newLeaderAt.Load() {
			least := c.flight <= minWindow || c.flight == c.bytes && len(c.parcels) == 1
			l.window.observe(c.flight, least, now-c.start)
		}
		l.router.beat.observe(now - c.start)
	case rpc.Overloaded:
		l.overloadedEnd = now + overloadMemory
	case rpc.Unavailable:
		// A call that returns long after its deadline shows that this process was paused, and nothing about the group.
		l.failing = l.failing || l.lastAnswer <= c.start && now < c.deadline+time.Second
		return
	}
	if now-l.lastAnswer >= silence {
		l.resumed = now
	}
	l.failing, l.lastAnswer = false, now
}
