package consensus

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
)

// readRetryTicks is how long to wait for a read index, since the library drops requests without notice.
const readRetryTicks = 2

// rounds batches linearizable reads. Each round asks the library once for a read index, and serves every read that arrived
// before it was asked. Rounds are numbered from 1, and done <= asked always holds. Times are in ticks.
type rounds struct {
	request func(id []byte) // asks the library for a read index
	random  func() uint64

	wanted, asked, done uint64
	askedAt             uint64
	index               uint64 // the read index of round done
	// base is added to the rounds' numbers on the wire, so that an answer to an earlier boot matches none.
	base uint64

	ledRound             uint64 // the last round that confirmed this replica as the leader
	quickest, quickestAt uint64 // the follower whose answer last ended a round, and when
	sharingUntil         uint64 // until this tick a leader's reads wait to share a round
}

// want returns the round that will serve a read that arrives now.
func (s *rounds) want() uint64 {
	s.wanted = s.asked + 1
	return s.wanted
}

// askWanted starts a round if one is wanted. Unless rounds may overlap, it leaves that to the end of the one that is under way.
func (s *rounds) askWanted(now uint64, overlap bool) {
	if s.done == s.asked || overlap {
		s.askNext(now)
	}
}

// askNext starts a round if one is wanted.
func (s *rounds) askNext(now uint64) {
	if s.wanted > s.asked {
		s.ask(now)
	}
}

// retry starts another round if reads have waited too long for the last.
func (s *rounds) retry(now uint64) {
	if s.done < s.wanted && now-s.askedAt >= readRetryTicks {
		s.ask(now)
	}
}

func (s *rounds) ask(now uint64) {
	if s.base == 0 {
		s.base = s.random()
	}
	s.asked, s.askedAt = s.asked+1, now
	s.request(binary.LittleEndian.AppendUint64(nil, s.base+s.asked))
}

// finish reports whether an answer ends a round that was open, and with it all earlier ones.
func (s *rounds) finish(state raft.ReadState) bool {
	if len(state.RequestCtx) != 8 {
		return false
	}
	round := binary.LittleEndian.Uint64(state.RequestCtx) - s.base
	if round <= s.done || round > s.asked {
		return false
	}
	s.done, s.index = round, state.Index
	return true
}

// led records that the round that has just ended confirmed this replica as the leader of a term, which began at an index.
func (s *rounds) led(termStart uint64) {
	// A lone voter answers without having committed an entry in its term.
	s.index, s.ledRound = max(s.index, termStart), s.done
}

func (s *rounds) endedBy(follower, now uint64) { s.quickest, s.quickestAt = follower, now }

// spares reports whether m can be dropped because it asks a second follower to confirm a read. With three voters, the
// leader and its quickest follower are a majority. The others are asked again from the next tick.
func (s *rounds) spares(m *pb.Message, now uint64, members durable.Membership) bool {
	return m.GetType() == pb.MsgHeartbeat && len(m.Context) > 0 && s.quickest != 0 && s.quickestAt == now &&
		m.GetTo() != s.quickest && len(members.Voting()) <= 3
}
