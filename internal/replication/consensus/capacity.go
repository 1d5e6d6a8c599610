package consensus

import (
	"slices"
	"sync/atomic"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
)

// capacity is what a replica knows of the free disk space and memory in its group, as of the last tick. It reads no
// clock and takes no lock. See room.go for disk space and bulk.go for memory.
type capacity struct {
	// These are a leader's, and any task may read them.
	cramped  atomic.Bool   // the group has no room for points
	crowding atomic.Uint64 // the highest Crowding of the followers that answer

	sparing     bool  // a majority can log without the members whose disks are overfull
	leadersBulk int64 // the size of the leader's machine as last heard, or 0 in the leader itself
}

// lead updates the capacity of a leader. It is called at each tick.
func (c *capacity) lead(view *cluster.View, group *cluster.Group, members durable.Membership, p *peers) {
	c.crowding.Store(uint64(p.worstCrowding()))
	c.leadersBulk = 0
	if group == nil {
		return
	}
	c.sparing = members.Majority(func(id uint64) bool { return !p.isOverfull(id) && p.logs(id) })
	c.cramped.Store(slices.ContainsFunc(members.Voting(), p.isOverfull) && !c.sparing || !group.HasRoom(func(m cluster.Member) (isFull, serves bool) {
		node := view.Node(m.Node)
		return node.Full || p.room(m.Replica) >= full, node.Serves() && p.logs(m.Replica)
	}))
}

// follow updates the capacity of a follower at each tick. leader is 0 if there is none.
func (c *capacity) follow(leader uint64, p *peers) {
	c.crowding.Store(0)
	if leader != 0 {
		c.leadersBulk = int64(p.said(leader).bulk) * bulkUnit
	}
}

// withholds reports whether to drop a message because it has entries for an overfull member that no majority needs.
func (c *capacity) withholds(m *pb.Message, p *peers) bool {
	return c.sparing && m.GetType() == pb.MsgApp && len(m.Entries) > 0 && p.isOverfull(m.GetTo())
}

// HasRoom reports whether the group that the replica leads can take points.
func (r *Replica) HasRoom() bool { return !r.capacity.cramped.Load() }

// FollowersCrowding returns the highest Crowding among the followers that answer this leader.
func (r *Replica) FollowersCrowding() Crowding { return Crowding(r.capacity.crowding.Load()) }
