package consensus

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// This file tells the queue of acknowledgments what the voters have logged. Package acks says why a write waits for that.

// WhenAnchored may be called only by a proposal's done that has a result. It calls then as done is called: once that entry is
// anchored, or with an error if the replica stops leading before it knows.
func (r *Replica) WhenAnchored(then func(error)) { r.acks.Hold(then) }

// logProposal gives the library an entry, and reports whether it has taken it.
func (r *Replica) logProposal(data []byte) bool {
	commit := r.hard.Commit
	if r.node.Propose(data) != nil {
		return false
	}
	// Every earlier entry is in r.log, since each drive ends by queueing the library's writes.
	r.acks.Noticed(r.log.last()+1, commit)
	return true
}

// releaseAnswers gives the answers that need wait no longer.
func (r *Replica) releaseAnswers() {
	if r.leading && r.acks.Active() {
		everywhere := uint64(math.MaxUint64)
		r.node.WithProgress(func(_ uint64, _ raft.ProgressType, p tracker.Progress) {
			if !p.IsLearner {
				everywhere = min(everywhere, p.Match)
			}
		})
		r.acks.Advance(r.hard.Commit, everywhere)
	}
	r.acks.Release(r.leading)
}

// giveNotice proposes an empty entry, if an acknowledgment waits for one.
func (r *Replica) giveNotice() {
	if r.acks.NeedsNotice() && r.logProposal(nil) {
		r.processReady(false)
	}
}
