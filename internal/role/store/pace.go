package store

import (
	"sync"
	"time"
)

const (
	// affordableCalls is how many calls a second leave one core of a small machine enough time for their points.
	affordableCalls = 400
	// Fewer than cheapCalls are not worth a longer wait.
	cheapCalls = 100
	// Between those, a store is crowded from when live work takes crowdedBusy of its cores until it takes under calmBusy.
	crowdedBusy, calmBusy = 0.45, 0.25
	pacePeriod            = time.Second
)

// pacer asks the routers to call only in every second beat while the store is crowded: while calls in each would be too many for it.
type pacer struct {
	cores int

	mu      sync.Mutex
	crowded bool
	since   time.Duration
	calls   int64
}

// isCrowded reports whether the store is. It is not once calls no longer come on the beat.
func (p *pacer) isCrowded(now time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.crowded && now-p.since < 2*pacePeriod
}

// count takes a call that was sent on the beat, and returns the pace to answer it with.
func (p *pacer) count(now time.Duration, busy func() float64) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if period := now - p.since; period >= pacePeriod {
		rate, limit := p.calls*int64(time.Second)/int64(period)/int64(p.cores), crowdedBusy
		if p.crowded {
			limit = calmBusy
		}
		p.crowded = rate > affordableCalls || rate > cheapCalls && busy() > limit
		p.since, p.calls = now, 0
	}
	pace := 1
	if p.crowded {
		pace = 2
	}
	p.calls += int64(pace)
	return pace
}
