package acks

import "slices"

// If a bare majority holds an entry and one of them goes back to an old disk, the group may go on without the entry. The
// holder that returns then knows that something is lost only if its disk says that the entry was committed. So an entry is
// anchored once every voter has it, or a majority has a later entry that brought them its commit index. Only then is a
// write acknowledged.

// An entry that took more than belatedTicks to commit is acknowledged without being anchored. On disks that slow, a
// second round would have writes refused.
const belatedTicks = 5

type anchors struct {
	answering pending // the proposal whose Done is running
	anchored  uint64
	notices   []notice // in order of index, until they are committed
	held      []heldAnswer
	// shorthanded says that a notice was the last to anchor an entry, so the next will hardly reach every voter in time either.
	shorthanded bool
}

// notice is an entry that tells whoever logs it of a commit index. Every entry that the leader proposes is one.
type notice struct{ index, commit uint64 }

type heldAnswer struct {
	index uint64
	then  func(error)
}

// Hold may be called only by a proposal's Done that has a result. It has Release call then once that entry is anchored,
// or with ErrUncertain if the replica stops leading first.
func (q *Queue) Hold(then func(error)) {
	if q.answering.took > belatedTicks {
		then(nil)
		return
	}
	q.held = append(q.held, heldAnswer{q.answering.Index, then})
}

// Noticed records that the leader has logged an entry at an index, which carries a commit index.
func (q *Queue) Noticed(index, commit uint64) { q.notices = append(q.notices, notice{index, commit}) }

// BeginLeading forgets the notices of an earlier leadership, whose entries may have been replaced.
func (q *Queue) BeginLeading() { q.notices = nil }

// Active reports whether Advance could have any effect on an answer.
func (q *Queue) Active() bool { return !q.Empty() || len(q.notices) > 0 }

// Advance takes the leader's commit index, and the index up to which every voter has logged.
func (q *Queue) Advance(commit, everywhere uint64) {
	if everywhere = min(everywhere, commit); everywhere > q.anchored {
		q.anchored, q.shorthanded = everywhere, false
	}
	q.notices = slices.DeleteFunc(q.notices, func(n notice) bool {
		if n.index <= commit && n.commit > q.anchored {
			q.anchored, q.shorthanded = n.commit, true
		}
		return n.index <= commit
	})
}

// Release gives the held answers whose entries are anchored. Unless the replica leads, it fails all the others.
func (q *Queue) Release(leading bool) {
	q.held = slices.DeleteFunc(q.held, func(h heldAnswer) bool {
		switch {
		case h.index <= q.anchored:
			h.then(nil)
		case !leading:
			h.then(ErrUncertain)
		default:
			return false
		}
		return true
	})
}

// NeedsNotice reports whether an answer is held for which no notice is on its way.
func (q *Queue) NeedsNotice() bool {
	return len(q.held) > 0 && (len(q.notices) == 0 || q.notices[len(q.notices)-1].commit < q.held[len(q.held)-1].index)
}

// NeedsNoticeNow reports whether that notice should go at once. Otherwise the slowest voter has until the next tick.
func (q *Queue) NeedsNoticeNow() bool { return q.shorthanded && q.NeedsNotice() }
