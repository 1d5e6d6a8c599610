package consensus

import "github.com/veltra-grid/wattshed/internal/replication/durable"

// These methods let a store prove that its disk has no trace of some entries.

// Saved returns the replica's checkpoint, and the index up to which its log has dropped the entries.
func (r *Replica) Saved() (_ durable.Checkpoint, dropped uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.note.Checkpoint, r.log.base
}

// SaveIfIdle has a checkpoint taken now if next to nothing has been logged since the last. A busier replica soon takes one anyway.
func (r *Replica) SaveIfIdle() {
	const idleBytes = 64 << 10
	if _, unsaved := r.storage.logBytes(); unsaved == 0 || unsaved >= idleBytes {
		return
	}
	r.locked(func() {
		if r.ticks-r.checkpointer.savedAt >= tightTicks {
			r.checkpointer.want(r.committed)
		}
	})
}

// NextLogSegment returns a number above those of the segments that the node's log has written so far.
func (h *Host) NextLogSegment() uint64 { return h.wal.Segment() + 1 }

// ForgetLog calls wal.Log.Forget. If the segments are not yet forgotten, it ends the current one so that a later call
// can succeed.
func (h *Host) ForgetLog(below uint64) (forgotten bool, err error) {
	if forgotten, err = h.wal.Forget(below); !forgotten {
		h.writeAndWait() // An idle log would never end its segment.
		h.wal.EndSegment()
	}
	return forgotten, err
}
