package consensus

import (
	"sync"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Each call asks a replica whether it leads. If that took the lock, a holder that lost its core for a moment would have every connection's
// reader queue behind it, and the queue would outlast that moment many times over. So whoever lets go of the lock publishes the answers.

// glance is a replica's state as of the last time that its lock was free. It is never changed.
type glance struct {
	posture
	lineage durable.Lineage
}

// posture is what callers ask of a replica. It seldom changes.
type posture struct {
	machine              Machine
	leader               uint64
	leads                uint64 // see Replica.Leads
	term                 uint64 // in which it is leading, or 0
	leading, replaying   bool
	paralysed            bool
	isolated, readable   bool
	resting, doubtsAnAck bool
}

// counts are published after the glance, since they change too often to be part of it.
type counts struct {
	last, commit, applied atomic.Uint64 // indexes of the log
	asked, led            atomic.Uint64 // see rounds
	// A leader's reads wait on applying for applied, and on confirming for the rounds. Both also tell of a new glance.
	applying, confirming sched.Watch
}

// replicaLock is the lock of a Replica.
type replicaLock struct {
	sync.Mutex
	r *Replica
}

// Unlock publishes the replica's glance.
func (l *replicaLock) Unlock() {
	defer l.Mutex.Unlock()
	r := l.r
	now := posture{
		machine: r.machine, leader: r.leader, leading: r.leading, replaying: r.leading && r.replaying(), isolated: r.isolated, paralysed: r.paralysed,
		readable: r.established() && (r.applied >= r.hard.Commit || r.applied+1 != r.stuckBefore),
		resting:  r.resting() || r.copier.copying, doubtsAnAck: r.lastAcks.doubted.Index != 0,
	}
	if r.leading {
		now.term = r.hard.Term
	}
	if r.established() {
		now.leads = r.hard.Term
	}
	last := r.glance.Load()
	changed := last == nil || last.posture != now || !sameLineage(last.lineage, r.lineage)
	if changed {
		r.glance.Store(&glance{now, r.lineage})
		r.placer.askers.review(r)
	}
	c := &r.counts
	publish(&c.last, r.log.last())
	publish(&c.commit, r.hard.Commit)
	if applied := publish(&c.applied, r.applied); applied || changed {
		c.applying.Changed()
	}
	if asked, led := publish(&c.asked, r.rounds.asked), publish(&c.led, r.rounds.ledRound); asked || led || changed {
		c.confirming.Changed()
	}
}

func publish(count *atomic.Uint64, now uint64) (changed bool) {
	if changed = count.Load() != now; changed {
		count.Store(now)
	}
	return changed
}

// sameLineage relies on lineages never being changed in place.
func sameLineage(a, b durable.Lineage) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0])
}
