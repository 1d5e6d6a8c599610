package insync

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/witness"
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
			rival := offer.Record.Term != 0 && (state.Record.After(offer.Record) || state.Record.Leader != offer.Record.Leader)
			if answered && rival {
				o.Outranked = max(o.Outranked, state.Record.Term)
			}
			return answered && !rival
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
