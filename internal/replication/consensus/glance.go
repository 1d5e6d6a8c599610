package consensus

import (
	"sync"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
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
	leading, replaying   bool
	isolated, readable   bool
	resting, doubtsAnAck bool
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
		machine: r.machine, leader: r.leader, leading: r.leading, replaying: r.leading && r.replaying(), isolated: r.isolated,
		readable: r.established() && (r.applied >= r.hard.Commit || r.applied+1 != r.stuckBefore),
		resting:  r.resting() || r.copier.copying, doubtsAnAck: r.lastAcks.doubted.Index != 0,
	}
	if r.established() {
		now.leads = r.hard.Term
	}
	if last := r.glance.Load(); last == nil || last.posture != now || !sameLineage(last.lineage, r.lineage) {
		r.glance.Store(&glance{now, r.lineage})
		r.placer.askers.review(r)
	}
	r.lastIndex.Store(r.log.last())
}

// sameLineage relies on lineages never being changed in place.
func sameLineage(a, b durable.Lineage) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0])
}
