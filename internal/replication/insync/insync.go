// Package insync keeps one old disk from costing a group a committed entry. Raft assumes that a member never forgets. A member
// that returns on an old copy of its disk has forgotten entries and votes, and cannot tell that by itself. Three rules make up for it.
//
//   - A leader commits an entry only once every in-sync member has it. Before it goes on without a member, it stores a record of the
//     others at the group's witnesses. A Gate decides both.
//   - A candidate stores its term at the witnesses before it asks for votes. Caller.Store does that, and stores the records.
//   - A replica that starts takes no part until it has a Proof of what it may have forgotten, from all the other voters or from
//     the witnesses and one in-sync voter. Caller.Prove looks for one.
//
// A group without witnesses commits by a plain majority, so its replicas can only have their proofs from all the other voters.
// A log that names one voter shows nobody who would know what came after it. Such a voter asks all the members that control lists.
// Time decides when a leader goes on without a member and when a call is repeated, and never what is safe. model/insync checks the rules.
package insync

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/witness"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Memberships is the membership that a replica knows to be committed, and then each one that later entries of its log would
// bring. Any of them may be in force. It is empty for a replica that has yet to copy a checkpoint.
type Memberships []durable.Membership

// Voters returns all who vote in any of the memberships, in order.
func (ms Memberships) Voters() (ids []uint64) {
	for _, m := range ms {
		ids = append(ids, m.Voting()...)
	}
	return sortedSet(ids)
}

// Witnesses returns the nodes on any of the witness lists, in order.
func (ms Memberships) Witnesses() (names []string) {
	for _, m := range ms {
		names = append(names, m.Witnesses...)
	}
	return sortedSet(names)
}

// lists returns the ids of the witness lists.
func (ms Memberships) lists() (ids []uint64) {
	for _, m := range ms {
		ids = append(ids, m.WitnessList)
	}
	return sortedSet(ids)
}

// all reports whether there are memberships, and each of them meets a condition.
func (ms Memberships) all(holds func(durable.Membership) bool) bool {
	return len(ms) > 0 && every(ms, holds)
}

// writeQuorum is how many witnesses of a list must have a term or a record. Any readQuorum of them includes one of those.
func writeQuorum(m durable.Membership) int { return (len(m.Witnesses) + 1) / 2 }
func readQuorum(m durable.Membership) int  { return len(m.Witnesses) - writeQuorum(m) + 1 }

// Place says where a member or a witness runs.
type Place struct {
	Replica    uint64 `json:",omitempty"` // 0 for a witness
	Node, Addr string
	Disk       uint64 `json:",omitempty"` // that the member is bound to
}

// Caller makes one replica's calls to its group's witnesses and members.
type Caller struct {
	Runtime  sched.Runtime
	Endpoint *rpc.Endpoint
	Node     string // the replica's own
	Group    timeline.GroupID
	Replica  uint64
	Cold     *witness.Cold
	// Listed returns every member that may have had a vote when it was called, unless nothing beyond the replica's own disk confirms that.
	Listed func() (members []Place, confirmed bool)
	// CurrentRecord, if set, returns the replica's record once a majority has shown, after the call began, that it leads.
	CurrentRecord func() (record witness.Record, leads bool)
}

// Timeout returns how long to wait for answers after so many attempts in a row have failed. It grows, since links and disks may be slow.
func Timeout(failures int) time.Duration { return 500 * time.Millisecond << min(failures, 3) }

// exchange offers a state to the nodes at some places, and returns what they then keep, by name. It returns once that is enough.
func (c Caller) exchange(places []Place, offer witness.State, timeout time.Duration, enough func(map[string]witness.State) bool) map[string]witness.State {
	addrs := map[string]string{}
	var names []string
	for _, p := range places {
		if _, known := addrs[p.Node]; !known {
			addrs[p.Node], names = p.Addr, append(names, p.Node)
		}
	}
	return sched.Poll(c.Runtime, names, enough, func(name string) (witness.State, error) {
		if cluster.IsColdWitness(name) {
			return c.Cold.ExchangeAnyWay(c.Endpoint, addrs, name, c.Group, offer, max(timeout, witness.ColdTimeout))
		}
		state, err := witness.Exchange(c.Endpoint, addrs[name], name, c.Group, offer, timeout)
		isWitness := slices.ContainsFunc(places, func(p Place) bool { return p.Node == name && p.Replica == 0 })
		if state.Restart != 0 && offer.Record.Term != 0 && isWitness && c.CurrentRecord != nil {
			c.Runtime.Go(func() { c.bringUpToDate(addrs[name], name, state.Restart) })
		}
		return state, err
	})
}

// bringUpToDate lets a witness that has restarted know that it has the newest record. If that fails, the next record tries again.
func (c Caller) bringUpToDate(addr, name string, restart uint64) {
	if record, leads := c.CurrentRecord(); leads {
		_, _ = witness.Exchange(c.Endpoint, addr, name, c.Group, witness.State{Record: record, Restart: restart}, Timeout(1))
	}
}

func every[T any](items []T, holds func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !holds(item) })
}

func those[T any](items []T, holds func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !holds(item) })
}

func among[T comparable](items []T) func(T) bool {
	return func(item T) bool { return slices.Contains(items, item) }
}

func sortedSet[T cmp.Ordered](items []T) []T {
	slices.Sort(items)
	return slices.Compact(items)
}
