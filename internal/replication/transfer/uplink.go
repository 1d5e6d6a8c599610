package transfer

import (
	"sync"
	"time"
)

// The scheduler sees the processor, but not the link. A node that fills its link with copies makes all its own messages late, and
// then loses the groups that it leads. So its peers tell it how long its messages have queued, and it sets one rate by that for all
// that it sends in bulk.

const (
	// restingRate, in bytes a second, is where the rate starts, and where it returns while it is not used up.
	restingRate = 24e6
	// The rate is never under leastRate, nor under half of what live entries take, so that the files made from those still get out.
	leastRate = 2e6
	// The link is congested if even the quickest message of a period has queued for congestedAfter. A busy receiver delays only some.
	congestedAfter = 30 * time.Millisecond
	// In each period the rate is multiplied by one of these.
	growth, decay, cutBack = 1.05, 0.99, 0.6
	// A cut has drainPeriods to empty the queue before the next.
	drainPeriods = 3
	// period is how often the rate is adjusted.
	period = 100 * time.Millisecond
)

// Uplink limits the file chunks and old log entries that one node sends, over all its groups. It reads no clock, and
// the zero Uplink is ready for use.
type Uplink struct {
	mu              sync.Mutex
	excess          float64       // the current rate minus restingRate
	freeAt, logFree time.Duration // when more may be sent: of anything, and of the log

	// These describe the period that began at since.
	since          time.Duration
	bulk, live     int
	heard, limited bool
	leastQueue     time.Duration

	usualBulk, usualLive float64 // moving averages, in bytes a second
	draining             int     // periods
}

func (u *Uplink) rate() float64 { return restingRate + u.excess }

// NoteQueue takes a peer's word of how long a message from this node was held up on its way.
func (u *Uplink) NoteQueue(queued time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.heard || queued < u.leastQueue {
		u.heard, u.leastQueue = true, queued
	}
}

// NoteLive counts bytes of new entries that were sent.
func (u *Uplink) NoteLive(bytes int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.live += bytes
}

// LogWait returns how long old entries for a follower have to wait. They go before files, but take at most two thirds of the rate.
func (u *Uplink) LogWait(now time.Duration) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	wait := u.logFree - now - queueLimit
	u.limited = u.limited || wait > 0
	return max(0, wait)
}

// NoteLog counts bytes of old entries that were sent.
func (u *Uplink) NoteLog(bytes int, now time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	// Entries that a group cannot do without go whatever the rate, and the debt for them is bounded.
	length, latest := timeFor(int64(bytes), u.rate()), now+longestHold/2
	u.bulk += bytes
	u.logFree, u.freeAt = min(max(u.logFree, now)+3*length/2, latest), min(max(u.freeAt, now)+length, max(u.freeAt, latest))
}

// bookChunk returns how long a chunk has to wait.
func (u *Uplink) bookChunk(now time.Duration) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	wait := max(0, u.freeAt-now)
	u.bulk, u.limited, u.freeAt = u.bulk+ChunkBytes, u.limited || wait > 0, now+wait+timeFor(ChunkBytes, u.rate())
	return wait
}

// EndPeriod adjusts the rate. It is to be called once in each period.
func (u *Uplink) EndPeriod(now time.Duration) {
	const memory = 3 // periods
	u.mu.Lock()
	defer u.mu.Unlock()
	seconds, rate := max(now-u.since, period).Seconds(), u.rate()
	u.usualBulk += (float64(u.bulk)/seconds - u.usualBulk) / memory
	u.usualLive += (float64(u.live)/seconds - u.usualLive) / memory
	u.draining = max(0, u.draining-1)
	switch congested := u.heard && u.leastQueue > congestedAfter; {
	case congested && u.draining == 0 && u.usualBulk > leastRate/2:
		rate, u.draining = cutBack*rate, drainPeriods
	case congested:
	case u.limited:
		rate *= growth
	case u.usualBulk < rate/4:
		rate = restingRate + decay*u.excess
	}
	u.excess = max(rate, leastRate, u.usualLive/2) - restingRate
	u.since, u.bulk, u.live, u.heard, u.limited = now, 0, 0, false, false
}
