package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// If a bare majority holds an entry and one of them goes back to an old disk, the group may go on without it. The holder that returns
// then knows that something is lost only if its disk says that the entry was committed. So an entry is anchored once every voter has
// it, or a majority has a later one, which brought them its commit index. Only then is a write acknowledged.

// An entry that took more than belatedTicks to commit is answered at once. On disks that slow, a second round would have writes refused.
const belatedTicks = 5

type anchors struct {
	belated  bool // the entry that is being answered is
	anchored uint64
	notices  []notice // in order of index, until they are committed
	held     []heldAnswer
	// shorthanded says that a notice was the last to anchor an entry, so the next will hardly reach every voter in time either.
	shorthanded bool
}

// notice is an entry that tells whoever logs it of a commit index.
type notice struct{ index, commit uint64 }

type heldAnswer struct {
	index uint64
	then  func(error)
}

// WhenAnchored may be called only by a proposal's done that has a result. It calls then as done is called: once that entry is
// anchored, or with an error if the replica stops leading before it knows.
func (r *Replica) WhenAnchored(then func(error)) {
	if r.belated {
		then(nil)
		return
	}
	r.held = append(r.held, heldAnswer{r.applied, then})
}

// logProposal gives the library an entry, and reports whether it has taken it.
func (r *Replica) logProposal(data []byte) bool {
	commit := r.hard.Commit
	if r.node.Propose(data) != nil {
		return false
	}
	// Every earlier entry is in r.log, since each drive ends by queueing the library's writes.
	r.notices = append(r.notices, notice{r.log.last() + 1, commit})
	return true
}

// releaseAnswers gives the answers that need wait no longer.
func (r *Replica) releaseAnswers() {
	if r.leading && len(r.pending)+len(r.held)+len(r.notices) > 0 {
		r.advanceAnchor()
	}
	r.held = slices.DeleteFunc(r.held, func(h heldAnswer) bool {
		switch {
		case h.index <= r.anchored:
			h.then(nil)
		case !r.leading:
			h.then(errUncertain)
		default:
			return false
		}
		return true
	})
}

func (r *Replica) advanceAnchor() {
	everywhere := uint64(math.MaxUint64)
	r.node.WithProgress(func(_ uint64, _ raft.ProgressType, p tracker.Progress) {
		if !p.IsLearner {
			everywhere = min(everywhere, p.Match)
		}
	})
	if everywhere = min(everywhere, r.hard.Commit); everywhere > r.anchored {
		r.anchored, r.shorthanded = everywhere, false
	}
	r.notices = slices.DeleteFunc(r.notices, func(n notice) bool {
		if n.index <= r.hard.Commit && n.commit > r.anchored {
			r.anchored, r.shorthanded = n.commit, true
		}
		return n.index <= r.hard.Commit
	})
}

// needsNotice reports whether an answer waits for which no notice is on its way.
func (r *Replica) needsNotice() bool {
	return len(r.held) > 0 && (len(r.notices) == 0 || r.notices[len(r.notices)-1].commit < r.held[len(r.held)-1].index)
}

// giveNotice proposes an empty entry, if one is needed.
func (r *Replica) giveNotice() {
	if r.needsNotice() && r.logProposal(nil) {
		r.processReady(false)
	}
}
