package query

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// pageTimeout leaves room for an election and a slow cold store. The time that pages spend on the link does not count.
	pageTimeout = 8 * time.Second
	// leastProgress is more than a busy router adds to a wait.
	leastProgress = time.Second
	// abandonTimeout is how long a router tries to tell a store that a page is not wanted.
	abandonTimeout = time.Second
)

// calls makes one answer's calls for pages, and withdraws those that are open when the answer ends.
type calls struct {
	*Reader
	// large is set once the answer is large.
	large atomic.Bool
	// cold is set if the answer may need the cold tier.
	cold   bool
	window window

	mu    sync.Mutex
	open  []openCall
	ended bool
}

type openCall struct {
	group timeline.GroupID
	id    uint64
}

// page asks again while the store has no place for another read. The wait is here since a store cannot bound
// how many would wait there. A large answer waits its turn for as long as the query may take.
func (c *calls) page(group timeline.GroupID, request []byte, query sched.Deadline) ([]byte, error) {
	call, l, patience := openCall{group, c.rt.Rand()}, lane{group, c.large.Load()}, query
	if !l.large {
		patience = sched.After(c.rt, min(pageTimeout, query.Left()))
	}
	for {
		if err := c.awaitGap(l, patience); err != nil {
			return nil, err
		}
		if !c.begin(call) {
			return nil, errAbandoned
		}
		sent, timeout := c.rt.Elapsed(), min(pageTimeout, patience.Left())
		c.silences.called(askee{group, c.cold}, sent)
		reply, err := c.agent.CallGroup(group, rpc.KindQuery, timeout, appendEnvelope(nil, call.id, timeout), request)
		c.silences.returned(askee{group, c.cold}, rpc.CodeOf(err) != rpc.Unavailable)
		c.end(call)
		// Only arriving pages let a call outlast its time, so the group has not been silent for all of it.
		if rpc.CodeOf(err) == rpc.Unavailable && c.rt.Elapsed()-sent > timeout+leastProgress && query.Left() > 0 {
			patience = sched.After(c.rt, max(patience.Left(), min(pageTimeout, query.Left())))
			continue
		}
		if rpc.CodeOf(err) != rpc.Overloaded {
			c.gaps.served(l)
			return reply, err
		}
		c.gaps.refused(l, sent, c.rt.Elapsed())
	}
}

// awaitGap waits, sending nothing, until the call may go.
func (c *calls) awaitGap(l lane, patience sched.Deadline) error {
	wait := c.gaps.try(l, c.rt.Elapsed())
	if wait == 0 {
		return nil
	}
	// A large answer is not given up half-way. Its memory bounds how many there are.
	room := c.gaps.queue(l, 1) || l.large
	defer c.gaps.queue(l, -1)
	for ; wait > 0; wait = c.gaps.try(l, c.rt.Elapsed()) {
		if !room || patience.Left() < wait+longestGap || c.hasEnded() {
			return errFull
		}
		sched.Sleep(c.rt, wait+time.Duration(c.rt.Rand()%uint64(pollInterval)))
	}
	return nil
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
			// A store that does not hear of it stops at the end of the page.
			_, _ = c.agent.CallGroup(call.group, rpc.KindQuery, abandonTimeout, appendEnvelope(nil, call.id, 0))
		})
	}
}
