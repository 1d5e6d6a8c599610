package consensus

import "sync/atomic"

// Every member has to apply what the leader logs, so only the leader can refuse what would not fit in memory. Followers
// therefore tell it how short of memory their nodes are. The leader tells them the size of its machine, since a resting
// follower's machine grows to that size when it is roused.
//
// A member that is away cannot say that the machine has outgrown its node. When it returns, it rests until that fits.

// Crowding is a machine's own measure, from 0 to 3, of how short its node is of memory.
type Crowding uint64

// bulkUnit is the unit, in bytes, of the machine's size in a remark.
const bulkUnit = 64 << 10

// bulky is a Machine that takes much memory. Its methods are called from any task, and must not block.
type bulky interface {
	Bulk() (bytes int64)
	Crowding() Crowding
	// MostBulk is what all the node's machines may take, or 0 until that is known.
	MostBulk() (bytes int64)
}

// BulkAwake returns the memory that the node's machines would take if each were as far along as its leader's.
func (h *Host) BulkAwake() (bytes int64) {
	for _, r := range h.Replicas() {
		r.locked(func() {
			bulk := r.capacity.leadersBulk
			if m, ok := r.machine.(bulky); ok {
				bulk = max(bulk, m.Bulk())
			}
			bytes += bulk
		})
	}
	return bytes
}

// A replica that has started waits for up to sizingTicks to learn whether its machine fits, before it replays.
const sizingTicks = 10

// footing is whether a replica's machine fits its node's memory. The replica's lock guards all but the atomic fields.
type footing struct {
	needs  atomic.Int64 // what its machine takes once it has caught up
	awake  atomic.Bool  // it takes that, or is about to
	unsure atomic.Bool  // it has just started, and has yet to hear its leader

	all      int64 // what all the node's machines need
	sizing   bool  // some replica of the node is unsure
	outgrown bool  // it is a follower whose machine would not fit beside those that are awake
}

// reviewFooting is called at each tick of a data replica, with the lock.
func (r *Replica) reviewFooting() {
	f := &r.capacity.footing
	m, open := r.machine.(bulky)
	if !open {
		f.outgrown = f.outgrown && !r.leading
		return
	}
	bulk := m.Bulk()
	needs, most := max(bulk, r.capacity.leadersBulk), m.MostBulk()
	f.needs.Store(needs)
	f.unsure.Store(r.ticks < sizingTicks && !r.leading && (most == 0 || !r.capacity.heardLeader))
	var awake int64
	f.all, f.sizing = 0, false
	for _, other := range r.host.Replicas() {
		theirs := &other.capacity.footing
		f.all, f.sizing = f.all+theirs.needs.Load(), f.sizing || r.ticks < sizingTicks && theirs.unsure.Load()
		if other == r || theirs.awake.Load() {
			awake += theirs.needs.Load()
		}
	}
	// A node that is past its limit has much to copy too, so it stays well below that. One that keeps up has its memory already.
	f.outgrown = most > 0 && f.all > most && awake > most/2 && needs > bulk && !r.leading && r.rester.duty != applying
	f.awake.Store(!f.outgrown && !r.resting())
}
