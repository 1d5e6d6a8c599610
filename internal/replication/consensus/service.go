package consensus

import (
	"sync/atomic"
	"time"
)

// A slow disk, a slow link and a hung machine all show as one thing: callers wait. So a leader that has time to spare judges itself by
// one measure, its delay, and each member says with its messages what delay it would expect in the leader's place. A leader that is
// failing gives way to a member that would do far better. When all are slow, none would, and the lead stays.

const (
	// A tick is late if the delay is over lateDelay. Credit keeps the delay of a store that cannot keep up at 200 ms or more.
	lateDelay = 150 * time.Millisecond
	// A leader is failing once lateTicks more ticks have been late than not. That outlasts the backlog of any one stall that is too
	// short for an election. While the delay is over urgentDelay, urgentTicks are enough.
	lateTicks, urgentTicks = 7, 3
	urgentDelay            = 450 * time.Millisecond
	// One member does far better than another if the other's delay is delayRatio times its own.
	delayRatio = 3
	// Writes that the gate has held back for a slow follower are assumed to be answered within heldTicks.
	heldTicks = 3
	// A leader is missed if callers ask its followers for it, and no call has reached its node for uncalledTicks.
	uncalledTicks = 3
)

// serviceState is how well a leader serves its callers.
type serviceState int

const (
	prompt      serviceState = iota
	late                     // callers have waited, but perhaps only for one stall
	failing                  // they go on waiting
	unreachable              // they cannot get their calls to it
	shortOfTime              // it has had relief; service.next never says so
)

// service is the state machine that judges a leader. It reads no clock and takes no lock, and the zero service is prompt.
type service struct {
	score int // rises in a late tick and falls in any other, from 0 to lateTicks
	// misses rises in a tick in which the leader was missed and falls in any other, from 0 to urgentTicks. A single
	// miss proves nothing, since a caller's last question can cause it.
	misses int
}

// next advances the state by a tick. A patient leader never fails by a delay that is not urgent.
func (s *service) next(delay time.Duration, missed, patient bool) serviceState {
	if missed {
		s.misses = min(s.misses+1, urgentTicks)
	} else {
		s.misses = max(s.misses-1, 0)
	}
	if !missed && delay <= lateDelay {
		s.score = max(s.score-1, 0)
		return prompt
	}
	switch s.score = min(s.score+1, lateTicks); {
	case s.score < urgentTicks:
		return late
	case s.misses == urgentTicks:
		return unreachable
	case delay > urgentDelay || s.score == lateTicks && !patient:
		return failing
	}
	return late
}

// farSlower reports whether a delay is late, and much longer than another.
func farSlower(delay, other time.Duration) bool {
	return delay > lateDelay && delay > delayRatio*other
}

// waits adds up how long the live writes that were answered since the last tick had waited.
type waits struct {
	total, count atomic.Int64
	mean         time.Duration // as of the last tick
	heldUntil    uint64        // until this tick the waits may be for a slow follower, and so say nothing of this node
}

// NoteWait tells a leader how long after it was sent a live write was answered. It takes no lock, so a proposal's done may call it.
func (r *Replica) NoteWait(waited time.Duration) {
	r.waits.total.Add(int64(waited))
	r.waits.count.Add(1)
}

// takeMean returns the mean wait since the last call. If no write was answered, the mean stands for as long as others are pending.
func (w *waits) takeMean(pending bool) time.Duration {
	if total, count := w.total.Swap(0), w.count.Swap(0); count > 0 || !pending {
		w.mean = time.Duration(total / max(count, 1))
	}
	return w.mean
}

// measure returns how long a replica keeps callers waiting, apart from its node's delay. It is called at each tick.
func (w *waits) measure(r *Replica) time.Duration {
	ticks := r.applier.dwelt
	switch gate := r.recorder.gate; {
	case !r.leading && !r.resting():
		// A follower learns of a commit up to a tick late, and applies it with the next.
		ticks = max(ticks, r.commits.age(r.ticks, r.applied)) - 2
	case gate != nil:
		// An entry that a majority has may be waiting for the witnesses, as it would under any leader.
		logged := gate.LoggedByMajority(r.conf())
		oldest := r.acks.Oldest(func(index uint64) bool { return index > r.hard.Commit && index <= logged })
		if r.acks.Oldest(func(uint64) bool { return false }) > oldest {
			w.heldUntil = r.ticks + heldTicks
		}
		ticks = max(ticks, oldest) - 1 // the first tick may have come at once
	}
	return max(time.Duration(ticks)*tickInterval, w.takeMean(!r.acks.Empty()))
}
