package consensus

import (
	"io"
	"log"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// quietLogger drops the library's chatter and keeps its panics.
var quietLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// caughtUpEntries is how many committed entries a replica may have yet to apply and still count as current.
const caughtUpEntries = 256

// await waits until done holds; it is called with the lock held.
func (r *Replica) await(timeout time.Duration, done func() bool) bool {
	return r.changed.Await(r.host.Runtime, timeout, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return done()
	})
}

func (r *Replica) conf() conf { return r.confs[len(r.confs)-1].conf }

// Leads returns the term in which the replica leads its group, once it has applied all that earlier leaders
// committed. Otherwise it returns 0.
func (r *Replica) Leads() (term uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.established() {
		return r.hard.Term
	}
	return 0
}

// AwaitLead blocks until Leads would return a term, or reports false once the replica has stopped.
func (r *Replica) AwaitLead() (leads bool) {
	r.await(sched.Forever, func() bool {
		leads = r.established()
		return leads || r.stopped
	})
	return leads
}

func (r *Replica) established() bool {
	return r.leading && r.termStart != 0 && r.machine != nil && r.applied >= r.termStart
}

// Redirect returns nil if the replica leads, and otherwise the error that sends a caller to the leader.
func (r *Replica) Redirect() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.leading {
		return nil
	}
	return r.notLeader()
}

func (r *Replica) notLeader() error {
	if r.leader == r.ID {
		return &rpc.Error{Code: rpc.NotLeader}
	}
	return &rpc.Error{Code: rpc.NotLeader, Detail: r.host.addressOf(r.Group, r.leader)}
}

// caughtUp reports whether the replica is all that its group needs of it. One that rests, or has just been
// roused, needs only a current log: its node must not seem to fail when a peer does.
func (r *Replica) caughtUp() bool {
	if r.leader == 0 || r.unopened || len(r.damaged) > 0 || !slices.Contains(r.conf().Voters, r.ID) {
		return false
	}
	// A replica that has restarted is excused only once the group can afford to lose its leader, which may be next.
	covered := (!r.restarted || r.relievedAt > 0) && (r.skipTo == 0 || r.heard[r.leader].cover == current)
	if r.resting || r.stirring {
		return covered && !r.lags(r.committed)
	}
	return r.machine != nil && !r.lags(r.applied)
}

// Behind reports whether the machine has many committed entries yet to apply.
func (r *Replica) Behind() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lags(r.applied)
}

// Machine returns the state machine as it is now, or nil while it is closed.
func (r *Replica) Machine() Machine {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.machine
}

// Backlog returns how many committed entries the machine has yet to apply, or a resting replica to log.
func (r *Replica) Backlog() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	reached := r.applied
	if r.resting {
		reached = r.committed
	}
	return int64(max(r.hard.Commit, r.leaderCommit, reached) - reached)
}

// Report describes the replica to control.
func (r *Replica) Report() cluster.ReplicaReport {
	r.mu.Lock()
	defer r.mu.Unlock()
	report := cluster.ReplicaReport{Group: r.Group, Replica: r.ID, CaughtUp: r.caughtUp(), Leads: r.established()}
	report.LastIndex = r.log.last()
	report.LastTerm, _ = r.log.term(report.LastIndex)
	if report.Leads {
		report.Term, report.Conf, report.ConfRevision = r.hard.Term, r.conf().all(), r.conf().Revision
	}
	return report
}
