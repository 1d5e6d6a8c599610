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

// pacer asks the routers to call only in every second beat while the store is crowded: while calls in each would be too many for it.
// Only the number of callers decides that. A store that is merely busy, or leads more groups than usual, would save little by asking,
// and would delay every request whose ids are scattered. See journal/separate-machines.md.
type pacer struct {
	cores int

	mu      sync.Mutex
	crowded bool
	since   time.Duration
	calls   int64
	beats   map[string]int64 // the last in which each caller was counted
}

// isCrowded reports whether the store is. It is not once calls no longer come on the beat.
func (p *pacer) isCrowded(now time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.crowded && now-p.since < 2*pacePeriod
}

func newPacer(cores int) *pacer { return &pacer{cores: cores, beats: map[string]int64{}} }

// count takes a call that was sent on a beat, and returns the pace to answer it with.
func (p *pacer) count(now time.Duration, caller string, beat int64) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if period := now - p.since; period >= pacePeriod {
		p.crowded = p.calls*int64(time.Second)/int64(period)/int64(p.cores) > affordableCalls
		p.since, p.calls = now, 0
		clear(p.beats)
	}
	pace := 1
	if p.crowded {
		pace = 2
	}
	if last, ok := p.beats[caller]; !ok || last != beat {
		p.calls, p.beats[caller] = p.calls+int64(pace), beat
	}
	return pace
}
