package router

import (
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/point"
	"github.com/veltra-grid/wattshed/internal/rpc"
	"github.com/veltra-grid/wattshed/internal/sched"
	"github.com/veltra-grid/wattshed/internal/timeline"
)

// When a lane calls. With no call in flight it calls at once. Each call in flight doubles what it takes to
// start another, in bytes or in waiting, so the calls spread over a round trip of any length.
const (
	liveCalls     = 8 // in flight at most
	backfillCalls = 2
	eagerBytes    = 4 << 10
	eagerWait     = 500 * time.Microsecond
	callBytes     = 512 << 10 // a call takes no more parcels once it has this much
)

// When a lane refuses.
const (
	maxLaneBytes = 16 << 20
	// Once every group's points wait for shedAfter, requests are refused whole. One group's lane refuses by
	// itself only after the longer refuseAfter, and then only the points for that group.
	shedAfter   = 150 * time.Millisecond
	refuseAfter = 500 * time.Millisecond
	// lastChance is the least time before a request's deadline at which its points are still sent.
	lastChance = 200 * time.Millisecond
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
	laneStalled = &failure{point.Unavailable, "the replicas were too slow with earlier points for this one to be sent"}
	badReply    = &failure{point.Unavailable, "the replicas gave an answer that this router cannot read"}
)

// A group is the router's side of one replica group.
type group struct {
	id             timeline.GroupID
	router         *Router
	live, backfill lane
}

func newGroup(r *Router, id timeline.GroupID) *group {
	g := &group{id: id, router: r}
	g.live = lane{group: g, maxCalls: liveCalls, changed: r.rt.NewSignal()}
	g.backfill = lane{group: g, maxCalls: backfillCalls, changed: r.rt.NewSignal()}
	return g
}

// A lane is a queue of parcels for one group. While it is not empty, one task waits for the moment to call.
// That task then makes the call, and leaves any parcels that remain to a new task.
type lane struct {
	*group
	maxCalls int
	changed  sched.Signal

	mu            sync.Mutex // taken after a Request's
	queue         []*parcel
	bytes         int
	calls         int // in flight
	lastCall      time.Duration
	lastAnswer    time.Duration
	overloadedEnd time.Duration
	failing       bool // a call has failed, and none has been answered since it began
}

// behind reports whether the group answers, but more slowly than points arrive. A silent group is not
// behind: it is probably choosing a leader, and its points should wait for that.
func (l *lane) behind(now, limit time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return now < l.overloadedEnd || l.waitedLocked(now, limit)
}

func (l *lane) waitedLocked(now, limit time.Duration) bool {
	return len(l.queue) > 0 && now-l.queue[0].queued > limit && now-l.lastAnswer < refuseAfter
}

// offer queues the first parcel of a chain, or says why not.
func (l *lane) offer(p *parcel, now time.Duration) *failure {
	if l == &l.backfill && l.live.behind(now, shedAfter/2) {
		return laneYields
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.failing && l.calls > 0 && now-l.lastCall < probeGap:
		return laneFailing
	case l.bytes > maxLaneBytes || l.waitedLocked(now, refuseAfter):
		return laneFull
	}
	p.probe = l.failing
	l.pushLocked(p, now)
	return nil
}

func (l *lane) pushLocked(p *parcel, now time.Duration) {
	p.queued, l.queue = now, append(l.queue, p)
	l.bytes += len(p.points.Bytes())
	if len(l.queue) == 1 {
		l.router.rt.Go(l.dispatch)
	} else if l.delayLocked(now) <= 0 {
		l.changed.Notify()
	}
}

// delayLocked returns how long the queue should wait, unless something changes.
func (l *lane) delayLocked(now time.Duration) time.Duration {
	switch {
	case l.calls == l.maxCalls:
		return sched.Forever
	case l.calls == 0 || l.bytes >= eagerBytes<<l.calls:
		return 0
	}
	return l.queue[0].queued + eagerWait<<l.calls - now
}

func (l *lane) delay() (delay time.Duration, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.delayLocked(l.router.rt.Elapsed()), l.bytes
}

// dispatch makes the lane's next call.
func (l *lane) dispatch() {
	delay, bytes := l.delay()
	for ; delay > 0; delay, bytes = l.delay() {
		l.changed.Wait(delay)
	}
	if bytes < smallCall {
		l.router.pacer.await(l.router.rt)
	}
	load, start := l.take()
	load = slices.DeleteFunc(load, func(p *parcel) bool {
		late := p.request.deadline-start < lastChance
		if late {
			p.request.answer(p, nil, laneStalled)
		}
		return late
	})
	var outcomes []byte
	var failed *failure
	if len(load) > 0 {
		outcomes, failed = l.call(load, start)
	}
	l.mu.Lock()
	if l.calls--; len(l.queue) > 0 {
		l.changed.Notify()
	}
	l.mu.Unlock()
	l.deliver(load, outcomes, failed)
}

// take removes one call's parcels from the queue.
func (l *lane) take() (load []*parcel, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n, size := 0, 0
	for ; n < len(l.queue) && size < callBytes; n++ {
		size += len(l.queue[n].points.Bytes())
	}
	load, l.queue = l.queue[:n:n], l.queue[n:]
	l.bytes, l.lastCall = l.bytes-size, l.router.rt.Elapsed()
	l.calls++
	if len(l.queue) > 0 {
		l.router.rt.Go(l.dispatch)
	}
	return load, l.lastCall
}

// call sends the parcels. It returns an outcome for each point, or none if all were accepted.
func (l *lane) call(load []*parcel, start time.Duration) ([]byte, *failure) {
	segments, points, deadline := make([][]byte, len(load)), 0, start
	for i, p := range load {
		segments[i], points, deadline = p.points.Bytes(), points+len(p.lines), max(deadline, p.request.deadline)
	}
	l.router.calls.Add(1)
	outcomes, err := l.router.agent.CallGroup(l.id, rpc.KindWrite, deadline-start, segments...)
	l.learn(rpc.CodeOf(err), start, deadline)
	switch code := rpc.CodeOf(err); {
	case code == rpc.Overloaded:
		return nil, groupFailures[point.Overloaded]
	case code == rpc.Unsure:
		return nil, groupFailures[point.SchemeUnsure]
	case err != nil:
		return nil, &failure{point.Unavailable, "the point may or may not be stored: " + err.Error()}
	case len(outcomes) > 0 && (len(outcomes) != points || slices.Max(outcomes) >= point.Outcomes):
		return nil, badReply
	}
	return outcomes, nil
}

// learn updates what the lane knows of its group's health, after a call that ended with the given code.
func (l *lane) learn(code rpc.Code, start, deadline time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.router.rt.Elapsed()
	switch code {
	case rpc.Unavailable, rpc.NotLeader:
		// A call that returns long after its deadline shows that this process was paused, and nothing about the group.
		l.failing = l.failing || l.lastAnswer <= start && now < deadline+time.Second
	case rpc.Overloaded:
		l.overloadedEnd = now + overloadMemory
		fallthrough
	default:
		l.failing, l.lastAnswer = false, now
	}
}

// deliver gives each parcel its part of a call's answer, and queues the parcels that follow them.
func (l *lane) deliver(load []*parcel, outcomes []byte, failed *failure) {
	for _, p := range load {
		n := min(len(p.lines), len(outcomes))
		if next := p.request.answer(p, outcomes[:n], failed); next != nil {
			l.mu.Lock()
			l.pushLocked(next, l.router.rt.Elapsed())
			l.mu.Unlock()
		}
		outcomes = outcomes[n:]
	}
	clear(load)
}
