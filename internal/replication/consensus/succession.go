package consensus

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/insync"
)

// Raft's random timeouts keep candidates apart at the price of a long wait. Followers that have lost their leader instead stand for
// election in turns, a tick apart, and those timeouts remain for whatever that does not settle. A follower loses its leader at once if
// their connection breaks, and otherwise once it has no recent message. It stands with a pre-vote, so a leader that lives is
// deposed only if a majority doubt it at the same time. No read relies on a lease.

const (
	// A follower that has not heard from its leader for doubtTicks backs another's candidacy. After lostTicks the turns begin, which
	// puts an election 0.4 to 0.5 s after the leader's last message.
	doubtTicks, lostTicks = 3, 4
	// A message that took over chokedAge to arrive is not recent, unless the follower itself is about as slow.
	chokedAge = 200 * time.Millisecond
	// After calmTerms new terms, each within unrestTicks of the last, the trouble is not one leader's. Every further one doubles
	// lostTicks and chokedAge, up to mostDoublings times, so that elections do not add to an overload.
	calmTerms, unrestTicks, mostDoublings = 2, 50, 4
	// turnRounds is how many turns each follower gets.
	turnRounds = 3
)

// confidence says how sure a follower is that its leader is alive.
type confidence int

const (
	leaderless confidence = iota // it has followed no leader in its term
	trusting
	doubting // it will vote for another candidate
	bereft   // it has lost the leader, and stands for election itself
)

// succession is the state machine that decides when a follower gives up on its leader and stands for election. It reads
// no clock and takes no lock. Times are in ticks.
type succession struct {
	leader, term uint64 // the last leader that it heard from, and that leader's term
	lostAt       uint64 // when that leader is or was lost, unless it is heard again
	unrest       unrest
	patient      bool // it and the leader were short of time when that was last heard
}

// unrest counts the terms that have followed each other closely.
type unrest struct {
	terms      int
	term, seen uint64 // the last, and the tick in which it was first heard of
}

func (u unrest) with(term, now uint64) unrest {
	switch {
	case now > u.seen+unrestTicks && term == u.term:
		u.terms = 0
	case now > u.seen+unrestTicks || u.term == 0:
		u = unrest{1, term, now}
	case term != u.term:
		u = unrest{u.terms + 1, term, now}
	}
	return u
}

// doublings returns how often a follower's patience is doubled.
func (u unrest) doublings() int { return min(max(u.terms-calmTerms, 0), mostDoublings) }

// hear notes a message from the leader of a term, and restarts the wait for the next. If outOfTouch says that the
// leader is isolated or choked, the leader is lost unless a healthy message comes within a tick.
// If both nodes are full, an election would only add to their work, so the wait is twice as long.
func (s *succession) hear(leader, term, now uint64, outOfTouch, full bool) {
	s.unrest = s.unrest.with(term, now)
	if outOfTouch && term == s.term {
		s.lostAt = min(s.lostAt, now+1)
	} else {
		*s = succession{leader, term, now + lostTicks<<s.unrest.doublings()<<flag(full), s.unrest, full}
	}
}

// start has a replica that has just been proven, and so knows of no leader, take its turns at once.
func (s *succession) start(term, now uint64) { *s = succession{term: term, lostAt: now} }

// disconnect notes that the connection to the leader has broken.
func (s *succession) disconnect(now uint64) { s.lostAt = min(s.lostAt, now) }

// confidence returns the state of a follower in some term.
func (s *succession) confidence(term, now uint64) confidence {
	switch {
	case s.term != term || term == 0:
		return leaderless
	case now >= s.lostAt:
		return bereft
	case now+lostTicks >= s.lostAt+doubtTicks:
		return doubting
	}
	return trusting
}

// due reports whether this is a tick in which the replica self stands for election.
func (s *succession) due(group *cluster.Group, self, term, now uint64) bool {
	if s.confidence(term, now) != bereft || group == nil || now == s.lostAt {
		return false
	}
	order, turn := s.order(group), now-s.lostAt-1
	return turn < uint64(turnRounds*len(order)) && order[turn%uint64(len(order))] == self
}

// order returns the members that remain, in the order of their turns. It begins with the preferred leader, so spares come last.
func (s *succession) order(group *cluster.Group) (ids []uint64) {
	first := max(0, slices.IndexFunc(group.Members, func(m cluster.Member) bool { return m.Node == group.Leader }))
	for _, m := range slices.Concat(group.Members[first:], group.Members[:first]) {
		if m.Replica != s.leader {
			ids = append(ids, m.Replica)
		}
	}
	return ids
}

// excuseLateFollowers keeps a leader from stepping down because a full processor holds up its followers' answers. It would mostly be
// elected again, and all its callers would send their writes anew. No read relies on its stepping down.
func (r *Replica) excuseLateFollowers() {
	const patienceTicks = 3 * electionTicks
	for _, id := range r.conf().Voting() {
		quiet := r.peers.quietFor(id)
		late := id != r.ID && quiet >= doubtTicks && quiet < patienceTicks && !r.peers.disconnected(id)
		if late && (r.health.full || r.peers.said(id).spare.short()) {
			_ = r.node.Step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: &id, To: new(r.ID), Term: new(r.hard.Term)})
		}
	}
}

// lostTouch tells the replicas that the connection to a node has broken.
func (h *Host) lostTouch(addr string) {
	for _, r := range h.Replicas() {
		r.locked(func() {
			if r.leader != 0 && !r.leading && h.addressOf(r.Group, r.leader) == addr {
				r.succession.disconnect(r.ticks)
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

// weigh shows a message to the succession before the library gets it. It reports whether the replica should then stand
// for election without waiting for its turn, because the message is from a candidate whose log is shorter.
func (r *Replica) weigh(m *pb.Message, a remark, age time.Duration) (stand bool) {
	if fromLeader(m) && m.GetTerm() >= r.hard.Term {
		// A leader whose link is choked cannot hand over, since that message would queue behind all the others.
		// A full processor at either end makes messages late too.
		limit := chokedAge
		if a.spare.short() || r.health.full {
			limit = stallAfter
		}
		choked := age > limit<<r.succession.unrest.doublings() && farSlower(age, r.health.expected)
		full := a.spare.short() && r.health.spare.short()
		r.succession.hear(m.GetFrom(), m.GetTerm(), r.ticks, a.isolated && !full || choked, full)
	}
	// A choked leader's message can restore this replica's confidence between a pre-vote and its vote. But a candidate deposes that leader
	// anyway, so it gets an answer. Its log may be the shorter one, even if the leader has asked it to stand.
	backed := m.GetType() == pb.MsgVote && m.GetTerm() > r.hard.Term && r.isVoter(m.GetFrom()) && !r.leading
	doubts := (m.GetType() == pb.MsgPreVote || m.GetType() == pb.MsgVote) && r.succession.confidence(r.hard.Term, r.ticks) >= doubting
	if !backed && !doubts {
		return false
	}
	_ = r.node.ForgetLeader() // the library would otherwise ignore the candidate until its own timeout
	// In a larger group the candidate may win with other votes.
	return len(r.conf().Voting()) <= 3 && insync.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}.Before(r.prover.end())
}
