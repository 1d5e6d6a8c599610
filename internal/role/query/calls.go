package query

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// pageTimeout is how long a group may be silent, which leaves room for an election. The time that pages spend on the link does not count.
	pageTimeout = 8 * time.Second
	// downTimeout takes its place if an answer is dispensable, and control has lost most of the group's stores.
	downTimeout = 500 * time.Millisecond
	// leastProgress is more than a busy router adds to a wait.
	leastProgress = time.Second
	// abandonTimeout is how long a router tries to tell a store that a page is not wanted.
	abandonTimeout = time.Second
)

// calls makes one answer's calls for pages, and withdraws those that are open when the answer ends.
type calls struct {
	*Reader
	// answered is called when a store has given a page, or has said that it is at work on one.
	answered func()
	// arrivals counts the pages that have come.
	arrivals atomic.Int64
	// dispensable is set if the answer only serves another, which can do without it.
	dispensable bool

	mu    sync.Mutex
	open  []openCall
	ended bool
}

type openCall struct {
	group timeline.GroupID
	id    uint64
}

// page returns a page, and how long ago its store took the call. It asks again while the page is pending, and while the store has no
// place for it. A large answer waits for as long as the query may take.
func (c *calls) page(group timeline.GroupID, s priority, request []byte, query sched.Deadline) (reply []byte, took time.Duration, err error) {
	call, l, taken := openCall{group, c.rt.Rand()}, callClass{group, s.class}, c.rt.Elapsed()
	c.silences.called(askee{group, s.needsBucket()}, taken)
	defer func() {
		code := rpc.CodeOf(err)
		c.silences.returned(askee{group, s.needsBucket()}, code != rpc.Unavailable && code != rpc.Overloaded)
	}()
	forPlace, forPage := query, query
	if !s.large {
		forPlace = sched.After(c.rt, min(pageTimeout, query.Left()))
		forPage = forPlace
	}
	// A small cold call keeps its place while the bucket answers, so a burst of those takes longer to pass.
	if s.spent == 0 && !s.large && !s.cold {
		forPlace = sched.After(c.rt, min(admissionTimeout, query.Left()))
	}
	for err = errFull; c.awaitGap(l, forPlace); {
		taken = c.rt.Elapsed()
		reply, err = c.attempt(call, [][]byte{encodeEnvelope(call.id, s), request}, min(c.firstSilence(group), forPage.Left()), query)
		if rpc.CodeOf(err) != rpc.Overloaded {
			c.gaps.served(l)
			return reply, c.rt.Elapsed() - taken, err
		}
		c.gaps.refused(l, taken, c.rt.Elapsed())
	}
	return nil, 0, err
}

// firstSilence returns how long a group may take to show that it has a call.
func (c *calls) firstSilence(group timeline.GroupID) time.Duration {
	if !c.dispensable {
		return pageTimeout
	}
	return patienceWith(c.agent.View(), group)
}

// patienceWith is firstSilence for a caller that can do without the group.
func patienceWith(view *cluster.View, group timeline.GroupID) time.Duration {
	down := 0
	if int(group) >= len(view.Groups) {
		return pageTimeout
	}
	for _, m := range view.Groups[group].Members {
		if n := view.Node(m.Node); n != nil && n.Down {
			down++
		}
	}
	if 2*down > len(view.Groups[group].Members) {
		return downTimeout
	}
	return pageTimeout
}

// attempt repeats a call for as long as its store says that the page is pending, or a slow link explains the store's silence.
func (c *calls) attempt(call openCall, message [][]byte, timeout time.Duration, query sched.Deadline) ([]byte, error) {
	if !c.begin(call) {
		return nil, errAbandoned
	}
	for ; ; timeout = min(pageTimeout, query.Left()) {
		sent, congested, arrivals := c.rt.Elapsed(), c.agent.Congested(), c.arrivals.Load()
		reply, err := c.agent.CallGroup(call.group, rpc.KindQuery, timeout, message...)
		if err == nil {
			c.answered()
		}
		// A store is not at fault for a silence while its own pages, or those of other stores, have filled the link.
		crowdedOut := rpc.CodeOf(err) == rpc.Unavailable &&
			(c.rt.Elapsed()-sent > timeout+leastProgress || c.agent.Congested() > congested && c.arrivals.Load() > arrivals)
		if !crowdedOut && !bytes.Equal(reply, pendingPage) {
			c.end(call)
			c.arrivals.Add(flag(err == nil, 1))
			return reply, err
		}
		if query.Left() <= 0 || c.hasEnded() {
			return nil, errAbandoned
		}
	}
}

// awaitGap waits, sending nothing, until the call may go, and reports whether that came in time.
func (c *calls) awaitGap(l callClass, patience sched.Deadline) bool {
	wait := c.gaps.try(l, c.rt.Elapsed())
	if wait == 0 {
		return true
	}
	// A large answer is not given up half-way. Its memory bounds how many there are.
	room := c.gaps.queue(l, 1) || l.class.large
	defer c.gaps.queue(l, -1)
	for ; wait > 0; wait = c.gaps.try(l, c.rt.Elapsed()) {
		if !room || patience.Left() < wait+longestGap || c.hasEnded() {
			return false
		}
		sched.Sleep(c.rt, wait+time.Duration(c.rt.Rand()%uint64(pollInterval)))
	}
	return true
}

func (c *calls) hasEnded() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ended
}

func (c *calls) begin(call openCall) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.ended {
		c.open = append(c.open, call)
	}
	return !c.ended
}

func (c *calls) end(call openCall) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.Index(c.open, call); i >= 0 {
		c.open = slices.Delete(c.open, i, i+1)
	}
}

// abandon stops the stores' work on the open calls, and allows no more. Any task may call it, and it does not wait.
func (c *calls) abandon() {
	c.mu.Lock()
	open := c.open
	c.open, c.ended = nil, true
	c.mu.Unlock()
	for _, call := range open {
		c.rt.Go(func() {
			// A store that does not hear of it stops when the call is not repeated.
			_, _ = c.agent.CallGroup(call.group, rpc.KindQuery, abandonTimeout, encodeEnvelope(call.id, priority{}))
		})
	}
}
