package consensus

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// shareWait is how long a busy leader's read waits to share a round with an entry or other reads, which saves two
// messages.
const shareWait = 15 * time.Millisecond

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
	return r.readAhead(func(progress *uint64, done func() bool) {
		var seen uint64
		r.locked(func() { seen = *progress })
		for period, moving := 1, true; moving && !r.await(timeout, done); period++ {
			r.locked(func() { moving, seen = r.leading && *progress != seen && period < mostPeriods, *progress })
		}
	})
}

// A patience waits until done, or gives up. The replica's mutex guards progress, which grows while the wait is worth while.
type patience func(progress *uint64, done func() bool)

// within returns a patience whose waits all end after the timeout.
func (r *Replica) within(timeout time.Duration) patience {
	deadline := sched.After(r.host.Runtime, timeout)
	return func(_ *uint64, done func() bool) { r.await(deadline.Left(), done) }
}

func (r *Replica) readAhead(await patience) (machine Machine, confirm func() error, err error) {
	var round, index, term uint64
	r.drive(func() {
		r.rouse()
		r.readers++
		if r.committed > r.applied {
			r.wake.Notify()
		}
		round = r.rounds.want()
		if r.established() {
			index, term = r.hard.Commit, r.hard.Term
		}
		if !r.sharing() {
			r.rounds.askWanted(r.ticks, false)
		}
	})
	r.host.flush()
	await(&r.applied, func() bool {
		if index == 0 && round != 0 && r.rounds.done >= round {
			index = r.rounds.index
		}
		if index != 0 && r.applied >= index {
			machine = r.machine
		}
		return machine != nil || r.stopped
	})
	r.locked(func() {
		if r.readers--; machine == nil {
			r.stuckBefore = r.applied + 1
		}
	})
	if machine == nil {
		return nil, nil, errUnreadable(r.Group)
	}
	return machine, func() error { return r.confirm(round, term, await) }, nil
}

// Readable reports whether a leader can serve a read, or is applying what it needs for that.
func (r *Replica) Readable() bool { return r.glance.Load().readable }

// confirm waits for a round to show that the replica still led in a term. A term of 0 needs no proof.
func (r *Replica) confirm(round, term uint64, await patience) error {
	confirmed := term == 0
	if !confirmed && !r.await(shareWait, func() bool { return r.rounds.asked >= round }) {
		r.drive(func() { r.rounds.askWanted(r.ticks, r.sharing()) })
		r.host.flush()
	}
	await(&r.hard.Commit, func() bool {
		confirmed = confirmed || r.rounds.confirms(round, term)
		return confirmed || !r.leading || r.hard.Term != term
	})
	if !confirmed {
		return errUnreadable(r.Group)
	}
	return nil
}

// ShareRounds makes the leader's reads, during the next three ticks, wait up to shareWait to share a round.
func (r *Replica) ShareRounds() {
	const ticks = 3
	r.locked(func() { r.rounds.sharingUntil = r.ticks + ticks })
}

func (r *Replica) sharing() bool { return r.established() && r.ticks < r.rounds.sharingUntil }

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
			r.rounds.led(r.hard.Term, r.termStart)
		}
		r.changed.Changed()
		if !r.sharing() {
			r.rounds.askNext(r.ticks)
		}
	}
}
