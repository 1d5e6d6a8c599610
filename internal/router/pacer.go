package router

import (
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/sched"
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

// await waits for a turn.
func (p *pacer) await(rt sched.Runtime) {
	now := rt.Elapsed()
	p.mu.Lock()
	turn := max(p.next, now-pacerBurst)
	p.next = turn + smallCallGap
	p.mu.Unlock()
	if turn > now {
		sched.Sleep(rt, turn-now)
	}
}
