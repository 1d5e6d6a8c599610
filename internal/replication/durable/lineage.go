package durable

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// Raft takes two entries with the same index and term to be the same. That fails once a majority
// has lost entries: a term can then recur, and two logs can commit different entries at one index.
// So the first entry of each leadership holds a random id. Two logs agree up to an index if the
// same leadership made their entries at it.

const (
	// EntryOrdinary is the type of an entry for the state machine, as the Raft library numbers it.
	EntryOrdinary = 0
	// EntryLeadership is the type of a leadership's first entry, whose data is its id. The library has no type 3, and
	// treats it as an ordinary entry.
	EntryLeadership = 3
	// MaxLineage is how many leaderships a lineage lists at most.
	MaxLineage = 1024
	// forgotten is the id of a placeholder at the start of a lineage, which stands for all the
	// leaderships that it no longer lists.
	forgotten = 1
)

// Floors say which times the entries after some place in a log can still change. Both only rise along a log.
type Floors struct {
	// Floor is the time below which those entries store no point in the open window. They may still add points to closed time.
	Floor int64 `json:",omitempty"`
	// Final is the time below which they store no point at all, so a loss of those entries begins there. Earlier releases did not record it.
	Final int64 `json:",omitempty"`
}

// Max returns the higher Floor and the higher Final of the two.
func (f Floors) Max(other Floors) Floors {
	return Floors{max(f.Floor, other.Floor), max(f.Final, other.Final)}
}

// Leadership is one member's time as the leader. Entries from before the first have the id 0.
type Leadership struct {
	ID, Term uint64
	First    uint64 // the index of its first entry
	// Floors are the machine's floors when the leadership began, or 0 until its first entry has been applied.
	Floors
}

// Lineage lists the leaderships of a log, oldest first. It is never changed in place.
type Lineage []Leadership

// Two bits of a leadership's id say whether it is seamless. Programs from before those bits never drew such an id.
const seamBits, seamlessBits = 6, 4

// LeadershipID turns a random number into the data of a leadership's first entry.
func LeadershipID(random uint64, seamless bool) []byte {
	id := random | 2
	if seamless {
		id = id&^seamBits | seamlessBits
	}
	return binary.LittleEndian.AppendUint64(nil, id)
}

// A leadership is blind if the low bits of its id are these. Programs before cluster.FormatDoubts never drew such an id.
const blindMask, blindBits = 14, 8

// BlindLeadershipID is LeadershipID for a leadership that is Blind.
func BlindLeadershipID(random uint64) []byte {
	return binary.LittleEndian.AppendUint64(nil, random&^blindMask|blindBits)
}

// Blind reports whether none who elected the leader had followed a leader of its lineage since they started, or only witnesses that had
// restarted too said that those who had were in sync. If all those disks are old copies, only the other
// members know what the group had acknowledged.
func (l Leadership) Blind() bool { return l.ID&blindMask == blindBits }

// Seamless reports whether all who elected the leader had followed a leader of its lineage since they started. A member can
// forget only while it is stopped, so the entries that such a leadership replaces were never committed.
func (l Leadership) Seamless() bool { return l.ID&seamBits == seamlessBits }

// Disowns reports whether the entries of another log after the index parting are known never to
// have been committed. That is so if the leadership that replaced them is seamless, and was elected
// after the last of them was made.
func (l Lineage) Disowns(other Lineage, parting uint64) bool {
	replacing := l.UpTo(parting + 1).Newest()
	return replacing.Seamless() && replacing.Term > other.Newest().Term
}

// FirstSeam returns the Final of the first leadership that may have replaced committed entries. The group's very first, which
// begins at index 2, had none to replace.
func (l Lineage) FirstSeam() int64 {
	if i := slices.IndexFunc(l, func(r Leadership) bool { return !r.Seamless() && r.First != 2 }); i >= 0 {
		return l[i].Final
	}
	return math.MaxInt64
}

// Lists reports whether the lineage has the leadership with an id.
func (l Lineage) Lists(id uint64) bool { return l.Index(id) >= 0 }

// Index returns the position of the leadership with an id, or -1.
func (l Lineage) Index(id uint64) int {
	return slices.IndexFunc(l, func(r Leadership) bool { return r.ID == id })
}

// UpTo returns the leaderships that began at or before an index.
func (l Lineage) UpTo(index uint64) Lineage {
	for len(l) > 0 && l[len(l)-1].First > index {
		l = l[:len(l)-1]
	}
	return l
}

// Newest returns the last leadership, or the zero one if there is none.
func (l Lineage) Newest() Leadership {
	if len(l) == 0 {
		return Leadership{}
	}
	return l[len(l)-1]
}

// ContestedFrom returns the first index at which another log may have put an entry in place of this one's, if its leader is no older
// than that of the entry at known. A term that this lineage skips may have had a leader that lacked anything after known.
func (l Lineage) ContestedFrom(known uint64) uint64 {
	earlier := l.UpTo(known)
	switch later := l[len(earlier):]; {
	case len(earlier) == 0 || l.Forgot(known):
	case len(later) == 0:
		return math.MaxUint64
	case l.Newest().Term == earlier.Newest().Term+uint64(len(later)):
		return later[0].First
	}
	return known + 1
}

// Stamp names the log's entry at an index.
func (l Lineage) Stamp(index uint64) cluster.Stamp {
	return cluster.Stamp{Leadership: l.UpTo(index).Newest().ID, Index: index}
}

// Allows reports whether a log of this lineage is known to hold the entry, provided that it is long enough. Every log
// starts with the same index 1.
func (l Lineage) Allows(s cluster.Stamp) bool {
	return s.Index <= 1 || s.Leadership != forgotten && l.Stamp(s.Index) == s
}

// Denies reports whether a log of this lineage is known to lack the entry.
func (l Lineage) Denies(s cluster.Stamp) bool {
	return !l.Allows(s) && !l.Forgot(s.Index)
}

// Forgot reports whether the lineage no longer lists the leadership that made the entry at an index.
func (l Lineage) Forgot(index uint64) bool { return l.Stamp(index).Leadership == forgotten }

// Put returns the lineage of the log after e has replaced all entries from its index on.
func (l Lineage) Put(e wal.Entry) Lineage {
	l = l.UpTo(e.Index - 1)
	if e.Type != EntryLeadership || len(e.Data) != 8 {
		return l
	}
	l = slices.Concat(l, Lineage{{ID: binary.LittleEndian.Uint64(e.Data), Term: e.Term, First: e.Index}})
	if len(l) <= MaxLineage {
		return l
	}
	return slices.Concat(Lineage{{ID: forgotten}}, l[len(l)-MaxLineage+1:])
}

// WithFloors returns l with the floors that the same leaderships have in other.
func (l Lineage) WithFloors(other ...Leadership) Lineage {
	l = slices.Clone(l)
	for _, known := range other {
		if i := l.Index(known.ID); i >= 0 {
			l[i].Floors = l[i].Max(known.Floors)
		}
	}
	return l
}

// Clashes reports whether the two logs had different leaderships in one term.
func (l Lineage) Clashes(other Lineage) bool {
	return slices.ContainsFunc(l, func(own Leadership) bool {
		return !other.Lists(own.ID) && slices.ContainsFunc(other, func(theirs Leadership) bool {
			return theirs.Term == own.Term && !l.Lists(theirs.ID)
		})
	})
}

// Common returns the index, at most limit, up to which two logs are known to agree. That is the limit, or the index just
// before a leadership began.
func (l Lineage) Common(other Lineage, limit uint64) (index uint64) {
	for _, r := range slices.Concat(Lineage{{First: limit + 1}}, l, other) {
		if end := r.First - 1; end > index && end <= limit && l.Allows(other.Stamp(end)) {
			index = end
		}
	}
	return index
}

// FloorsAfter returns floors that hold for all the entries after an index.
func (l Lineage) FloorsAfter(index uint64) (floors Floors) {
	for _, r := range l.UpTo(index + 1) {
		floors = floors.Max(r.Floors)
	}
	return floors
}
