package router

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// callBytes is the size at which a call takes no more parcels.
	callBytes = 512 << 10
	// lastChance is the least time before a request's deadline at which its points are still sent.
	lastChance = 200 * time.Millisecond
	// callMargin ends a call before its last request gives up, so that the request can tell why it failed.
	callMargin = 50 * time.Millisecond
)

var (
	stalled  = &failure{point.Unavailable, "the replicas were too slow with earlier points for this one to be sent"}
	badReply = &failure{point.Unavailable, "the replicas gave an answer that this router cannot read"}
)

// A call is the parcels that go to a group in one message.
type call struct {
	parcels         []*parcel
	bytes           int
	start, deadline time.Duration
	flight          int // the lane's bytes in flight at the start, these included
}

// dispatch makes the lane's next call.
func (l *lane) dispatch() {
	l.awaitMoment()
	c, late := l.take()
	for _, p := range late {
		p.request.answer(p, nil, stalled)
	}
	if len(c.parcels) == 0 {
		return
	}
	segments, points := make([][]byte, len(c.parcels)), 0
	for i, p := range c.parcels {
		segments[i], points = p.points.Bytes(), points+len(p.lines)
	}
	l.router.calls.Add(1)
	outcomes, err := l.send(c.deadline-c.start, segments)
	l.learn(c, rpc.CodeOf(err))
	l.deliver(c.parcels, outcomes, explain(outcomes, points, err))
}

// awaitMoment waits until the lane should call.
func (l *lane) awaitMoment() {
	rt := l.router.rt
	delay, bytes := l.delay()
	for ; delay > 0; delay, bytes = l.delay() {
		l.changed.Wait(delay)
	}
	for limit := sched.After(rt, AnswerWithin); l.yielding(rt.Elapsed()) && limit.Left() > 0; {
		sched.Sleep(rt, yieldAfter)
	}
	if bytes < smallCall {
		l.router.awaitTurn()
	}
}

// explain returns why a call failed as a whole, or nil if it has an outcome for each point or accepted all.
func explain(outcomes []byte, points int, err error) *failure {
	switch code := rpc.CodeOf(err); {
	case code == rpc.Overloaded:
		return groupFailures[point.Overloaded]
	case code == rpc.Unsure:
		return groupFailures[point.SchemeUnsure]
	case err != nil:
		return &failure{point.Unavailable, "the point may or may not be stored: " + err.Error()}
	case len(outcomes) > 0 && (len(outcomes) != points || slices.Max(outcomes) >= point.Outcomes):
		return badReply
	}
	return nil
}

// deliver gives each parcel its part of a call's answer, and queues the parcels that follow them.
func (l *lane) deliver(parcels []*parcel, outcomes []byte, failed *failure) {
	for _, p := range parcels {
		n := min(len(p.lines), len(outcomes))
		if next := p.request.answer(p, outcomes[:n], failed); next != nil {
			l.push(next)
		}
		outcomes = outcomes[n:]
	}
}
