package consensus

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// shareWait is how long a busy leader's read waits to share a round with an entry or other reads, which saves two
// messages.
const shareWait = 15 * time.Millisecond

// sharingTicks is for how many whole ticks after ShareRounds a leader counts as busy.
const sharingTicks = 2

// mostPeriods bounds the waits of ReadAhead.
const mostPeriods = 6

// Read returns the machine once it has applied all that was acknowledged before the call.
func (r *Replica) Read(timeout time.Duration) (Machine, error) {
	machine, confirm, err := r.readAhead(r.within(timeout))
	if err == nil {
		err = confirm()
	}
	return machine, err
}

// ReadAhead is Read, except that a leader returns while a majority is still being asked whether it leads. The
// caller can use that time, but must drop what it has read unless confirm then succeeds.
//
// A read that fails on a leader which is only slow comes back at once, by way of the other members, and starts again behind a longer
// backlog. So each of the two waits fails only once the leader has stood still for the timeout, or after mostPeriods of those.
func (r *Replica) ReadAhead(timeout time.Duration) (machine Machine, confirm func() error, err error) {
	return r.readAhead(func(watch *sched.Watch, progress *atomic.Uint64, done func() bool) {
		seen := progress.Load()
		for period, moving := 1, true; moving && !watch.Await(r.host.Runtime, timeout, done); period++ {
			now := progress.Load()
			moving, seen = r.glance.Load().leading && now != seen && period < mostPeriods, now
		}
	})
}

// A patience waits on a watch until done, or gives up. progress grows while the wait is worth while.
type patience func(watch *sched.Watch, progress *atomic.Uint64, done func() bool)

// within returns a patience whose waits all end after the timeout.
func (r *Replica) within(timeout time.Duration) patience {
	deadline := sched.After(r.host.Runtime, timeout)
	return func(watch *sched.Watch, _ *atomic.Uint64, done func() bool) {
		watch.Await(r.host.Runtime, deadline.Left(), done)
	}
}

func (r *Replica) readAhead(await patience) (machine Machine, confirm func() error, err error) {
	var round, index, term uint64
	r.drive(func() {
		r.rouse()
		if r.committed > r.applied {
			r.wake.Notify()
		}
		round = r.rounds.want()
		if r.established() {
			machine, index, term = r.machine, r.hard.Commit, r.hard.Term
		}
		if !r.sharing() {
			r.rounds.askWanted(r.ticks, false)
		}
	})
	r.host.flush()
	if term == 0 {
		machine = r.awaitRound(round, await)
	} else if !r.awaitApplied(machine, index, term, await) {
		machine = nil
	}
	if machine == nil {
		r.locked(func() { r.stuckBefore = r.applied + 1 })
		return nil, nil, errUnreadable(r.Group)
	}
	return machine, func() error { return r.confirm(round, term, await) }, nil
}

// awaitApplied reports whether a leader's machine has reached an index. Hundreds of reads may wait, so it takes no lock.
func (r *Replica) awaitApplied(machine Machine, index, term uint64, await patience) (reached bool) {
	await(&r.counts.applying, &r.counts.applied, func() bool {
		applied, now := r.counts.applied.Load(), r.glance.Load()
		same := now.term == term && now.machine == machine
		reached = same && applied >= index
		return reached || !same
	})
	return reached
}

// awaitRound returns the machine of a replica that is no established leader, once it has reached a round's index, or else nil.
func (r *Replica) awaitRound(round uint64, await patience) (machine Machine) {
	var index uint64
	r.locked(func() { r.readers++ })
	defer r.locked(func() { r.readers-- })
	r.wake.Notify()
	await(&r.changed, &r.counts.applied, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		if index == 0 && round != 0 && r.rounds.done >= round {
			index = r.rounds.index
		}
		if index != 0 && r.applied >= index {
			machine = r.machine
		}
		return machine != nil || r.stopped
	})
	return machine
}

// Readable reports whether a leader can serve a read, or is applying what it needs for that.
func (r *Replica) Readable() bool { return r.glance.Load().readable }

// confirm waits for a round to show that the replica still led in a term. A term of 0 needs no proof.
func (r *Replica) confirm(round, term uint64, await patience) error {
	confirmed, c := term == 0, &r.counts
	if !confirmed && !c.confirming.Await(r.host.Runtime, shareWait, func() bool { return c.asked.Load() >= round }) {
		r.drive(func() { r.rounds.askWanted(r.ticks, r.sharing()) })
		r.host.flush()
	}
	await(&c.confirming, &c.commit, func() bool {
		// A round that confirmed it in a later term would have been published after that term's glance.
		led, leads := c.led.Load(), r.glance.Load().term == term
		confirmed = confirmed || leads && led >= round
		return confirmed || !leads
	})
	if !confirmed {
		return errUnreadable(r.Group)
	}
	return nil
}

// ShareRounds makes the leader's reads, during the next ticks, wait up to shareWait to share a round. It takes no lock.
func (r *Replica) ShareRounds() { r.busy.Store(true) }

func (r *Replica) sharing() bool {
	return r.established() && (r.ticks < r.rounds.sharingUntil || r.busy.Load())
}

func errUnreadable(group timeline.GroupID) error {
	return rpc.Errorf(rpc.Unavailable, "group %d has no majority, or this replica is catching up", group)
}

// finishReads takes the library's answers to rounds, and starts the next round if reads wait for one.
func (r *Replica) finishReads(states []raft.ReadState) {
	for _, state := range states {
		if !r.rounds.finish(state) {
			continue
		}
		if r.leading {
			r.rounds.led(r.termStart)
		}
		r.changed.Changed()
		if !r.sharing() {
			r.rounds.askNext(r.ticks)
		}
	}
}
