package sched

import (
	"sync"
	"time"
)

// Pacer hands out turns, one after the other, on a monotonic clock. The zero Pacer is ready for use.
type Pacer struct {
	mu   sync.Mutex
	next time.Duration // the earliest turn that is free
	used bool          // the clock may have any origin, so a next of zero says nothing
}

// Book returns how long after from the next turn is free, and takes a turn of the given length if that is under the limit.
// A negative length gives time back.
func (p *Pacer) Book(from, length, limit time.Duration) (wait time.Duration, booked bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.used {
		wait = max(0, p.next-from)
	}
	if wait < limit {
		p.next, p.used = from+wait+length, true
	}
	return wait, wait < limit
}
