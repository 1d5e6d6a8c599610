// Package insync is a model of Raft with the in-sync rule of internal/replication/consensus. Its test visits every state
// that a few elections, writes, records and changes of members or witnesses can reach, with one disk going back at any moment.
//
// What must hold is that no two leaders commit different entries, and that no leader which lacks a committed entry can confirm a
// read. Any step may be put off for ever, which stands for kills, pauses and cuts.
//
// The model is simpler than the code in these ways. An append carries the whole log. A request and its answer are one step, though
// the answer may be acted on much later. A starting member reads all its registers in one step, and asks all its peers in another.
// An old disk has a prefix of the log that it last had. There is no time, and there are no checkpoints.
package insync

import (
	"cmp"
	"math/bits"
)

// The first nodes can be members, and the others only witnesses. Every node has a register.
const (
	memberNodes = 5
	allNodes    = 8
	maxEntries  = 7
)

// set holds nodes, or witness lists, as bits.
type set uint8

func only(i int) set             { return 1 << i }
func (s set) has(i int) bool     { return s&only(i) != 0 }
func (s set) size() int          { return bits.OnesCount8(uint8(s)) }
func (s set) within(of set) bool { return s&^of == 0 }

// each yields the elements of s.
func (s set) each(yield func(int) bool) {
	for rest := uint8(s); rest != 0 && yield(bits.TrailingZeros8(rest)); rest &= rest - 1 {
	}
}

// subsets yields every subset of s.
func (s set) subsets(yield func(set) bool) {
	for sub := s; yield(sub) && sub != 0; sub = (sub - 1) & s {
	}
}

// config is a group's membership and witness list.
type config struct {
	voters, outgoing set
	former           set // the voter that the last change removed, which may not know that yet
	witnesses        set
	list             int // the id of the witness list
}

func (c config) voting() set { return c.voters | c.outgoing }

func (c config) majority(s set) bool {
	return 2*(s&c.voters).size() > c.voters.size() && (c.outgoing == 0 || 2*(s&c.outgoing).size() > c.outgoing.size())
}

// onlyLeaver reports whether s has the voter that an exchange removes, and not the one that it adds.
func (c config) onlyLeaver(s set) bool { return s.within(c.outgoing) && !s.within(c.voters) }

// writeQuorum is how many witnesses must take a term or a record, and readQuorum how many a starting member must hear.
func (c config) writeQuorum() int { return (c.witnesses.size() + 1) / 2 }
func (c config) readQuorum() int  { return c.witnesses.size() - c.writeQuorum() + 1 }

// entry packs a term, its author, and whether it moves the group on to the next config.
type entry uint8

func newEntry(term uint8, author int, changes bool) entry {
	e := entry(term<<4) | entry(author<<1)
	if changes {
		e |= 1
	}
	return e
}

func (e entry) term() uint8 { return uint8(e >> 4) }

type log struct {
	entries [maxEntries]entry
	length  uint8
}

func (l log) with(e entry) log {
	l.entries[l.length] = e
	l.length++
	return l
}

func (l log) prefix(length uint8) log {
	clear(l.entries[length:])
	l.length = length
	return l
}

func (l log) extends(other log) bool {
	return l.length >= other.length && l.prefix(other.length) == other
}

func (l log) termAt(index uint8) uint8 {
	if index == 0 {
		return 0
	}
	return l.entries[index-1].term()
}

// rank orders logs as Raft's elections do.
func (l log) rank() uint8 { return l.termAt(l.length)<<3 | l.length }

// changes counts the changes of config up to an index.
func (l log) changes(index uint8) (n int) {
	for _, e := range l.entries[:index] {
		n += int(e & 1)
	}
	return n
}

type record struct {
	term, seq, leader uint8
	inSync, lists     set
}

type register struct {
	term   uint8
	record record
}

func (r register) merge(other register) register {
	r.term = max(r.term, other.term)
	if cmp.Or(cmp.Compare(other.record.term, r.record.term), cmp.Compare(other.record.seq, r.record.seq)) > 0 {
		r.record = other.record
	}
	return r
}

type role uint8

const (
	follower role = iota
	candidate
	leader
	unproven // it has started on an old disk, and takes no Raft message
	informed // likewise, but it has read some registers
)

type member struct {
	term, commit uint8
	log          log
	floor        uint8 // the rank below which it backs no log
	mayVote      bool  // in its present term
	role         role
	doing
}

// doing is what a member forgets when its role changes.
type doing struct {
	votes set

	first         uint8              // the index of a leader's first entry
	logged, fresh [memberNodes]uint8 // all acknowledgments, and those sent since the leader last gave up waiting for someone
	waits         set
	sending       record
	took          set // the witnesses that have that record
	seq           uint8

	source  uint8    // the peer whose register a starting member has read
	covered set      // the lists of which it has heard enough
	learned register // what they held
}

type state struct {
	members   [memberNodes]member
	registers [allNodes]register
	committed log
	// What is left of each bound.
	writes, records, oldDisks uint8
}

// forgetUnread empties the registers once no member will read them again, which joins many states. That only adds moves, since a
// register can then do no more than refuse a record.
func (s *state) forgetUnread() {
	for i := range s.members {
		if s.members[i].role == unproven {
			return
		}
	}
	if s.oldDisks == 0 {
		clear(s.registers[:])
	}
}
