package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A router joins its own requests into few calls, but a leader gets the calls of all routers, and each entry costs
// four messages and three syncs. So while calls overlap, a leader joins those of one period into one entry.

const (
	// The period is gatherPerRouter for each router but the first, and maxGather at most.
	gatherPerRouter, maxGather = 1500 * time.Microsecond, 20 * time.Millisecond
	// gatherFor is how long a leader goes on gathering after two calls have overlapped.
	gatherFor = time.Second
	// A call that would take an entry beyond maxGatheredBytes gets one of its own.
	maxGatheredBytes = 512 << 10
)

// A call is a router's points, checked and ready for the log.
type call struct {
	entry  []byte
	points int
	reply  func(outcomes []byte, err error)
}

// gatherer proposes a leader's calls.
type gatherer struct {
	rt      sched.Runtime
	propose func(entry []byte, done func(outcomes []byte, err error)) error
	open    atomic.Int64 // calls with no answer

	mu            sync.Mutex
	period, until time.Duration
	calls         []call
	bytes         int
}

func gatherPeriod(view *cluster.View) time.Duration {
	return min(gatherPerRouter*time.Duration(len(view.Routers())-1), maxGather)
}

// offer proposes a call, now or at the end of the period, and sees that it is answered.
func (g *gatherer) offer(c call, view *cluster.View) {
	if !g.hold(c, view) {
		g.commit([]call{c})
	}
}

func (g *gatherer) hold(c call, view *cluster.View) bool {
	overlaps, now := g.open.Add(1) > 1, g.rt.Elapsed()
	g.mu.Lock()
	defer g.mu.Unlock()
	if overlaps && now >= g.until {
		g.period, g.until = gatherPeriod(view), now+gatherFor
	}
	if now >= g.until || g.period <= 0 || g.bytes+len(c.entry) > maxGatheredBytes {
		return false
	}
	if g.calls, g.bytes = append(g.calls, c), g.bytes+len(c.entry); len(g.calls) == 1 {
		// All the groups of a store end their periods together, and so share a sync.
		wait := g.period - now%g.period
		g.rt.Go(func() {
			sched.Sleep(g.rt, wait)
			g.commit(g.take())
		})
	}
	return true
}

func (g *gatherer) take() (calls []call) {
	g.mu.Lock()
	defer g.mu.Unlock()
	calls, g.calls, g.bytes = g.calls, nil, 0
	return calls
}

// commit proposes calls as one entry, and gives each its part of the answer.
func (g *gatherer) commit(calls []call) {
	answer := func(outcomes []byte, err error) {
		g.open.Add(-int64(len(calls)))
		for _, c := range calls {
			n := min(c.points, len(outcomes))
			c.reply(outcomes[:n], err)
			outcomes = outcomes[n:]
		}
	}
	if err := g.propose(joinEntries(calls), answer); err != nil {
		answer(nil, err)
	}
}

func joinEntries(calls []call) []byte {
	if len(calls) == 1 {
		return calls[0].entry
	}
	size := 0
	for _, c := range calls {
		size += len(c.entry)
	}
	entry := append(make([]byte, 0, size), entryPoints)
	for _, c := range calls {
		entry = append(entry, c.entry[1:]...)
	}
	return entry
}
