package query

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A page has no deadline. While it waits or runs, its store answers each attempt with a pending page, and the router asks again
// under the same id. So a call keeps its place and its work however busy the store is, and only a store that is away is silent.
// The call ends if its router stops asking, or if what it waits for stands still.

const (
	tick = 250 * time.Millisecond
	// A call is dropped if no attempt has come for orphanTicks.
	orphanTicks = 16
	// A call fails after stuckTicks without progress.
	stuckTicks = int(pageTimeout / tick)
	// The cold store counts as hanging once it has answered none of a full class of calls for hungTicks.
	hungTicks = stuckTicks / 2
)

var (
	errStuck       = rpc.Errorf(rpc.Failed, "the store's reads have made no progress for %v", pageTimeout)
	errBucketStuck = rpc.Errorf(rpc.Failed, "the cold store has answered no read for %v", pageTimeout)
	pendingPage    = (&page{flags: flagPending}).encode()
)

// liveness is what shows whether a call is getting on, and whether it is still wanted.
type liveness struct {
	progress         atomic.Int64
	queued, inBucket atomic.Bool  // it waits for a turn, or for the cold store
	awaitedSlices    atomic.Int32 // the Jobs that wait to begin, which they always do in the end

	// The Server's mutex guards these.
	askedAt    time.Duration // when its last attempt came
	quietTicks int           // since an attempt was last answered
	stillTicks int           // since seen changed
	seen       int64
	repeated   bool // an attempt has been told that the page is pending
}

// watch runs while the Server has calls or kept scans.
func (s *Server) watch() {
	for watching := true; watching; {
		sched.Sleep(s.rt, tick)
		s.coldScans.age()
		var answers []func()
		now := s.rt.Elapsed()
		s.mu.Lock()
		for _, c := range slices.Clone(s.calls) {
			if replies, page, err := c.review(now); len(replies) > 0 {
				answers = append(answers, func() {
					for _, reply := range replies {
						reply(page, err)
					}
				})
			}
		}
		watching = len(s.calls) > 0 || s.coldScans.any()
		s.watching = watching
		s.mu.Unlock()
		for _, answer := range answers {
			answer()
		}
	}
}

// review counts a tick, and returns the attempts that are to be answered now, with their answer. It needs the mutex.
func (c *Call) review(now time.Duration) (replies []func([]byte, error), page []byte, err error) {
	c.quietTicks++
	c.stillTicks++
	progress, stuck := c.awaited()
	if progress != c.seen || c.awaitedSlices.Load() > 0 {
		c.seen, c.stillTicks = progress, 0
	}
	mostTicks := stuckTicks
	if c.queued.Load() && !c.envelope.readsMany() && c.turns.inBucket.Load() > 0 {
		// Hundreds of small reads stand still ahead of it, so it need not wait as long to know.
		mostTicks, stuck = hungTicks, errColdHangs
	}
	switch {
	case len(c.replies) == 0 && c.quietTicks >= orphanTicks:
		c.forget(c)
		return nil, nil, nil
	case len(c.replies) == 0 || now+tick-c.askedAt <= c.holdTime() && c.stillTicks < mostTicks:
		return nil, nil, nil
	case c.stillTicks >= mostTicks:
		c.forget(c)
		err = stuck
	default:
		page, c.repeated = pendingPage, true
	}
	replies, c.replies, c.quietTicks = c.replies, nil, 0
	return replies, page, err
}

func (c *Call) holdTime() time.Duration {
	if c.repeated {
		return rpc.RepeatHold
	}
	return rpc.FirstHold
}

// awaited returns a count that grows while the call, or whatever it waits for, makes progress, and the error if it does not.
func (c *Call) awaited() (progress int64, stuck error) {
	progress, stuck = c.progress.Load(), errStuck
	queued := c.queued.Load()
	if queued {
		progress += c.turns.progress.Load()
	}
	if c.inBucket.Load() || queued && c.turns.inBucket.Load() > 0 {
		progress, stuck = progress+c.BucketProgress(), errBucketStuck
	}
	return progress, stuck
}
