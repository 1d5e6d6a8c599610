package consensus

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

const (
	// cacheBytes is how much of a replica's newest committed entries stays in memory. Older ones are read
	// back from the write-ahead log, for a follower or a state machine that lags.
	cacheBytes = 8 << 20
	// diskReadBytes is the usual read of the log for a follower that lags.
	diskReadBytes = 256 << 10
	// quietGroupAfter is longer than the gaps between the entries of a group under load.
	quietGroupAfter = 90 * time.Millisecond
	// slotBytes is what an entry counts for beside its data.
	slotBytes = 64
	// An entry counts as lost once it has failed its checksum, or its reads have failed, for this long.
	checksumPatience  = time.Second
	readErrorPatience = 30 * time.Second
)

type slot struct {
	term uint64
	kind uint8
	size uint32
	pos  wal.Position
	data []byte // nil if it is not cached, which only an ordinary entry can be
}

// storedSlot returns the slot of an entry that is on the disk.
func storedSlot(e wal.Entry, pos wal.Position) slot {
	s := slot{term: e.Term, kind: e.Type, size: pos.Size, pos: pos}
	if !s.ordinary() {
		s.data = bytes.Clone(e.Data)
	}
	return s
}

// entry returns the slot's entry, with whatever data is cached.
func (s slot) entry(index uint64) wal.Entry {
	return wal.Entry{Index: index, Term: s.term, Type: s.kind, Data: s.data}
}

// ordinary reports whether the entry is for the machine.
func (s *slot) ordinary() bool { return pb.EntryType(s.kind) == pb.EntryNormal }

// cachedBytes returns how much evicting the slot would free.
func (s *slot) cachedBytes() int64 {
	if !s.ordinary() {
		return 0
	}
	return int64(len(s.data))
}

// raftLog indexes one replica's entries in the shared log. An entry is listed as soon as its write is queued.
type raftLog struct {
	readFor        uint64 // the last index when old entries were last asked for a follower
	base, baseTerm uint64 // the entry before slots[0]
	slots          []slot
	evicted        uint64 // no entry up to this index is cached
	cached         int64
}

func (l *raftLog) last() uint64 { return l.base + uint64(len(l.slots)) }

func (l *raftLog) at(index uint64) *slot { return &l.slots[index-l.base-1] }

// put stores an entry in place of all those from its index on. One that does not touch the entries held
// starts the log anew, which happens only in replay, after segments were released.
func (l *raftLog) put(index uint64, s slot) {
	if index <= l.base || index > l.last()+1 {
		*l = raftLog{base: index - 1}
	}
	for _, replaced := range l.slots[index-l.base-1:] {
		l.cached -= replaced.cachedBytes()
	}
	l.slots = append(l.slots[:index-l.base-1], s)
	l.cached += s.cachedBytes()
}

// evict drops the cached data of the oldest entries, up to the index durable, until at most limit bytes are cached.
func (l *raftLog) evict(durable uint64, limit int64) {
	for l.evicted = max(l.evicted, l.base); l.cached > limit && l.evicted < durable; {
		l.evicted++
		if s := l.at(l.evicted); s.ordinary() {
			l.cached -= s.cachedBytes()
			s.data = nil
		}
	}
}

// compact forgets the entries up to index.
func (l *raftLog) compact(index uint64) {
	if index > l.base {
		l.evict(index, 0)
		l.base, l.baseTerm, l.slots = index, l.at(index).term, slices.Clone(l.slots[index-l.base:])
	}
}

func (l *raftLog) term(index uint64) (uint64, error) {
	switch {
	case index < l.base:
		return 0, raft.ErrCompacted
	case index > l.last():
		return 0, raft.ErrUnavailable
	case index == l.base:
		return l.baseTerm, nil
	}
	return l.at(index).term, nil
}

// unreadable remembers since when reads of entries have failed.
type unreadable struct {
	mu    sync.Mutex
	since map[wal.Position]time.Duration
}

// note records how a read went, and returns for how long reads of that entry have failed.
func (u *unreadable) note(pos wal.Position, err error, now time.Duration) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	if err == nil {
		delete(u.since, pos)
		return 0
	}
	if u.since == nil {
		u.since = map[wal.Position]time.Duration{}
	}
	u.since[pos] = cmp.Or(u.since[pos], now)
	return now - u.since[pos]
}

// storage reads a replica's entries back from the shared log, and keeps them from pinning it. It implements raft.Storage, whose
// methods the library calls with the replica's lock held.
type storage struct {
	r           *Replica
	failedReads unreadable
	feeder      feeder

	// The replica's lock guards these.
	collecting bool          // the library is collecting committed entries, and needs no ordinary entry's data
	restUntil  time.Duration // no entry is read from the disk for a follower before this
	// sentOldAt is when committed entries last went to a follower.
	sentOldAt time.Duration
}

// load returns a slot's data, or false if the caller should try again. An entry that stays unreadable is lost, and
// the replica stands aside.
func (s *storage) load(entry slot) ([]byte, bool) {
	r := s.r
	if entry.data != nil || entry.size == 0 {
		return entry.data, true
	}
	data, err := r.host.wal.Read(entry.pos)
	patience := readErrorPatience
	if durable.IsDamage(err) {
		patience = checksumPatience
	}
	if s.failedReads.note(entry.pos, err, r.host.Runtime.Elapsed()) > patience {
		r.standAside(quarantine.Doubt{Reason: err.Error()})
	}
	return data, err == nil
}

func (s *storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.r.hard.Term), Vote: new(s.r.hard.Vote), Commit: new(s.r.hard.Commit)},
		snapshotOf(s.r.note.Checkpoint).Metadata.ConfState, nil
}

func (s *storage) FirstIndex() (uint64, error) { return s.r.log.base + 1, nil }

func (s *storage) LastIndex() (uint64, error) { return s.r.log.last(), nil }

func (s *storage) Term(index uint64) (uint64, error) { return s.r.log.term(index) }

// Entries leaves out the data of ordinary entries unless they are for a follower. The library's other
// readers look only for changes of membership, and the state machine reads the log at its own pace.
func (s *storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= s.r.log.base {
		return nil, raft.ErrCompacted
	}
	sending, now, size := s.r.leading && !s.collecting, s.r.host.Runtime.Elapsed(), uint64(0)
	first := s.r.log.at(lo)
	// Live writes wait for the lock during a read of the disk. So it is short, and followed by as long a rest.
	fromDisk, old := sending && len(first.data) < int(first.size), sending && lo <= s.r.committed
	if fromDisk || old {
		if maxSize = min(maxSize, s.allowance(now, fromDisk)); maxSize == 0 {
			return nil, nil // the next acknowledgment, proposal or heartbeat asks again
		}
	}
	var entries []*pb.Entry
	for index := lo; index < hi && (index == lo || size < maxSize); index++ {
		held := *s.r.log.at(index)
		e := &pb.Entry{Index: new(index), Term: new(held.term), Type: pb.EntryType(held.kind).Enum()}
		if !held.ordinary() || sending {
			data, ok := s.load(held)
			if !ok {
				break
			}
			e.Data = data
		}
		size += uint64(len(e.Data)) + slotBytes
		entries = append(entries, e)
	}
	if fromDisk {
		s.restUntil = 2*s.r.host.Runtime.Elapsed() - now
	}
	if old {
		s.sentOldAt = now
		s.r.host.uplink.NoteLog(int(size), now)
	} else if sending {
		s.r.host.uplink.NoteLive(int(size))
	}
	return entries, nil
}

// allowance returns how many bytes of committed entries may now go to a follower. When the node has no capacity to
// spare, each new entry still allows twice its own size, so the follower catches up however busy the leader is. For entries
// on the disk, that holds while it is the group's turn.
func (s *storage) allowance(now time.Duration, fromDisk bool) (bytes uint64) {
	r := s.r
	if last := r.log.last(); last != r.log.readFor {
		r.log.readFor, bytes = last, 2*(uint64(r.log.at(last).size)+slotBytes)
	}
	if fromDisk && s.doesWithoutLaggards() && !r.host.feeding.allows(&s.feeder, now) && r.host.Scheduler.Tight() {
		bytes = 0
	}
	// A full node sends no more than that, unless the group is too quiet for its new entries to let old ones go.
	full := now < s.sentOldAt+quietGroupAfter && r.host.Scheduler.Tight()
	if bytes >= diskReadBytes || s.doesWithoutLaggards() && (full || !r.host.uplink.MaySendLog(now)) {
		return bytes
	}
	if !fromDisk || now >= s.restUntil && r.host.Scheduler.MaySend(diskReadBytes) {
		return diskReadBytes
	}
	return bytes
}

// doesWithoutLaggards reports whether a data group has a working majority that has all its committed entries.
func (s *storage) doesWithoutLaggards() bool {
	r, gate := s.r, s.r.recorder.gate
	return r.Group != cluster.ControlGroup && gate != nil && r.conf().Majority(func(id uint64) bool {
		return id == r.ID || gate.Logged(id) >= r.hard.Commit && r.peers.logs(id) && !r.peers.disconnected(id)
	})
}

// Snapshot only tells a follower to come and copy the checkpoint.
func (s *storage) Snapshot() (*pb.Snapshot, error) {
	// A follower refuses a snapshot from before it was added.
	if added := s.r.confs[len(s.r.confs)-1].index; s.r.note.Checkpoint.Index < added {
		s.r.checkpointer.want(added)
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return snapshotOf(s.r.note.Checkpoint), nil
}

func snapshotOf(c durable.Checkpoint) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		Index: new(c.Index), Term: new(c.Term),
		ConfState: &pb.ConfState{
			Voters: slices.Clone(c.Conf.Voters), Learners: slices.Clone(c.Conf.Learners), VotersOutgoing: slices.Clone(c.Conf.Outgoing),
		},
	}}
}
