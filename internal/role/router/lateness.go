package router

import (
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A router that is short of time reads a request late, sees late that its time is up, and writes the answer late. The half second that
// AnswerWithin leaves is then too little. So the router measures how late its beats are, and gives requests that much less time.

const (
	// A request meets such a delay lateSteps times. It loses mostEarly at the most, and so still outlasts an election.
	lateSteps, mostEarly = 3, 1200 * time.Millisecond
	// A delay of up to usualDelay counts as none. A longer one fades by a part in latenessMemory with each beat.
	usualDelay, latenessMemory = rpc.BeatLength, 250
	// A delay of over pausedAfter was a stop of the process, which says nothing of what follows.
	pausedAfter = time.Second
	// A write keeps leastLeft, in which idle groups would store it.
	leastLeft = lastChance + 2*rpc.BeatLength
)

// lateness is a fading maximum of how late the router's task has run. Only that task changes it.
type lateness struct{ worst atomic.Int64 }

// note takes the time from one beat's work to the next.
func (l *lateness) note(gap time.Duration) {
	worst := time.Duration(l.worst.Load())
	if worst -= worst / latenessMemory; gap < pausedAfter {
		worst = max(worst, gap-rpc.BeatLength)
	}
	l.worst.Store(int64(worst))
}

// headStart returns how much of its time to answer is gone for a write that has lain unread for so long. One that can no longer be
// answered in time, as after a pause, gains nothing from haste.
func (l *lateness) headStart(unread time.Duration) time.Duration {
	margin := min(lateSteps*max(0, time.Duration(l.worst.Load())-usualDelay), mostEarly)
	if unread >= promised {
		return margin
	}
	return min(unread+margin, AnswerWithin-leastLeft)
}
