package router

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The beat is longestBeat, a half or a quarter of it, or none. So a change of beat keeps the lanes in step.
	longestBeat, shortestBeat = 10 * time.Millisecond, 2500 * time.Microsecond
	// Fewer open requests than busyRequests keep no beat: their senders may be waiting for each answer.
	busyRequests = 4
	// A lane that has offbeatBytes calls without waiting for the beat.
	offbeatBytes = 256 << 10
	// The longest beat is kept for one trial after another, while each has trialRequests that do not wait for it.
	// After one that fails, the next comes trialPause later.
	trial, trialPause = 160 * time.Millisecond, 5 * time.Second
	trialRequests     = 48
)

// beat makes all of a busy router's lanes call at the same moments. Their calls then share network writes,
// Raft messages and log syncs on every store. Senders that keep their own schedule get the longest beat. A sender
// that waits for each answer would be slowed by it, so for those the beat is never longer than a typical call.
type beat struct {
	open    atomic.Int64 // requests
	typical atomic.Int64 // a moving average of how long calls take

	unhurried atomic.Bool // the last request came during a trial, and soon after another

	mu              sync.Mutex
	trying          bool
	lastAt, judgeAt time.Duration
	arrivals, late  int // in this trial, and those of them in the last quarter of a beat
}

// arrive counts a request as open.
func (b *beat) arrive(now time.Duration) {
	busy := b.open.Add(1) >= busyRequests
	b.mu.Lock()
	defer b.mu.Unlock()
	if now >= b.judgeAt && (b.trying || busy) {
		b.judge(now)
	}
	b.arrivals++
	if now%longestBeat >= longestBeat*3/4 {
		b.late++
	}
	b.unhurried.Store(b.trying && now-b.lastAt < longestBeat)
	b.lastAt = now
}

// judge ends a trial or a pause. Senders that wait for answers send soon after a beat, and leave its last quarter
// empty; the others put a quarter of their requests there. A router that has just become busy starts with a pause.
func (b *beat) judge(now time.Duration) {
	steady := b.judgeAt > 0 && now < b.judgeAt+trialPause
	b.trying = steady && (!b.trying || b.arrivals >= trialRequests && 10*b.late >= b.arrivals)
	b.judgeAt, b.arrivals, b.late = now+trialPause, 0, 0
	if b.trying {
		b.judgeAt = now + trial
	}
}

// observe takes in the time that a call took. Concurrent updates may overwrite each other, which is harmless.
func (b *beat) observe(took time.Duration) {
	const weight = 32
	typical := b.typical.Load()
	b.typical.Store(typical + (int64(min(took, 2*longestBeat))-typical)/weight)
}

// after returns the first beat after a moment, or false if the router keeps none.
func (b *beat) after(moment time.Duration) (time.Duration, bool) {
	if unhurried := b.unhurried.Load(); unhurried || b.open.Load() >= busyRequests {
		for period := longestBeat; period >= shortestBeat; period /= 2 {
			if unhurried || int64(period) <= b.typical.Load() {
				return (moment/period + 1) * period, true
			}
		}
	}
	return 0, false
}
