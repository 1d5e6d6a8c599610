package router

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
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
	badReply = &failure{point.Unavailable, "the replicas' answer does not count the points that were sent; the point may or may not be stored"}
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
	reply, err := l.send(c.deadline-c.start, segments)
	l.learn(c, rpc.CodeOf(err))
	outcomes, failed := explain(reply, points, err)
	l.deliver(c.parcels, outcomes, failed)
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

// explain returns the outcomes in a call's reply, which are none if it accepts all the points, or why the call failed.
func explain(reply []byte, points int, err error) ([]byte, *failure) {
	answer, readable := batch.ReadAnswer(reply)
	switch code := rpc.CodeOf(err); {
	case code == rpc.Overloaded:
		return nil, groupFailures[point.Overloaded]
	case code == rpc.Unsure:
		return nil, groupFailures[point.SchemeUnsure]
	case err != nil:
		return nil, &failure{point.Unavailable, "the point may or may not be stored: " + err.Error()}
	case !readable || answer.Points != points:
		return nil, badReply
	}
	return answer.Outcomes, nil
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
