package router

import (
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
)

// beat makes all of a busy router's lanes call at the same moments. Their calls then share network writes,
// Raft messages and log syncs on every store. The beat is never longer than a typical call, so it lengthens as
// the cluster nears its limit, which is when the saving counts.
type beat struct {
	open    atomic.Int64 // requests
	typical atomic.Int64 // a moving average of how long calls take
}

// observe takes in the time that a call took. Concurrent updates may overwrite each other, which is harmless.
func (b *beat) observe(took time.Duration) {
	const weight = 32
	typical := b.typical.Load()
	b.typical.Store(typical + (int64(min(took, 2*longestBeat))-typical)/weight)
}

// after returns the first beat after a moment, or false if the router keeps none.
func (b *beat) after(moment time.Duration) (time.Duration, bool) {
	if b.open.Load() >= busyRequests {
		for period := longestBeat; period >= shortestBeat; period /= 2 {
			if int64(period) <= b.typical.Load() {
				return (moment/period + 1) * period, true
			}
		}
	}
	return 0, false
}
