package store

import (
	"sync"
	"time"
)

const (
	// affordableCalls is how many calls a second leave one core of a small machine enough time for their points.
	affordableCalls = 400
	pacePeriod      = time.Second
)

// pacer asks the routers to call only in every second beat while calls in each would be too many for the store.
type pacer struct {
	cores int

	mu     sync.Mutex
	halved bool
	since  time.Duration
	calls  int64
}

// count takes a call that was sent on the beat, and returns the pace to answer it with.
func (p *pacer) count(now time.Duration) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if period := now - p.since; period >= pacePeriod {
		p.halved = p.calls*int64(time.Second)/int64(period) > int64(affordableCalls*p.cores)
		p.since, p.calls = now, 0
	}
	pace := 1
	if p.halved {
		pace = 2
	}
	p.calls += int64(pace)
	return pace
}
