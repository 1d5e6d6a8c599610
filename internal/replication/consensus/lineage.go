package consensus

import (
	"encoding/binary"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// Raft takes two entries of one index and term for the same. That fails once a majority has forgotten: a term can
// then recur, and two logs can commit different entries at one index. So the first entry of each leadership holds a
// random id. Two logs agree up to an index if the same leadership made their entries at it.

const (
	// entryReign is the type of a leadership's first entry, whose data is its id. The library has no type 3, and
	// treats it as an ordinary entry.
	entryReign = 3
	// A lineage lists reignsKept reigns. Before cluster format 2, a node passes on only firstReignsKept of them.
	reignsKept, firstReignsKept = 1024, 64
	// forgotten is the id of a first reign that stands for all those that a lineage no longer lists.
	forgotten = 1
	// silentTicks is how long a follower may say nothing before heartbeats carry the lineage again.
	silentTicks = 2
)

// reign is one leadership. Entries from before the first have the id 0.
type reign struct {
	ID, Term uint64
	First    uint64 // the index of its first entry
	// Floor is the machine's when the reign began, or 0 until that entry has been applied.
	Floor int64 `json:",omitempty"`
}

// lineage lists the reigns of a log, oldest first. It is never changed in place.
type lineage []reign

// A member can forget only while it is stopped. So a reign is seamless if all who elected it had followed a leader of its lineage
// since they started: what it replaces was never committed. Two bits of its id say so, and no earlier program draws such an id.
const seamBits, seamlessBits = 6, 4

func (h *Host) newReignID(seamless bool) []byte {
	id := h.Runtime.Rand() | 2
	if seamless {
		id = id&^seamBits | seamlessBits
	}
	return binary.LittleEndian.AppendUint64(nil, id)
}

func (r reign) seamless() bool { return r.ID&seamBits == seamlessBits }

// disowns reports whether another log's entries after the index at which the two part are known never to have been committed. The
// reign that replaced them can vouch for that only if it was elected after the last of them was made.
func (l lineage) disowns(other lineage, parting uint64) bool {
	replacing := l.upTo(parting + 1).newest()
	return replacing.seamless() && replacing.Term > other.newest().Term
}

// firstSeam returns the floor of the first reign that may have replaced committed entries. The group's very first had none before it.
func (l lineage) firstSeam() int64 {
	if i := slices.IndexFunc(l, func(r reign) bool { return !r.seamless() && r.First != 2 }); i >= 0 {
		return l[i].Floor
	}
	return math.MaxInt64
}

// watched reports whether a member that has last followed some reign has run since before this log's end.
func (l lineage) watched(following uint64) bool { return l.index(following) >= 0 }

// upTo returns the reigns that began at or before an index.
func (l lineage) upTo(index uint64) lineage {
	for len(l) > 0 && l[len(l)-1].First > index {
		l = l[:len(l)-1]
	}
	return l
}

// newest returns the zero reign if there is none.
func (l lineage) newest() reign {
	if len(l) == 0 {
		return reign{}
	}
	return l[len(l)-1]
}

func (l lineage) stamp(index uint64) cluster.Stamp {
	return cluster.Stamp{Reign: l.upTo(index).newest().ID, Index: index}
}

// allows reports whether a log of this lineage is known to hold the entry, provided that it is long enough. Every log
// starts with the same index 1.
func (l lineage) allows(s cluster.Stamp) bool {
	return s.Index <= 1 || s.Reign != forgotten && l.stamp(s.Index) == s
}

// denies reports whether a log of this lineage is known to lack the entry.
func (l lineage) denies(s cluster.Stamp) bool {
	return !l.allows(s) && l.stamp(s.Index).Reign != forgotten
}

// shortened returns the lineage with at most so many reigns.
func (l lineage) shortened(reigns int) lineage {
	if len(l) <= reigns {
		return l
	}
	return slices.Concat(lineage{{ID: forgotten}}, l[len(l)-reigns+1:])
}

// shareable returns as much of a lineage as every node's program can take.
func (h *Host) shareable(l lineage) lineage {
	if h.view.Load().Format < cluster.Format2 {
		return l.shortened(firstReignsKept)
	}
	return l
}

// put returns the lineage of the log once it has the slot at an index, and nothing after it.
func (l lineage) put(index uint64, s slot) lineage {
	l = l.upTo(index - 1)
	if s.kind != entryReign || len(s.data) != 8 {
		return l
	}
	return slices.Concat(l, lineage{{ID: binary.LittleEndian.Uint64(s.data), Term: s.term, First: index}}).shortened(reignsKept)
}

// withFloors returns l with the floors that the same reigns have in other.
func (l lineage) withFloors(other ...reign) lineage {
	l = slices.Clone(l)
	for _, known := range other {
		if i := l.index(known.ID); i >= 0 {
			l[i].Floor = max(l[i].Floor, known.Floor)
		}
	}
	return l
}

func (l lineage) index(id uint64) int {
	return slices.IndexFunc(l, func(r reign) bool { return r.ID == id })
}

// clashes reports whether the two logs had different leaderships in one term.
func (l lineage) clashes(other lineage) bool {
	return slices.ContainsFunc(l, func(own reign) bool {
		return other.index(own.ID) < 0 && slices.ContainsFunc(other, func(theirs reign) bool {
			return theirs.Term == own.Term && l.index(theirs.ID) < 0
		})
	})
}

// common returns the index, at most limit, up to which two logs are known to agree. That is the limit, or just before a reign.
func (l lineage) common(other lineage, limit uint64) (index uint64) {
	for _, r := range slices.Concat(lineage{{First: limit + 1}}, l, other) {
		if end := r.First - 1; end > index && end <= limit && l.allows(other.stamp(end)) {
			index = end
		}
	}
	return index
}

// floorAfter returns a time below which no entry after an index has stored a point.
func (l lineage) floorAfter(index uint64) (floor int64) {
	for _, r := range l.upTo(index + 1) {
		floor = max(floor, r.Floor)
	}
	return floor
}

// beginReign gives a new leader's first entry its id. The library has made that entry empty, and its log and its
// messages all point to the one that ready holds.
func (r *Replica) beginReign(ready raft.Ready) {
	term := ready.Entries[len(ready.Entries)-1].GetTerm()
	e := ready.Entries[slices.IndexFunc(ready.Entries, func(e *pb.Entry) bool { return e.GetTerm() == term })]
	e.Type, e.Data = pb.EntryType(entryReign).Enum(), r.host.newReignID(r.unwatched != term && r.lineage.watched(r.following))
	r.lineage = r.lineage.put(e.GetIndex(), slot{term: e.GetTerm(), kind: entryReign, data: e.Data})
	r.following = r.lineage.newest().ID
}

func fromLeader(m *pb.Message) bool {
	return m.GetType() == pb.MsgApp || m.GetType() == pb.MsgHeartbeat || m.GetType() == pb.MsgSnap
}

// lineageFor returns what a message must carry for its receiver to vet this leader. One that has restarted drops
// the leader's messages until it can, and so falls silent.
func (r *Replica) lineageFor(m *pb.Message) lineage {
	peer := r.heard[m.GetTo()]
	if fromLeader(m) && (peer.following != r.following || m.GetType() == pb.MsgHeartbeat && r.ticks-peer.at > silentTicks) {
		return r.host.shareable(r.lineage)
	}
	return nil
}

// vet reports whether a message may be taken. A replica follows a leader only once it has seen that the leader's
// log continues its own, and stands aside if it does not, or if that can no longer be told.
func (r *Replica) vet(m *pb.Message, leader remark) bool {
	if m.GetType() == pb.MsgVoteResp && !m.GetReject() && !r.lineage.watched(leader.following) {
		r.unwatched = max(r.unwatched, m.GetTerm())
	}
	switch {
	case !fromLeader(m) || m.GetTerm() < r.hard.Term || leader.following == r.following:
		return true
	case leader.following == r.lineage.newest().ID:
	case leader.lineage == nil:
		return false
	case r.lineage.clashes(leader.lineage) || !leader.lineage.allows(r.lineage.stamp(r.hard.Commit)):
		r.stopLocked()
		r.standAside(doubt{Reason: "its history and its leader's have parted", Sound: true})
		return false
	case r.mustKeepTail(m, leader.lineage):
		return false
	}
	r.following = leader.following
	return true
}
