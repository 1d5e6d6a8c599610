package consensus

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/acks"
)

const (
	// A disk is slow for slowTicks after a write has waited slowAfter, and until a sync is quicker. That is well below stallAfter, so that
	// a leader does not step aside for a member whose disk is much like its own.
	slowAfter = 500 * time.Millisecond
	slowTicks = 20
	// stallAfter is how long a write may wait before the node's leaders step aside for members that do better.
	stallAfter = time.Second
	// stuckAfter is how long one sync may take before the node drops the messages that would queue behind it.
	stuckAfter = 5 * time.Second
)

// condition says how well a node can do a leader's work.
type condition int

const (
	able condition = iota
	slow
	stalled
	unable // it is draining, or its log is stuck
)

// examiner judges a host's condition, once a tick.
type examiner struct {
	slowFor int // ticks
}

func (e *examiner) examine(h *Host) condition {
	_, waiting := h.wal.Backlog()
	h.stuck.Store(h.wal.Stalled() > stuckAfter)
	if e.slowFor = max(0, e.slowFor-1); waiting > slowAfter {
		e.slowFor = slowTicks
	}
	switch {
	case h.draining.Load() || h.stuck.Load():
		return unable
	case waiting > stallAfter:
		return stalled
	case e.slowFor > 0 || h.wal.LastSync() > slowAfter:
		return slow
	}
	return able
}

func (h *Host) logStuck() bool { return h.stuck.Load() }

// CanCommit reports whether a leader has an open machine, and a majority whose logs take writes.
func (r *Replica) CanCommit() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.machine != nil && !r.peers.paralysed(r.conf())
}

// A machine may hang in an entry while the log goes on, as when the disk answers no reads. Its leader steps aside after hangTicks,
// before it would refuse proposals. A member is no heir after dwellTicks, which is sooner, since the entry itself may be slow.
const dwellTicks, hangTicks = 2, acks.BehindTicks - 3
