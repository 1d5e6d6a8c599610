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
			if r.leader != 0 && !r.leading && !r.succession.bereft(r.hard.Term) && h.addressOf(r.Group, r.leader) == addr {
				r.succession = succession{r.leader, r.hard.Term, r.ticks}
			}
			for _, id := range r.conf().Voting() {
				if id != r.ID && h.addressOf(r.Group, id) == addr {
					r.peers.disconnect(id)
					r.recorder.review()
				}
			}
		})
	}
}

// bereft reports whether a replica in some term has lost its leader, and knows of no election since.
func (s *succession) bereft(term uint64) bool { return s.lost != 0 && s.lostTerm == term }

// hear comes before each message, and reports whether the library must forget its leader. It would otherwise ignore a
// candidate until its own timeout.
func (s *succession) hear(m *pb.Message, term uint64) (forget bool) {
	if m.GetFrom() == s.lost {
		s.lost = 0
	}
	return m.GetType() == pb.MsgPreVote && s.bereft(term)
}

// due reports whether this is the tick in which the replica self stands for election.
func (s *succession) due(group *cluster.Group, self, term, now uint64) bool {
	return s.bereft(term) && group != nil && now == s.lostAt+s.turn(group, self)
}

// turn returns a replica's place, from 1, among the members that remain. Spares come last, since they would only hand over.
func (s *succession) turn(group *cluster.Group, self uint64) (turn uint64) {
	for _, spares := range []bool{false, true} {
		for _, m := range group.Members {
			if m.Replica == s.lost || group.Spare(m.Node) != spares {
				continue
			}
			if turn++; m.Replica == self {
				return turn
			}
		}
	}
	return 0
}
