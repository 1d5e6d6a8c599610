package router

import (
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// smallCall is the size below which a call costs more as a message than for its points.
	smallCall = 16 << 10
	// A router with one core makes a small call in each slowGap, which leaves that core to the points. While lanes wait
	// for over longestTurn it makes one in each fastGap. It may catch up on pacerBurst of idle time.
	slowGap, fastGap = 1400 * time.Microsecond, 450 * time.Microsecond
	longestTurn      = 40 * time.Millisecond
	pacerBurst       = 50 * time.Millisecond
)

// pacer shares out a router's small calls among its lanes, in turn. A lane gathers more parcels while it
// waits, so the more groups are busy, the larger their calls, and the number of messages stays level.
type pacer struct {
	cores   int
	waiting atomic.Int64 // lanes
	turns   sched.Pacer
}

// awaitTurn waits until the router may make a small call.
func (r *Router) awaitTurn() {
	p, now := &r.pacer, r.rt.Elapsed()
	from := now - pacerBurst
	wait, booked := p.turns.Book(from, slowGap/time.Duration(p.cores), pacerBurst+longestTurn)
	if !booked {
		wait, _ = p.turns.Book(from, fastGap/time.Duration(p.cores), sched.Forever)
	}
	if turn := from + wait; turn > now {
		r.relays.noteCrowd(int(p.waiting.Add(1)), now)
		sched.Sleep(r.rt, turn-now)
		p.waiting.Add(-1)
	}
}
