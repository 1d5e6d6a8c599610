package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// caughtUpEntries is how many committed entries a replica may have yet to apply and still count as current.
const caughtUpEntries = 256

// standing says how soon a replica could serve if it came to lead.
type standing uint64

const (
	unfit   standing = iota // its machine is closed, damaged or resting, or its node is draining or stalled
	behind                  // it applies entries, and has many to go
	current                 // it could serve at once
)

// remark is what a replica says of itself with each Raft message.
type remark struct {
	standing standing
	// cover, from a leader, is the standing that a majority has without the receiver.
	cover standing
	saved uint64 // the index of the sender's checkpoint
	tally uint64 // the sender's, which a resting replica takes as its own
	// following is the id of the last reign that the sender led or vetted. A leader adds its lineage where needed.
	following uint64
	lineage   lineage
}

// heard is a peer's last remark.
type heard struct {
	remark
	at uint64 // in ticks
}

func (r *Replica) standing() standing {
	switch {
	case r.hostUnfit || r.resting || r.machine == nil || len(r.damaged) > 0:
		return unfit
	case r.lags(r.applied):
		return behind
	}
	return current
}

// lags reports whether an index is far below what the group has committed.
func (r *Replica) lags(index uint64) bool {
	return index+caughtUpEntries < max(r.hard.Commit, r.leaderCommit)
}

// caughtUp reports whether the replica is all that its group needs of it. One that rests, or has just been
// roused, needs only a current log: its node must not seem to fail when a peer does.
func (r *Replica) caughtUp() bool {
	switch {
	case r.leader == 0 || r.unopened || len(r.damaged) > 0 || !r.isVoter(r.ID):
		return false
	case r.resting || r.stirring:
		return r.excused() && !r.lags(r.committed)
	}
	return r.machine != nil && !r.lags(r.applied)
}

func (r *Replica) isVoter(id uint64) bool { return slices.Contains(r.conf().Voters, id) }

// standingOf returns a member's standing. One that has fallen silent is unfit.
func (r *Replica) standingOf(id uint64) standing {
	if id == r.ID {
		return r.standing()
	}
	if h := r.heard[id]; r.ticks-h.at <= electionTicks {
		return h.standing
	}
	return unfit
}

// remarkFor returns what to send with a message to a peer.
func (r *Replica) remarkFor(m *pb.Message) remark {
	a := remark{standing: r.standing(), saved: r.note.Checkpoint.Index, tally: r.tally, following: r.following, lineage: r.lineageFor(m)}
	if !r.leading {
		return a
	}
	voters, count := r.conf().Voters, [current + 1]int{}
	for _, id := range voters {
		if id != m.GetTo() {
			count[r.standingOf(id)]++
		}
	}
	if majority := len(voters)/2 + 1; count[current] >= majority {
		a.cover = current
	} else if count[current]+count[behind] >= majority {
		a.cover = behind
	}
	return a
}

// hear takes the remark of a message.
func (r *Replica) hear(from uint64, a remark) {
	if r.isVoter(from) || slices.Contains(r.conf().Learners, from) {
		r.heard[from] = heard{a, r.ticks}
	}
	if from != r.leader {
		return
	}
	if a.cover > unfit {
		r.coveredAt = r.ticks
	}
	if a.cover == current {
		r.relievedAt = r.ticks
	}
	if r.resting && !r.lags(r.committed) {
		r.credit(a.tally)
	}
}
