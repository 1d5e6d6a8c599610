package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// When a leader's process dies, its machine closes its connections, and the followers need not wait for a timeout.
// They stand for election a tick apart, and do not hold each other to the old leader. A connection can also break
// under a leader that lives. That deposes it only if a majority lose it before its next message, and no read
// relies on a lease.

type succession struct {
	// lost is the leader whose connection has broken and that has not been heard since, or 0.
	lost             uint64
	lostTerm, lostAt uint64 // lostAt is in ticks
}

// lostTouch tells the replicas that the connection to a node has broken.
func (h *Host) lostTouch(addr string) {
	for _, r := range h.Replicas() {
		r.locked(func() {
			if r.leader != 0 && !r.leading && !r.bereft() && h.addressOf(r.Group, r.leader) == addr {
				r.succession = succession{r.leader, r.hard.Term, r.ticks}
			}
		})
	}
}

// bereft reports whether the replica has lost its leader, and knows of no election since.
func (r *Replica) bereft() bool { return r.lost != 0 && r.lostTerm == r.hard.Term }

// reviewLoss comes before each message. The library would ignore a candidate until its own timeout.
func (r *Replica) reviewLoss(m *pb.Message) {
	if m.GetFrom() == r.lost {
		r.lost = 0
	} else if m.GetType() == pb.MsgPreVote && r.bereft() {
		_ = r.node.ForgetLeader()
	}
}

// succeed stands for election at the replica's turn.
func (r *Replica) succeed(group *cluster.Group) {
	if r.bereft() && group != nil && r.ticks == r.lostAt+r.turn(group) {
		_ = r.node.Campaign()
	}
}

// turn returns the replica's place, from 1, among the members that remain. Spares come last, since they would only
// hand over.
func (r *Replica) turn(group *cluster.Group) (turn uint64) {
	for _, spares := range []bool{false, true} {
		for _, m := range group.Members {
			if m.Replica == r.lost || group.Spare(m.Node) != spares {
				continue
			}
			if turn++; m.Replica == r.ID {
				return turn
			}
		}
	}
	return 0
}
