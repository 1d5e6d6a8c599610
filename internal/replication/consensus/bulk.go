package consensus

import (
	"sync/atomic"
)

// Only a leader can keep out of the log what would not fit in memory, and every member has to apply it. So followers say
// how short of memory their nodes are. A leader says how large its machine is, which a follower that rests has yet to become.

// Crowding is a machine's own measure, from 0 to 3, of how short its node is of memory.
type Crowding uint64

// bulkUnit is what a remark counts a machine's size in.
const bulkUnit = 64 << 10

// bulky is a Machine that takes much memory. Its methods are called from any task, and must not block.
type bulky interface {
	Bulk() (bytes int64)
	Crowding() Crowding
}

type bulks struct {
	sparing     bool          // a majority lives without the members that brim
	cramped     atomic.Bool   // the group has no room for points
	crowding    atomic.Uint64 // while leading, the highest of the followers that are heard
	leadersBulk int64         // as last heard
}

// describeBulk adds to a remark.
func (r *Replica) describeBulk(a *remark) {
	switch m, ok := r.machine.(bulky); {
	case !ok:
	case !r.leading:
		a.crowding = m.Crowding()
	default:
		a.bulk = uint64(m.Bulk() / bulkUnit)
	}
}

// reviewBulk is called at each tick.
func (r *Replica) reviewBulk() {
	var worst Crowding
	if r.leading {
		worst = r.peers.worstCrowding()
	}
	r.crowding.Store(uint64(worst))
	if r.leading {
		r.leadersBulk = 0
	} else if r.leader != 0 {
		r.leadersBulk = int64(r.peers.said(r.leader).bulk) * bulkUnit
	}
}

// FollowersCrowding returns how crowded the worst off of a leader's followers is.
func (r *Replica) FollowersCrowding() Crowding { return Crowding(r.crowding.Load()) }

// Dormant returns how much more memory the node's machines would take if each were as far along as its leader's.
func (h *Host) Dormant() (bytes int64) {
	for _, r := range h.Replicas() {
		r.locked(func() {
			var own int64
			if m, ok := r.machine.(bulky); ok {
				own = m.Bulk()
			}
			bytes += max(0, r.leadersBulk-own)
		})
	}
	return bytes
}
