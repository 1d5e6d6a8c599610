package consensus

import (
	"time"

	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Leads returns the term in which the replica leads its group, once it has applied all that earlier leaders
// committed. Otherwise it returns 0.
func (r *Replica) Leads() (term uint64) { return r.glance.Load().leads }

// TookOverWithin reports whether the replica's last leadership began less than some time ago, and after another.
func (r *Replica) TookOverWithin(past time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.lineage) > 1 && r.host.Runtime.Elapsed()-r.ledSince < past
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
	if now := r.glance.Load(); !now.leading {
		return r.redirectTo(now.leader)
	}
	return nil
}

func (r *Replica) notLeader() error { return r.redirectTo(r.leader) }

func (r *Replica) redirectTo(leader uint64) error {
	if leader == r.ID {
		return &rpc.Error{Code: rpc.NotLeader}
	}
	return &rpc.Error{Code: rpc.NotLeader, Detail: r.host.addressOf(r.Group, leader)}
}

// Resting reports whether the machine is only a view of the checkpoint, and should leave its files alone.
func (r *Replica) Resting() bool { return r.glance.Load().resting }

// Machine returns the state machine as it is now, or nil while it is closed.
func (r *Replica) Machine() Machine { return r.glance.Load().machine }

// Backlog returns how many committed entries the machine has yet to apply, or a resting replica to log.
func (r *Replica) Backlog() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	reached := r.applied
	if r.resting() {
		reached = r.committed
	}
	return int64(max(r.groupCommit(), reached) - reached)
}

// Report describes the replica to control.
func (r *Replica) Report() cluster.ReplicaReport {
	r.mu.Lock()
	defer r.mu.Unlock()
	group := r.host.group(r.Group)
	report := cluster.ReplicaReport{Group: r.Group, Replica: r.ID, Votes: r.isVoter(r.ID), CaughtUp: r.caughtUp(), Leads: r.established() && !r.peers.paralysed(r.conf())}
	report.LastIndex, report.Commit, report.Lacks = r.log.last(), r.hard.Commit, r.lastAcks.undeclared(group)
	report.LastTerm, _ = r.log.term(report.LastIndex)
	report.NoRoom = r.Files.lacksRoom()
	if report.Awaits = r.prover.awaits(); report.Awaits == nil {
		report.Awaits = r.recorder.awaits()
	}
	if !report.CaughtUp {
		report.Voters, report.Outgoing, report.Learners = r.conf().Voters, r.conf().Outgoing, r.conf().Learners
		report.Leadership = r.lineage.Stamp(report.LastIndex).Leadership
	}
	if report.Leads {
		report.Term, report.Conf, report.ConfRevision = r.hard.Term, r.conf().All(), r.changes.settledRevision()
		group := r.host.group(r.Group)
		report.Witnesses = r.conf().Witnesses
		if group != nil && slices.Equal(group.Witnesses, report.Witnesses) {
			gate, members := r.recorder.gate, r.memberships()
			report.Witnessed = gate.NamesAll(members)
			report.Benched = !report.Witnessed && gate.NamesAllSteady(members)
		}
		report.Tally, report.Disproves = r.tally, disproved(group, r.lineage, r.hard.Commit)
	}
	return report
}

// Voters returns the replicas that vote, as far as this one knows.
func (r *Replica) Voters() []uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.conf().Voting()
}

// Alone reports whether no other member has the replica's state. A learner has none until it has copied a whole checkpoint.
func (r *Replica) Alone() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.alone()
}

func (r *Replica) alone() bool {
	if !slices.Equal(r.conf().Voters, []uint64{r.ID}) {
		return false
	}
	for _, p := range r.followers() {
		if p.Match > 0 {
			return false
		}
	}
	return true
}
