// Package durable defines what a node stores about its replicas: their checkpoints, memberships and lineages, the notes
// in the write-ahead log that hold those, and the folders of their files. docs/formats/consensus.md describes the encodings,
// which include the names of the fields here.
package durable

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// Replica is the durable record of a replica.
type Replica struct {
	Group timeline.GroupID
	ID    uint64
	// Stream tags the replica's entries in the shared log. Taking a new one discards them all at once.
	Stream     uint64
	Checkpoint Checkpoint
	RebuiltAt  int64 `json:",omitempty"` // as in the group's record when the replica began
}

// Inherited returns the record of the only voter of a rebuilt group, which takes over this
// replica's log and files.
func (r Replica) Inherited(group *cluster.Group, m *cluster.Member) Replica {
	r.ID, r.RebuiltAt, r.Checkpoint.Conf = m.Replica, group.RebuiltAt, Membership{Voters: []uint64{m.Replica}, Revision: m.Since}
	return r
}

// HardState is what Raft requires a replica to remember beside its entries.
type HardState struct{ Term, Vote, Commit uint64 }

// Checkpoint describes a state machine that has applied the log up to Index. The zero Checkpoint is that of
// a replica which waits for its first copy.
type Checkpoint struct {
	Index, Term uint64
	Since       uint64 // the index of the checkpoint that this one grew from
	Tally       uint64 // the sum of the counts of all entries up to Index
	Conf        Membership
	State       string   // the file that holds the machine's state; empty for a new machine
	Files       []string // all the files that it needs, State first
	Floors
	Lineage Lineage `json:",omitempty"`
}

// Membership is the members of a group as of some index.
type Membership struct {
	Voters, Learners []uint64
	// Outgoing are the voters from before an exchange that is under way. Until it ends, a decision needs most of them too.
	Outgoing []uint64 `json:",omitempty"`
	Revision uint64   // of the group's record that the last change was made for
	// Former is the voter that the last change removed, if any. It may not know that yet, and still be elected.
	Former []uint64 `json:",omitempty"`
	// Witnesses are the nodes that keep the record of in-sync members. WitnessList is a random id, drawn when they last changed.
	Witnesses   []string `json:",omitempty"`
	WitnessList uint64   `json:",omitempty"`
}

// Exchanging reports whether one voter is taking another's place, by Raft's joint consensus.
func (m Membership) Exchanging() bool { return len(m.Outgoing) > 0 }

// VotesOut reports whether the exchange that is under way ends a member's vote.
func (m Membership) VotesOut(id uint64) bool {
	return slices.Contains(m.Outgoing, id) && !slices.Contains(m.Voters, id)
}

// Voting returns the voters, including outgoing ones. The caller must not change the result.
func (m Membership) Voting() []uint64 {
	voting := slices.Clip(m.Voters)
	for _, id := range m.Outgoing {
		if !slices.Contains(voting, id) {
			voting = append(voting, id)
		}
	}
	return voting
}

// All returns those who have a vote, and then the learners.
func (m Membership) All() []uint64 { return slices.Concat(m.Voting(), m.Learners) }

// Majority reports whether counts holds for a majority of the voters and, during an exchange, of the outgoing voters
// too.
func (m Membership) Majority(counts func(id uint64) bool) bool {
	return cluster.Majority(m.Voters, m.Outgoing, counts)
}

// Identity is the history of a disk: one mark for the end of each earlier boot, and one for
// this boot.
type Identity struct {
	Name  string // of the node
	Boots []cluster.Mark
	Exposure
}

// Exposure is as in a cluster.Report.
type Exposure struct {
	RanOld   uint64   `json:",omitempty"`
	OldBoots []uint64 `json:",omitempty"`
}

// Disk returns the disk's id, or 0 if it has never been booted.
func (id Identity) Disk() uint64 {
	if len(id.Boots) == 0 {
		return 0
	}
	return id.Boots[0].Disk
}
