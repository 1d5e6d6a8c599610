// Package witness keeps, on every node, a small durable register for each group that asks it to. The register holds the
// group's highest term and its newest record of in-sync members. A replica that starts reads it to learn whether its
// own disk may lack committed entries. Package insync has the rules.
package witness

import (
	"cmp"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// Record names the members of a group that hold every committed entry.
type Record struct {
	Term, Seq uint64   // records are in order of Term, and then of Seq
	Leader    uint64   // the replica that made it
	InSync    []uint64 // replica ids
	Lists     []uint64 // the ids of the witness lists that it was sent to
}

// After reports whether r is newer than other.
func (r Record) After(other Record) bool {
	return cmp.Or(cmp.Compare(r.Term, other.Term), cmp.Compare(r.Seq, other.Seq)) > 0
}

// State is what a witness keeps for one group.
type State struct {
	Term   uint64 // the highest that a candidate or a record has named
	Record Record // the newest
	// Restart travels, but is not kept. A node that has started may be on an old disk, so its answers name that start until a leader has
	// brought it up to date. The leader does that by naming the start in an offer, once it has made sure that it still leads.
	Restart uint64 `json:",omitempty"`
}

// Merge returns the highest term of the two states and their records, and the newer record. If the records have the
// same Term and Seq, it keeps the one in s.
func (s State) Merge(other State) State {
	if other.Record.After(s.Record) {
		s.Record = other.Record
	}
	s.Term = max(s.Term, other.Term, s.Record.Term)
	return s
}

// covers reports whether merging other would change nothing.
func (s State) covers(other State) bool { return s.Term >= other.Term && !other.Record.After(s.Record) }

type request struct {
	Name  string // of the node that is meant
	Group timeline.GroupID
	Offer State `json:",omitzero"`
}

// Exchange merges offer into what the named node keeps for a group, and returns the result once that is durable.
// The zero State only reads. A node at addr that has another name refuses, but a store acts for the cold store.
func Exchange(ep *rpc.Endpoint, addr, name string, group timeline.GroupID, offer State, timeout time.Duration) (State, error) {
	return rpc.CallJSON[State](ep, addr, rpc.KindWitness, timeout, request{name, group, offer})
}
