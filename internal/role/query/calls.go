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
	// answered is called when a store has given a page.
	answered func()
	// queued counts the open calls whose stores have said that they are busy, and so will get to them.
	queued atomic.Int64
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
// place for it. A store that is only busy is waited for as long as the query may take.
func (c *calls) page(group timeline.GroupID, s priority, request []byte, query sched.Deadline) (reply []byte, took time.Duration, err error) {
	call, l, asked := openCall{group, c.rt.Rand()}, callClass{group, s.class}, askee{group, s.needsBucket()}
	c.standings.add(asked, standing{open: 1})
	queued := false
	noteQueued := func() {
		if !queued {
			queued = true
			c.countQueued(asked, 1)
		}
	}
	defer func() {
		code := rpc.CodeOf(err)
		c.standings.add(asked, standing{open: -1, answered: flag(code != rpc.Unavailable && code != rpc.Overloaded, 1)})
		if queued {
			c.countQueued(asked, -1)
		}
	}()
	for err = errFull; c.awaitGap(l, query, noteQueued); noteQueued() {
		taken := c.rt.Elapsed()
		reply, err = c.attempt(call, [][]byte{encodeEnvelope(call.id, s), request}, query, noteQueued)
		if rpc.CodeOf(err) != rpc.Overloaded {
			c.gaps.served(l)
			return reply, c.rt.Elapsed() - taken, err
		}
		c.gaps.refused(l, taken, c.rt.Elapsed())
	}
	return nil, 0, err
}

func (c *calls) countQueued(group askee, calls int) {
	c.queued.Add(int64(calls))
	c.standings.add(group, standing{queued: calls})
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
func (c *calls) attempt(call openCall, message [][]byte, query sched.Deadline, pending func()) ([]byte, error) {
	if !c.begin(call) {
		return nil, errAbandoned
	}
	for kind, timeout := rpc.KindQuery, min(c.firstSilence(call.group), query.Left()); ; timeout = min(pageTimeout, query.Left()) {
		sent, congested, arrivals := c.rt.Elapsed(), c.agent.Congested(), c.arrivals.Load()
		reply, err := c.agent.CallGroup(call.group, kind, timeout, message...)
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
		if kind = rpc.KindQuery; !crowdedOut {
			kind = rpc.KindQueryAgain
			pending()
		}
	}
}

// awaitGap waits, sending nothing, until the call may go, and reports whether the query still wants it. It calls waits first, if it has to.
func (c *calls) awaitGap(l callClass, query sched.Deadline, waits func()) bool {
	for wait := c.gaps.try(l, c.rt.Elapsed()); wait > 0; wait = c.gaps.try(l, c.rt.Elapsed()) {
		if waits(); query.Left() < wait+longestGap || c.hasEnded() {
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
