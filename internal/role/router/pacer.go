package router

import (
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// smallCall is the size below which a call costs more as a message than for its points.
	smallCall = 16 << 10
	// A router makes one small call in each smallCallGap, and may catch up on pacerBurst of idle time.
	smallCallGap = 200 * time.Microsecond
	pacerBurst   = 50 * time.Millisecond
)

// pacer shares out a router's small calls among its lanes, in turn. A lane gathers more parcels while it
// waits, so the more groups are busy, the larger their calls, and the number of messages stays level.
type pacer struct {
	mu   sync.Mutex
	next time.Duration // the earliest turn that is free
}

// awaitTurn waits until the router may make a small call that counts for the given number of turns.
func (r *Router) awaitTurn(turns int) {
	p, now := &r.pacer, r.rt.Elapsed()
	p.mu.Lock()
	turn := max(p.next, now-pacerBurst)
	p.next = turn + time.Duration(turns)*smallCallGap
	p.mu.Unlock()
	if turn > now {
		r.relays.noteCrowd(int((turn-now)/smallCallGap), now)
		sched.Sleep(r.rt, turn-now)
	}
}
