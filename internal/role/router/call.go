package router

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// callBytes is the size at which a call takes no more parcels.
	callBytes = 1 << 20
	// callMargin ends a call before its last request gives up, so that the request can tell why it failed.
	callMargin = 3 * rpc.BeatLength
	// A group is taken for dead once a call has had no answer for deadAfter, which outlasts an election.
	deadAfter = 2 * time.Second
	// A group that is taken for dead is probed with empty calls of probeTimeout. The router forgets that it is
	// dead once no request has come for probeFor.
	probeTimeout, probeFor = 500 * time.Millisecond, 10 * time.Second
	// A group on slow disks answers no such probe. So beside one in each probesPerWait goes one that gets about as long as a write.
	probesPerWait, slowProbeTimeout = 7, 3300 * time.Millisecond
)

var badReply = &failure{point.Unavailable, "the replicas' answer does not count the points that were sent; the point may or may not be stored"}

// A call is the parcels that go to a group in one message. All were read by the same rules.
type call struct {
	parcels         []*parcel
	points          [classes]int
	start, deadline time.Duration

	pieces   [][]byte
	bundles  []byte // of the small parcels
	answered []outcome
}

// An outcome is what is left to do for an answered parcel once no lock is held.
type outcome struct {
	request *request
	next    *parcel // the rest of its chain, or nil
}

var calls = sync.Pool{New: func() any { return new(call) }}

// dispatch is the task that makes one call.
func (l *lane) dispatch() {
	c := calls.Get().(*call)
	if !l.fill(c) {
		c.recycle()
		return
	}
	l.router.calls.Add(1)
	reply, err := l.send(c.parcels[0].readBy.named, c.deadline-c.start, c.body())
	answer, failed := explain(reply, c.points[live]+c.points[backfill]+c.points[late], err)
	dead := l.end(c, answer, failed, rpc.CodeOf(err))
	for _, a := range c.answered {
		if a.next != nil {
			l.reserve(a.next, place{use: 1})
			l.offer(a.next)
		} else {
			a.request.release()
		}
	}
	c.recycle()
	l.router.door.noteAnswer(l)
	if dead {
		l.probe()
	}
}

// fill moves waiting parcels to a call, and reports whether there were any.
func (l *lane) fill(c *call) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.starting, c.start = false, l.router.rt.Elapsed()
	c.deadline = c.start + lastChance
	for bytes := 0; len(c.parcels) < len(l.parcels) && bytes < callBytes; {
		p := l.parcels[len(c.parcels)]
		if p.readBy != l.parcels[0].readBy {
			break
		}
		c.parcels = append(c.parcels, p)
		p.request.passage.sent.Store(int64(c.start))
		c.points[p.class] += len(p.lines)
		c.deadline = max(c.deadline, p.request.deadline-callMargin)
		l.points -= len(p.lines)
		bytes += p.weight
	}
	if len(c.parcels) == 0 {
		return false
	}
	l.parcels = slices.Delete(l.parcels, 0, len(c.parcels))
	slices.SortStableFunc(c.parcels, func(a, b *parcel) int { return min(len(a.records), 1) - min(len(b.records), 1) })
	if l.calls = append(l.calls, c); len(l.calls) == 1 {
		l.awaitedFrom.Store(int64(c.start))
	}
	l.start()
	return true
}

// body returns the call's points. Its small parcels must come last.
func (c *call) body() [][]byte {
	size := 0
	for _, p := range c.parcels {
		if size += len(p.records); p.bundles != nil {
			c.pieces = append(c.pieces, p.bundles)
		}
	}
	if size > 0 {
		room := buffers.Get(size)
		defer buffers.Put(room)
		records := (*room)[:0]
		for _, p := range c.parcels {
			records = append(records, p.records...)
		}
		c.bundles = c.parcels[0].form.AppendCall(c.bundles[:0], records)
		c.pieces = append(c.pieces, c.bundles)
	}
	return c.pieces
}

func (c *call) recycle() {
	clear(c.parcels)
	clear(c.pieces)
	clear(c.answered)
	c.parcels, c.pieces, c.answered = c.parcels[:0], c.pieces[:0], c.answered[:0]
	c.points = [classes]int{}
	calls.Put(c)
}

// explain returns the answer in a call's reply, or why the call failed.
func explain(reply []byte, points int, err error) (batch.Answer, *failure) {
	answer, readable := batch.ReadAnswer(reply)
	switch code := rpc.CodeOf(err); {
	case code == rpc.Overloaded:
		return batch.Answer{}, groupFailures[point.Overloaded]
	case code == rpc.Unsure:
		return batch.Answer{}, groupFailures[point.SchemeUnsure]
	case err != nil:
		return batch.Answer{}, &failure{point.Unavailable, "the point may or may not be stored: " + err.Error()}
	case !readable || answer.Points != points:
		return batch.Answer{}, badReply
	}
	return answer, nil
}

// end records what became of a call and its parcels. It reports whether the group is from now on taken for dead.
func (l *lane) end(c *call, answer batch.Answer, failed *failure, code rpc.Code) (dead bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c.settle(answer.Outcomes, failed)
	l.calls = slices.DeleteFunc(l.calls, func(other *call) bool { return other == c })
	for class, points := range c.points {
		l.charged[class].Add(-int64(points))
	}
	now := l.router.rt.Elapsed()
	if failed == nil {
		l.pace, l.load = max(answer.Pace, 1), answer.Load
		l.setCredit(answer.Credit)
		l.ramp.climb(c, l.credit.Load(), now)
	}
	if code != rpc.Unavailable {
		l.answeredAt = now
		l.awaitedFrom.Store(int64(now))
		l.down.Store(nil)
	} else if paused := now > c.deadline+time.Second; !paused && l.answeredAt <= c.start && now-c.start >= deadAfter {
		// A call that returns long after its deadline shows that this process was paused, and nothing about the group.
		dead = l.down.Swap(&failure{point.Unavailable, "the replicas have stopped answering; " + failed.text}) == nil
	}
	if len(l.calls) == 0 {
		l.awaitedFrom.Store(math.MaxInt64)
	}
	l.advanceLine()
	if l.router.atOnce() && len(l.calls) == eagerCalls-1 {
		l.start()
	}
	return dead
}

// settle gives each parcel its outcomes.
func (c *call) settle(outcomes []byte, failed *failure) {
	for _, p := range c.parcels {
		n := min(len(p.lines), len(outcomes))
		switch {
		case p.request == nil:
		case failed != nil:
			c.answered = append(c.answered, outcome{request: p.disown(failed)})
		default:
			p.request.count(p.lines, outcomes[:n])
			c.answered = append(c.answered, outcome{p.request, p.next})
		}
		outcomes = outcomes[n:]
		p.recycle()
	}
}

// probe returns once the group has answered, or has been of no interest for a while.
func (l *lane) probe() {
	r := l.router
	try := func(timeout time.Duration) {
		if _, err := l.send(nil, timeout, nil); rpc.CodeOf(err) != rpc.Unavailable {
			l.down.Store(nil)
		}
	}
	for n := 0; l.down.Load() != nil && r.rt.Elapsed()-time.Duration(r.askedAt.Load()) < probeFor; n++ {
		round := r.rt.Elapsed() + probeTimeout
		if n%probesPerWait == 1 {
			r.rt.Go(func() { try(slowProbeTimeout) })
		}
		if try(probeTimeout); l.down.Load() == nil {
			return
		}
		sched.Sleep(r.rt, round-r.rt.Elapsed())
	}
	l.down.Store(nil)
}
