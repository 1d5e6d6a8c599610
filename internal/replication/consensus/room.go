package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Freeing space takes some, so a disk must never lose its last byte. Each node watches its own, and tells its leaders, so
// that none of this needs control. A group refuses points once most of its members are full. If it goes on without a
// full member, that one gets no more entries once half of its reserve is gone, and later copies a checkpoint that fits.

// room says how full a disk is, compared with the reserve of space that it should keep free.
type room uint64

const (
	roomy    room = iota
	full          // only the reserve is free, beside what checkpoints are owed
	overfull      // under half of the reserve is free, beside that
)

// tinyPart is how many times its size a tiny piece of work leaves free.
const tinyPart = 8

// A backlog is slight if the reserve is slightPart times its size.
const slightPart = 256

// space returns the size of the node's disk, and what is free of it. Both are 0 if they are unknown.
func (h *Host) space() cluster.Usage {
	free, total, err := h.FS.Space()
	if err != nil {
		return cluster.Usage{}
	}
	return cluster.Usage{DiskFree: free, DiskTotal: total}
}

// spaceLoop measures the disk's free space at each tick. It has a task of its own, since a disk that hangs may not
// answer.
func (h *Host) spaceLoop() {
	for ; ; sched.Sleep(h.Runtime, tickInterval) {
		usage, owed := h.space(), h.owed()
		h.free.Store(usage.DiskFree)
		h.owing.Store(owed)
		h.reserve.Store(usage.Reserve())
		h.size.Store(usage.DiskTotal)
		h.judgeRoom()
	}
}

// spend counts entries that go into the log, and will go into files too. A backlog can take a whole reserve between two measurements.
func (h *Host) spend(bytes int64) {
	h.free.Add(-bytes)
	h.owing.Add(bytes)
	h.judgeRoom()
}

func (h *Host) judgeRoom() {
	net, left := cluster.Usage{DiskFree: max(0, h.free.Load()-h.owing.Load()), DiskTotal: h.size.Load()}, roomy
	if net.DiskFree < net.Reserve()/2 {
		left = overfull
	} else if net.Full(h.full()) {
		left = full
	}
	h.left.Store(uint64(left))
}

// owed returns about how many bytes checkpoints have yet to write. An entry's points may be only in the log and in memory, and the log
// is freed only once they are in files too.
func (h *Host) owed() (bytes int64) {
	for _, r := range h.Replicas() {
		_, uncovered := r.storage.logBytes()
		bytes += uncovered + r.checkpointer.stateBytes.Load()
	}
	return bytes
}

// ReportedFree returns how many of a disk's free bytes control may count on. That is under the reserve for as long as the node takes the disk
// for full, since a report may miss the moment that made it so.
func (h *Host) ReportedFree(usage cluster.Usage) int64 {
	if h.full() {
		return max(0, min(usage.DiskFree, usage.Reserve()-1))
	}
	return usage.DiskFree
}

// fits reports whether the disk can take some bytes of a copy. What is then free must be at least the share keepFree of the
// reserve, or the size of the whole copy if that is less. So a disk that something else has filled still takes small copies.
func (h *Host) fits(bytes int, keepFree float64, whole int64) bool {
	usage := h.space()
	left := usage.DiskFree - int64(bytes)
	return usage.DiskTotal == 0 || left >= min(int64(keepFree*float64(usage.Reserve())), whole) && (keepFree == 0 || h.leavesLogRoom(left, whole))
}

// grants is fits for bytes that are about to be written. Other copies cannot count on them meanwhile.
func (h *Host) grants(bytes int, keepFree float64, whole int64) bool {
	fits := h.fits(bytes, keepFree, whole)
	if fits {
		h.owing.Add(int64(bytes))
	}
	return fits
}

// leavesLogRoom reports whether a copy or a backlog of some size may leave so few bytes free. All of a node's groups need it at the same
// moment when a peer dies. So only a tiny one may take of what checkpoints are owed, or of the last part of the reserve.
func (h *Host) leavesLogRoom(left, size int64) bool {
	return left >= min(h.kept(lastReserve), tinyPart*size)
}

// kept returns what checkpoints are owed, and a share of the reserve.
func (h *Host) kept(share float64) int64 {
	return h.owing.Load() + int64(share*float64(h.reserve.Load()))
}

// Sparing returns a view of the node's disk whose free space is only what work that can wait, such as a merge, may count on.
func (h *Host) Sparing(fs disk.FS) disk.FS { return sparingFS{fs, h} }

type sparingFS struct {
	disk.FS
	host *Host
}

func (s sparingFS) Space() (free, total int64, err error) {
	free, total, err = s.FS.Space()
	return max(free-s.host.kept(leastReserve), free/tinyPart), total, err
}

// takes reports whether a full disk has room for the entries of m, and for the estimated backlog behind them. A
// group that needs such a member again sends it all that it has missed, and taking only a part of that would be
// useless.
func (h *Host) takes(m *pb.Message) bool {
	if m.GetType() != pb.MsgApp || len(m.Entries) == 0 {
		return true
	}
	var bytes int64
	for _, e := range m.Entries {
		bytes += int64(len(e.Data))
	}
	count := int64(len(m.Entries))
	backlog := bytes * max(count, int64(m.GetCommit())-int64(m.GetIndex())) / count
	queued, _ := h.wal.Backlog()
	const writes = 2 // in the log, and then in files
	left := h.free.Load() - queued - writes*backlog
	// A stream of appends that are each small beside what is free would use up what checkpoints are owed.
	slight := backlog <= h.reserve.Load()/slightPart
	return h.leavesLogRoom(left, backlog) && (slight || left >= h.kept(0))
}

// lacksRoom reports whether the replica cannot catch up, or be rid of a damaged file, on this disk. It needs the replica's lock.
func (f *Files) lacksRoom() bool {
	r := f.r
	return r.peers.isOverfull(r.ID) || f.copyRefused && r.machine == nil || slices.Contains(f.folder.Damaged(), f.roomWait.file)
}

func (h *Host) room() room { return room(h.left.Load()) }

// full reports whether the node's disk is down to its reserve.
func (h *Host) full() bool { return h.room() >= full }
