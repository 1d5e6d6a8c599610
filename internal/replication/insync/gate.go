package insync

import (
	"iter"
	"slices"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/witness"
	"github.com/veltra-grid/wattshed/internal/seam/rival"
)

// refreshTicks is how often a record is stored again, for a witness that has missed or lost it.
const refreshTicks = 50

// Gate filters the acknowledgments that one leadership gets before Raft sees them, and so decides what Raft may commit.
// It reads no clock and takes no lock. These always hold:
//   - It passes on no acknowledgment of an entry until every member that it waits for has logged that entry.
//   - It waits for every member that a record may name: at first for all voters, and then for those in its last stored
//     record and in any since.
//   - A record names only members that have logged all that may be committed.
//   - Once it stops waiting for a member, a new round begins, and it counts only acknowledgments that were sent after
//     that. An earlier one may be from a member that has since returned on an old disk, and read the previous record.
type Gate struct {
	self, term uint64
	first      uint64 // the index of the leadership's first entry
	members    []*member
	waits      []uint64 // the sorted ids of the members that the gate waits for

	open    uint64 // acknowledgments pass up to this index
	round   uint64 // counts the times that it has stopped waiting for a member
	settled uint64 // what open was when the round began

	pace
	exchangeFor int // the ticks for which an exchange of voters has been under way

	record   witness.Record // the last record that the gate began to store
	stored   bool
	sending  bool
	sendAt   uint64 // the tick in which to send it again
	failures int    // how many attempts in a row have failed to store a record
}

type member struct {
	id     uint64
	logged uint64 // the highest index that the member has acknowledged
	fresh  uint64 // the highest that it has acknowledged in the present round
	passed uint64 // what Raft has been told

	penalty     int    // see latePenalty
	late        bool   // at the last tick
	absentFor   int    // ticks
	warnedUntil uint64 // the tick until which falling late is a repeat
	strikes     int    // how often it has fallen late, until the tick pardonAt
	pardonAt    uint64
}

// NewGate returns the gate of the leader self, whose first entry in term has the index first.
func NewGate(self, term, first uint64, members Memberships) *Gate {
	g := &Gate{self: self, term: term, first: first, open: first - 1, settled: first - 1}
	if len(members.Witnesses()) > 0 {
		g.waits = members.Voters()
	}
	return g
}

func (g *Gate) member(id uint64) *member {
	i := slices.IndexFunc(g.members, func(m *member) bool { return m.id == id })
	if i < 0 {
		i, g.members = len(g.members), append(g.members, &member{id: id})
	}
	return g.members[i]
}

// Round returns the number that the leader's messages carry, and that a follower repeats with its acknowledgments.
func (g *Gate) Round() uint64 { return g.round }

// Acknowledged notes that a member has logged up to an index, and returns the index to tell Raft in its place.
func (g *Gate) Acknowledged(id, index, round uint64) uint64 {
	m := g.member(id)
	if m.logged = max(m.logged, index); round == g.round || id == g.self {
		m.fresh = max(m.fresh, index)
	}
	reached := m.fresh
	for _, waited := range g.waits {
		reached = min(reached, g.member(waited).fresh)
	}
	if rival.Knob("maj") == 1 {
		reached = m.fresh
	}
	g.open = max(g.open, reached)
	index = min(index, g.passable(m))
	m.passed = max(m.passed, index)
	return index
}

func (g *Gate) passable(m *member) uint64 { return min(g.open, max(m.fresh, min(m.logged, g.settled))) }

// Released yields each member of which Raft may now be told more, with the index.
func (g *Gate) Released() iter.Seq2[uint64, uint64] {
	return func(yield func(id, index uint64) bool) {
		for _, m := range g.members {
			if index := g.passable(m); index > m.passed {
				if m.passed = index; !yield(m.id, index) {
					return
				}
			}
		}
	}
}

// Stale yields each follower that has to repeat an acknowledgment before it counts, with the index.
func (g *Gate) Stale() iter.Seq2[uint64, uint64] {
	return func(yield func(id, index uint64) bool) {
		for _, m := range g.members {
			if m.logged > max(m.fresh, g.settled) && !yield(m.id, m.logged) {
				return
			}
		}
	}
}

// Situation is what a gate needs to know of its group.
type Situation struct {
	Members Memberships
	Last    uint64 // the end of the leader's log
	// Absent reports whether a member is known to take no entries, so that there is no point in waiting until it is late.
	Absent func(id uint64) bool
}

// WaitsFor reports whether the gate waits for a member that meets a condition.
func (g *Gate) WaitsFor(holds func(id uint64) bool) bool { return slices.ContainsFunc(g.waits, holds) }

// HoldsBack reports whether a majority has logged entries that the gate does not let Raft commit.
func (g *Gate) HoldsBack(conf durable.Membership) bool { return g.LoggedByMajority(conf) > g.open }

// Review returns a record that the caller must try to store, and then report on with Sent. It may also begin a new round.
func (g *Gate) Review(in Situation) (record witness.Record, due bool) {
	if len(in.Members.Witnesses()) == 0 {
		g.record, g.stored, g.failures = witness.Record{Seq: g.record.Seq}, false, 0
		g.waitOnlyFor(nil)
		return record, false
	}
	wanted, lists := g.wanted(in), in.Members.lists()
	if slices.ContainsFunc(wanted, func(id uint64) bool { return !slices.Contains(g.waits, id) }) {
		g.waits, g.stored = sortedSet(slices.Concat(g.waits, wanted)), false
	}
	if !every(wanted, func(id uint64) bool { return g.Logged(id) >= max(g.open, g.first) }) {
		return record, false // nothing more is committed until they have caught up
	}
	if !slices.Equal(wanted, g.record.InSync) || !slices.Equal(lists, g.record.Lists) {
		g.record = witness.Record{Term: g.term, Seq: g.record.Seq + 1, Leader: g.self, InSync: wanted, Lists: lists}
		g.stored = false
	} else if g.sending || g.now < g.sendAt && (g.stored || g.failures > 0) {
		return record, false
	}
	g.sending = true
	return g.record, true
}

// Sent notes how an attempt to store a record ended, and reports whether that is still the gate's record. It may begin a new round.
func (g *Gate) Sent(record witness.Record, stored bool) (current bool) {
	if record.Seq != g.record.Seq || g.record.Term == 0 {
		return false
	}
	if g.sending = false; !stored {
		g.failures, g.sendAt = g.failures+1, g.now+1
		return true
	}
	g.stored, g.failures, g.sendAt = true, 0, g.now+refreshTicks
	g.waitOnlyFor(record.InSync)
	return true
}

func (g *Gate) waitOnlyFor(inSync []uint64) {
	if !every(g.waits, among(inSync)) {
		g.round, g.settled = g.round+1, g.open
		for _, m := range g.members {
			if m.id != g.self {
				m.fresh = 0
			}
		}
	}
	g.waits = inSync
}

// Offered reports whether a record for a witness list has been stored, or has failed more than once.
func (g *Gate) Offered(list uint64) bool {
	return slices.Contains(g.record.Lists, list) && (g.stored || g.failures > 1)
}

// Record returns the last record that the gate began to store.
func (g *Gate) Record() witness.Record { return g.record }

// Failures returns how many attempts in a row have failed to store a record.
func (g *Gate) Failures() int { return g.failures }

// NamesAll reports whether the stored record names every voter, or the group has no witnesses to store one at.
func (g *Gate) NamesAll(members Memberships) bool {
	return g.namesAllBut(members, func(*member) bool { return false })
}

// NamesAllSteady is NamesAll, but for voters that keep pace and are out only because they often fall late. On a noisy host that may never end.
func (g *Gate) NamesAllSteady(members Memberships) bool {
	return g.namesAllBut(members, func(m *member) bool {
		oftenLate := m.strikes > 1 && m.penalty > absentPenalty
		return oftenLate && !m.late && m.absentFor == 0
	})
}

func (g *Gate) namesAllBut(members Memberships, excused func(*member) bool) bool {
	namedOrExcused := func(id uint64) bool { return slices.Contains(g.record.InSync, id) || excused(g.member(id)) }
	voters := members.Voters()
	current := g.stored && slices.Equal(g.record.Lists, members.lists()) && every(g.record.InSync, among(voters))
	return len(members.Witnesses()) == 0 || current && every(voters, namedOrExcused)
}
