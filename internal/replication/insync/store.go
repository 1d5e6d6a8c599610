package insync

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/witness"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Outcome is how an attempt to store a term or a record ended.
type Outcome struct {
	Stored bool
	// Silent are the voters whose nodes did not take it, unless it is stored.
	Silent []uint64
	// Outranked is the term of a record that a node keeps in place of the one offered, or 0.
	Outranked uint64
}

// Store offers a term or a record to the witnesses and to the voters' nodes. It is stored once a write quorum of each witness
// list has it, or all voters do. A starting replica reads both enough witnesses and its peer's node, so it finds it either way.
func (c Caller) Store(members Memberships, places []Place, offer witness.State, timeout time.Duration) Outcome {
	voters, witnesses := members.Voters(), members.Witnesses()
	places = those(places, func(p Place) bool { return slices.Contains(voters, p.Replica) || slices.Contains(witnesses, p.Node) })
	judge := func(kept map[string]witness.State) (o Outcome) {
		took := func(node string) bool {
			state, answered := kept[node]
			contested := offer.Record.Term != 0 && (state.Record.After(offer.Record) || state.Record.Leader != offer.Record.Leader)
			if answered && contested {
				o.Outranked = max(o.Outranked, state.Record.Term)
			}
			return answered && !contested
		}
		silent := those(voters, func(id uint64) bool {
			return !slices.ContainsFunc(places, func(p Place) bool { return p.Replica == id && took(p.Node) })
		})
		o.Stored = len(silent) == 0 || members.all(func(m durable.Membership) bool { return len(those(m.Witnesses, took)) >= writeQuorum(m) })
		if !o.Stored {
			o.Silent = silent
		}
		return o
	}
	return judge(c.exchange(places, offer, timeout, func(kept map[string]witness.State) bool { return judge(kept).Stored }))
}

// Errand asks another member to Store a record.
type Errand struct {
	Group   timeline.GroupID
	Members Memberships
	Offer   witness.State
	Timeout time.Duration
}

// StoreAnyWay is Store, and has each other voter try the same. A leader that is cut off from all but one follower can so go on
// until it has handed over.
func (c Caller) StoreAnyWay(members Memberships, places []Place, offer witness.State, timeout time.Duration) Outcome {
	ways := []Place{{}}
	ways = append(ways, those(places, func(p Place) bool { return p.Replica != c.Replica && slices.Contains(members.Voters(), p.Replica) })...)
	stored := func(outcomes map[Place]Outcome) bool {
		return slices.ContainsFunc(ways, func(way Place) bool { return outcomes[way].Stored })
	}
	outcomes := sched.Poll(c.Runtime, ways, stored, func(way Place) (Outcome, error) {
		if way == (Place{}) {
			return c.Store(members, places, offer, timeout), nil
		}
		return rpc.CallJSON[Outcome](c.Endpoint, way.Addr, rpc.KindErrand, timeout, Errand{c.Group, members, offer, timeout})
	})
	if stored(outcomes) {
		return Outcome{Stored: true}
	}
	return outcomes[Place{}]
}
