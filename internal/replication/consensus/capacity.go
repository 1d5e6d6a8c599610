package consensus

import (
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
)

// capacity is what a replica knows of the free disk space and memory in its group, as of the last tick. It reads no
// clock and takes no lock. See room.go for disk space and bulk.go for memory.
type capacity struct {
	// These are a leader's, and any task may read them.
	cramped  atomic.Bool   // the group has no room for points
	crowding atomic.Uint64 // the highest Crowding of the followers

	sparing     bool  // a majority can log without the members whose disks are overfull
	leadersBulk int64 // the size of the leader's machine as last heard, or 0 in the leader itself
	heardLeader bool
	footing     footing
	// heardAtBulk is the size of all the machines on a leader's node when it last heard each follower.
	heardAtBulk map[uint64]int64
}

// lead updates the capacity of a leader. It is called at each tick.
func (c *capacity) lead(view *cluster.View, group *cluster.Group, members durable.Membership, p *peers) {
	c.leadersBulk = 0
	if group == nil {
		return
	}
	c.crowding.Store(uint64(c.worstCrowding(group, p, view.Settings.LateWindow)))
	c.sparing = members.Majority(func(id uint64) bool { return !p.isOverfull(id) && p.logs(id) })
	c.cramped.Store(slices.ContainsFunc(members.Voting(), p.isOverfull) && !c.sparing || !group.HasRoom(func(m cluster.Member) (isFull, serves bool) {
		node := view.Node(m.Node)
		return node.Full || p.room(m.Replica) >= full, node.Serves() && p.logs(m.Replica)
	}))
}

// worstCrowding returns the highest Crowding among the peers. One that is silent must later apply all that comes meanwhile. So its last
// word holds until control replaces it, or what crowded it may have gone. That may have been another group's: it shows in this node's
// machines if they share that, and lasts a late window at most.
func (c *capacity) worstCrowding(group *cluster.Group, p *peers, lateWindow time.Duration) (worst Crowding) {
	const shrunk = 0.9
	if c.heardAtBulk == nil {
		c.heardAtBulk = map[uint64]int64{}
	}
	for _, m := range group.Members {
		if _, known := c.heardAtBulk[m.Replica]; !known || !p.silent(m.Replica) {
			c.heardAtBulk[m.Replica] = c.footing.all
		}
		holds := float64(c.footing.all) >= shrunk*float64(c.heardAtBulk[m.Replica]) && time.Duration(p.quietFor(m.Replica))*tickInterval < lateWindow
		if !p.silent(m.Replica) || !m.Leaving && holds {
			worst = max(worst, p.said(m.Replica).crowding)
		}
	}
	return worst
}

// follow updates the capacity of a follower at each tick. leader is 0 if there is none.
func (c *capacity) follow(leader uint64, p *peers) {
	c.crowding.Store(0)
	clear(c.heardAtBulk)
	if leader != 0 {
		c.leadersBulk, c.heardLeader = int64(p.said(leader).bulk)*bulkUnit, true
	}
}

// withholds reports whether to drop a message because it has entries for an overfull member that no majority needs.
func (c *capacity) withholds(m *pb.Message, p *peers) bool {
	return c.sparing && m.GetType() == pb.MsgApp && len(m.Entries) > 0 && p.isOverfull(m.GetTo())
}

// HasRoom reports whether the group that the replica leads can take points.
func (r *Replica) HasRoom() bool { return !r.capacity.cramped.Load() }

// FollowersCrowding returns the highest Crowding among this leader's followers.
func (r *Replica) FollowersCrowding() Crowding { return Crowding(r.capacity.crowding.Load()) }
