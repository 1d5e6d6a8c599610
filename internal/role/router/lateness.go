package router

import (
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A router that is short of time sees late that a request's time is up, and waits for a core again at each step of the answer. The half
// second that AnswerWithin leaves is then too little. So the router measures how late its beats are, and gives up that much sooner.

const (
	// A request meets such a delay lateSteps times. It loses mostEarly at the most, and so still outlasts an election.
	lateSteps, mostEarly = 5, 1200 * time.Millisecond
	// A delay of up to usualDelay counts as none. A longer one fades by a part in latenessMemory with each beat.
	usualDelay, latenessMemory = rpc.BeatLength, 250
	// On full cores the first long delay may come at any moment, so the router allows for hurriedDelay before it has seen one.
	hurriedDelay = 3 * usualDelay
	// A delay of over pausedAfter was a stop of the process, which says nothing of what follows.
	pausedAfter = time.Second
	// A write keeps leastLeft, in which idle groups would store it.
	leastLeft = lastChance + 2*rpc.BeatLength
)

// lateness is a fading maximum of how late the router's task has run. Only that task changes it.
type lateness struct{ worst atomic.Int64 }

// note takes the time from one beat's work to the next, and whether the node's cores are nearly full.
func (l *lateness) note(gap time.Duration, hurried bool) {
	worst := time.Duration(l.worst.Load())
	if worst -= worst / latenessMemory; gap < pausedAfter {
		worst = max(worst, gap-rpc.BeatLength)
	}
	if hurried {
		worst = max(worst, hurriedDelay)
	}
	l.worst.Store(int64(worst))
}

// margin returns by how much sooner than its deadline a write has to be given up now.
func (l *lateness) margin() time.Duration {
	return min(lateSteps*max(0, time.Duration(l.worst.Load())-usualDelay), mostEarly)
}

// headStart returns how much of its time to answer is gone for a write that has lain unread for so long. One that can no longer be
// answered in time, as after a pause, gains nothing from haste.
func headStart(unread time.Duration) time.Duration {
	if unread >= promised {
		return 0
	}
	return min(unread, AnswerWithin-leastLeft)
}
