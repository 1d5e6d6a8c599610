package insync

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/witness"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A replica that starts assumes that its own disk is the one old disk, and so that all others are sound. If its disk is
// not old, the proof only costs time. So the peers that it asks need no proofs of their own.

// Position is the end of a log.
type Position struct{ Term, Index uint64 }

// Before reports whether a log that ends at p would lose an election to one that ends at other.
func (p Position) Before(other Position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

// Proof bounds what a replica may have forgotten. It may take part in its group once it has taken Term, provided that it gives no
// vote in that term, and backs no log that ends before Log, not even its own.
type Proof struct {
	Term uint64
	Log  Position
	// Shaky says that it rests on witnesses which may have restarted too. If their disks went back with the replica's, the peer that
	// they name may have been out of sync since. Only a voter that is away can then tell.
	Shaky bool
}

// Question asks the node at a place about the member there.
type Question struct {
	Group timeline.GroupID
	Place
	Revision uint64 // of the group's record, as far as the asker has heard
}

// Answer is what a replica says of itself.
type Answer struct {
	// Lost says that the node has lost the replica or set it aside, and that no other field is set. That node is then
	// taken to have the group's one bad disk.
	Lost    bool `json:",omitempty"`
	Term    uint64
	Log     Position
	Commit  uint64
	Leads   bool
	Members Memberships
	// Places and Revision are from its node's record of the group.
	Places   []Place
	Revision uint64
}

// newer reports whether a has the later log, or else knows more of it to be committed.
func (a Answer) newer(other Answer) bool {
	return other.Log.Before(a.Log) || a.Log == other.Log && a.Commit > other.Commit
}

// inquiry is what a starting replica has heard in one attempt.
type inquiry struct {
	self    uint64
	own     Answer
	answers map[uint64]Answer // by replica
	// A lone voter has no proof until it has a confirmed list of members.
	listed    []Place
	confirmed bool
}

// Prove makes one attempt to find a proof for the replica that own describes. It also returns the voters that did not
// answer. It takes the first proof that it finds or, if thorough is set, the one that demands the shortest log.
func (c Caller) Prove(own Answer, timeout time.Duration, thorough bool) (proof Proof, silent []uint64, found bool) {
	q := c.ask(own, own.Places, timeout, inquiry.settled)
	if places := q.places(); len(places) > len(own.Places) && !q.settled() {
		own.Places = places
		q = c.ask(own, places, timeout, inquiry.settled)
	}
	if q.alone() {
		q = c.askListed(q, timeout)
	}
	if found = q.allAnswered() || q.neverVoted(); found {
		proof = Proof{Term: q.term(), Log: q.withoutBystanders().newest().Log}
	}
	if !found || thorough {
		if other, ok := c.proveByWitnesses(q, timeout); ok && (!found || other.Log.Before(proof.Log)) {
			proof, found = other, true
		}
	}
	return proof, q.silent(), found
}

// askListed repeats a lone voter's inquiry with all the members that its group may have gained.
func (c Caller) askListed(q inquiry, timeout time.Duration) inquiry {
	listed, confirmed := c.Listed()
	if !every(listed, func(p Place) bool { return p.Replica == q.self || q.answered(p.Replica) }) {
		q.own.Places = slices.Concat(listed, those(q.own.Places, func(p Place) bool { return !slices.Contains(replicasAt(listed), p.Replica) }))
		q = c.ask(q.own, q.own.Places, timeout, inquiry.settled)
	}
	q.listed, q.confirmed = listed, confirmed
	return q
}

func replicasAt(places []Place) (ids []uint64) {
	for _, p := range places {
		ids = append(ids, p.Replica)
	}
	return ids
}

// ask questions the members at some places, until their answers are enough.
func (c Caller) ask(own Answer, places []Place, timeout time.Duration, enough func(inquiry) bool) inquiry {
	ids := those(replicasAt(places), func(id uint64) bool { return id != 0 && id != c.Replica })
	heard := func(answers map[uint64]Answer) inquiry { return inquiry{self: c.Replica, own: own, answers: answers} }
	return heard(sched.Poll(c.Runtime, ids, func(answers map[uint64]Answer) bool { return enough(heard(answers)) }, func(id uint64) (Answer, error) {
		place := places[slices.IndexFunc(places, func(p Place) bool { return p.Replica == id })]
		return rpc.CallJSON[Answer](c.Endpoint, place.Addr, rpc.KindProof, timeout, Question{c.Group, place, own.Revision})
	}))
}

// each returns the replica's own answer, and then the others in order of replica.
func (q inquiry) each() []Answer {
	all := []Answer{q.own}
	for _, id := range slices.Sorted(maps.Keys(q.answers)) {
		all = append(all, q.answers[id])
	}
	return all
}

// newest returns the answer with the latest log. Its memberships are the ones to go by, since the replica's own may be outdated.
func (q inquiry) newest() (newest Answer) {
	for _, a := range q.each() {
		if a.newer(newest) {
			newest = a
		}
	}
	return newest
}

// withoutBystanders leaves out the peers that stand for no election, since a proof that demanded their logs might never be met. It does
// so only where some other peer has every committed entry that they have:
//
//   - A learner that has not logged its promotion has never counted toward a majority.
//   - If a removed voter leaves three or more, two of those have each entry that it helped to commit. One of them is not this replica.
func (q inquiry) withoutBystanders() inquiry {
	kept := maps.Clone(q.answers)
	maps.DeleteFunc(kept, func(peer uint64, a Answer) bool {
		if len(a.Members) == 0 || slices.Contains(a.Members.Voters(), peer) {
			return false
		}
		learns := slices.ContainsFunc(a.Members, func(m durable.Membership) bool { return slices.Contains(m.Learners, peer) })
		return learns || slices.Contains(a.Members[0].Former, peer) && len(a.Members[0].Voters) >= 3
	})
	return inquiry{self: q.self, own: q.own, answers: kept}
}

func (q inquiry) term() (term uint64) {
	for _, a := range q.each() {
		term = max(term, a.Term)
	}
	return term
}

// places returns the replica's own places, and any others that its peers know of.
func (q inquiry) places() (places []Place) {
	for _, a := range q.each() {
		for _, p := range a.Places {
			if !slices.ContainsFunc(places, func(known Place) bool { return known.Replica == p.Replica && known.Node == p.Node }) {
				places = append(places, p)
			}
		}
	}
	return places
}

func (q inquiry) answered(id uint64) bool {
	_, ok := q.answers[id]
	return ok
}

// silent returns the other voters that have not answered. A voter that has just been removed counts, since it may not know that
// and still be elected. That is over once control has forgotten it.
func (q inquiry) silent() []uint64 {
	members := q.newest().Members
	needed := members.Voters()
	if len(members) > 0 {
		needed = append(needed, those(members[0].Former, func(id uint64) bool {
			return !slices.ContainsFunc(q.each(), func(a Answer) bool {
				return a.Revision >= members[0].Revision && !slices.ContainsFunc(a.Places, func(p Place) bool { return p.Replica == id })
			})
		})...)
	}
	if q.alone() {
		needed = sortedSet(append(needed, replicasAt(q.listed)...))
	}
	return those(needed, func(id uint64) bool { return id != q.self && !q.answered(id) })
}

// allAnswered reports whether every other voter has answered. Whatever the replica voted for or acknowledged came from
// one of them.
func (q inquiry) allAnswered() bool {
	return len(q.newest().Members) > 0 && len(q.silent()) == 0 && (q.confirmed || !q.alone())
}

// alone reports whether the replica may have been the only voter. It could then change the members with no other voter's knowledge.
func (q inquiry) alone() bool {
	return slices.ContainsFunc(q.newest().Members, func(m durable.Membership) bool { return slices.Equal(m.Voting(), []uint64{q.self}) })
}

// neverVoted reports whether a leader and a majority show that the replica has never had a vote, so that nothing rests on it.
func (q inquiry) neverVoted() bool {
	newest := q.newest()
	led := slices.ContainsFunc(q.each(), func(a Answer) bool { return a.Leads && a.Term == q.term() && a.Log == newest.Log })
	return led && newest.Members.all(func(m durable.Membership) bool {
		return !slices.Contains(m.Voting(), q.self) && !slices.Contains(m.Former, q.self) &&
			m.Majority(func(id uint64) bool { return q.answered(id) && !q.answers[id].Lost })
	})
}

// settled reports whether no further answer is needed. A lone voter waits for all answers, since its group may have
// grown.
func (q inquiry) settled() bool {
	return q.allAnswered() && len(q.newest().Members.Voters()) > 1 || q.neverVoted()
}

// proveByWitnesses reads the witnesses and the nodes of the peers that have answered, and then asks those peers again. The order
// matters: a peer may have been behind until just before the record named it.
func (c Caller) proveByWitnesses(first inquiry, timeout time.Duration) (best Proof, found bool) {
	members, places := first.newest().Members, first.places()
	peers := those(places, func(p Place) bool { return first.answered(p.Replica) && !first.answers[p.Replica].Lost })
	witnesses := those(places, func(p Place) bool { return slices.Contains(members.Witnesses(), p.Node) && p.Node != c.Node })
	if len(peers) == 0 || len(witnesses) == 0 {
		return best, false
	}
	kept := c.exchange(slices.Concat(witnesses, peers), witness.State{}, timeout, func(kept map[string]witness.State) bool {
		return covers(kept, members) && every(peers, func(p Place) bool { return isKey(kept, p.Node) })
	})
	var state witness.State
	for _, node := range slices.Sorted(maps.Keys(kept)) {
		state = state.Merge(kept[node])
	}
	sources := those(peers, func(p Place) bool { return isKey(kept, p.Node) && slices.Contains(state.Record.InSync, p.Replica) })
	if !covers(kept, members) {
		return best, false
	}
	q := c.ask(first.own, sources, timeout, func(inquiry) bool { return false })
	for _, source := range sources {
		pair := inquiry{self: q.self, own: q.own, answers: map[uint64]Answer{source.Replica: q.answers[source.Replica]}}
		newest := pair.newest()
		valid := len(q.answers[source.Replica].Members) > 0 && covers(kept, newest.Members) && c.vouches(state.Record, source.Replica, q.self, newest.Members)
		if valid && !pair.alone() && (!found || newest.Log.Before(best.Log)) {
			best, found = Proof{max(state.Term, q.term()), newest.Log, !covers(upToDate(kept), newest.Members)}, true
		}
	}
	return best, found
}

// upToDate returns the states that cannot be from an old disk. The cold store does not tell of its starts, so its state always can.
func upToDate(kept map[string]witness.State) map[string]witness.State {
	kept = maps.Clone(kept)
	maps.DeleteFunc(kept, func(name string, state witness.State) bool { return state.Restart != 0 || cluster.IsColdWitness(name) })
	return kept
}

func isKey(kept map[string]witness.State, node string) bool {
	_, ok := kept[node]
	return ok
}

// covers reports whether a read quorum of each witness list has answered. A witness counts only with a record that was made for
// that list. One that has been emptied, or was on the list before, may lack the records since.
func covers(kept map[string]witness.State, members Memberships) bool {
	return members.all(func(m durable.Membership) bool {
		return len(those(m.Witnesses, func(node string) bool { return slices.Contains(kept[node].Record.Lists, m.WitnessList) })) >= readQuorum(m)
	})
}

// vouches reports whether the log of peer, which the record names, covers every entry that may depend on the replica
// self. The peer has all that is committed, but entries that self acknowledged before it stopped may be committed
// later. That is harmless in three cases: the peer is the leader, and so has them; self was the leader, so none will
// be; or the record names a majority without self. During an exchange, a majority of the former voters will do for one of those. No leader
// is elected without them until it ends, and by then the newcomer is in sync, or the acknowledgments of self have ceased to count.
func (c Caller) vouches(record witness.Record, peer, self uint64, members Memberships) bool {
	return members.all(func(m durable.Membership) bool {
		electors := m
		if slices.Contains(m.Outgoing, self) {
			electors = durable.Membership{Voters: m.Outgoing}
		}
		others := electors.Majority(func(id uint64) bool { return id != self && slices.Contains(record.InSync, id) })
		return slices.Contains(m.Voting(), peer) && (record.Leader == peer || record.Leader == self || others)
	})
}
