package consensus

// Every member has to apply what the leader logs, so only the leader can refuse what would not fit in memory. Followers
// therefore tell it how short of memory their nodes are. The leader tells them the size of its machine, since a resting
// follower's machine grows to that size when it is roused.

// Crowding is a machine's own measure, from 0 to 3, of how short its node is of memory.
type Crowding uint64

// bulkUnit is the unit, in bytes, of the machine's size in a remark.
const bulkUnit = 64 << 10

// bulky is a Machine that takes much memory. Its methods are called from any task, and must not block.
type bulky interface {
	Bulk() (bytes int64)
	Crowding() Crowding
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
