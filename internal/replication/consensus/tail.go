package consensus

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// A replica learns that an entry is committed only after its write has been acknowledged. So the tail of its log, which a new
// leader is about to replace, may be the last copy of such a write, if a member has gone back to an old disk unseen. Unless that
// leader's leadership is seamless, this cannot be told from a tail that never had a majority. A tail is therefore kept as a copy, and
// salvaged. Its writes were answered as stored or as unknown, so either may be stored.

// tailPause is the wait after a failure to keep a tail.
const tailPause = 5 * time.Second

// mustKeepTail reports whether the replica must set its tail aside before it follows a leader. If so, it starts that in
// the background.
func (r *Replica) mustKeepTail(m *pb.Message, leader durable.Lineage) bool {
	h, last := r.host, r.lineage.Stamp(r.log.last())
	if r.Group == cluster.ControlGroup || leader.Allows(last) {
		return false
	}
	parting := max(r.lineage.Common(leader, last.Index), r.hard.Commit)
	tail := r.log.slots[parting-r.log.base:]
	if !slices.ContainsFunc(tail, func(s slot) bool { return s.ordinary() && s.size > 0 }) || h.full() && leader.Disowns(r.lineage, parting) ||
		h.Quarantine.HasTail(last) {
		return false
	}
	if r.keepingTail {
		return true
	}
	// A former leader must stop adding to it.
	_ = r.node.Step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: m.From, To: m.To, Term: m.Term})
	// The entries that it shares with this leader may yet be replaced by another, so they must not pass for committed ones.
	record := quarantine.Record{
		Doubt: quarantine.Doubt{Reason: "a new leader has replaced these last entries"}, Disk: h.marks.disk(), Lineage: r.lineage,
		Replica: r.note, Hard: durable.HardState{Commit: r.hard.Commit}, Reach: last.Index, End: last.Index, Unanswered: r.unanswered(),
	}
	record.Replica.ID = 0 // control must not take it for the member
	r.keepingTail, tail = true, slices.Clone(r.log.slots[r.hard.Commit-r.log.base:])
	h.Runtime.Go(func() {
		r.keepTail(record, tail)
		r.locked(func() { r.keepingTail = false })
	})
	return true
}

// keepTail stores the tail as a copy in the quarantine. If that fails, the leader's next message causes another
// attempt.
func (r *Replica) keepTail(record quarantine.Record, tail []slot) {
	for i, s := range tail {
		data, ok := r.storage.load(s)
		if !ok {
			return
		}
		record.Tail = append(record.Tail, wal.Entry{Index: record.Hard.Commit + 1 + uint64(i), Term: s.term, Type: s.kind, Data: data})
	}
	h := r.host
	h.roster.Acquire(1, sched.Forever)
	err := h.Quarantine.Keep(record)
	h.roster.Release(1)
	if err != nil {
		r.logger.Warn("cannot keep the entries that a new leader replaces yet", "error", err)
		sched.Sleep(h.Runtime, tailPause)
	}
}
