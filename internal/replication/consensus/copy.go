package consensus

import (
	"cmp"
	"errors"
	"path"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/transfer"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// A replica that lacks files pulls them, outside Raft. The source pins nothing: files are named by their
// content, so if one vanishes in mid-copy the replica asks for the newer checkpoint and copies only what it
// has not got. That makes a copy resumable, from any peer.

// offer is a leader's word that this replica is too far behind for its log.
type offer struct {
	message *pb.Message
	addr    string
}

type copier struct {
	offer      *offer
	installing durable.Checkpoint // the copy that the library is being asked to restore
}

// takeOffer keeps a snapshot message until its checkpoint has been copied. It returns false for one that the
// library will answer from the log.
func (r *Replica) takeOffer(m *pb.Message, addr string) bool {
	if term, err := r.log.term(m.GetIndex()); m.GetIndex() <= r.hard.Commit || err == nil && term == m.GetLogTerm() {
		m.Snapshot = snapshotOf(durable.Checkpoint{Index: m.GetIndex(), Term: m.GetLogTerm(), Conf: r.conf()})
		return false
	}
	if m.GetTerm() >= r.hard.Term {
		r.offer, r.leaderCommit = &offer{m, addr}, max(r.leaderCommit, m.GetIndex())
		r.wake.Notify()
	}
	return true
}

// followOffer copies the leader's checkpoint, and restarts the log from it.
func (r *Replica) followOffer(o *offer) error {
	r.host.mending.Add(1)
	cp, err := r.copyOffered(o)
	r.host.mending.Add(-1)
	r.drive(func() {
		// The leader repeats its offer for as long as it stands.
		m := r.offer.message
		r.offer = nil
		if err == nil && slices.Contains(cp.Conf.All(), r.ID) {
			r.installing, m.Snapshot = cp, snapshotOf(cp)
			_ = r.node.Step(m)
		}
	})
	r.host.flush()
	r.host.writeAndWait()
	if err != nil {
		// Opening the old checkpoint would remove the files copied so far.
		r.await(2*offerTicks*tickInterval, r.isStopped)
	}
	return err
}

// copyOffered copies the checkpoint of an offer. The replica's own files stay meanwhile, unless the disk needs their room.
// The leader's history continues this replica's, so its files or the cold store have all that those hold.
func (r *Replica) copyOffered(o *offer) (durable.Checkpoint, error) {
	cp, err := r.image(o.addr, imageRequest{r.Files.caller(), o.message.GetIndex(), true})
	if err == nil {
		err = r.Files.folder.Complete(cp.Files, r.Files.until(r.isStopped, wholeReserve), r.Files.peer(o.addr))
	}
	if !errors.Is(err, transfer.ErrNoRoom) {
		return cp, err
	}
	return cp, cmp.Or(r.dropOutdated(cp), r.Files.folder.Complete(cp.Files, r.Files.until(r.isStopped, leastReserve), r.Files.peer(o.addr)))
}

// dropOutdated removes the files that cp does not name, unless that would add next to nothing to the disk's room.
func (r *Replica) dropOutdated(cp durable.Checkpoint) error {
	const leastGain = 8 // one part in this many of what is free
	names, err := r.host.FS.List(r.dir)
	names = slices.DeleteFunc(names, func(name string) bool { return name == r.list || slices.Contains(cp.Files, name) })
	if leastGain*durable.SizeOf(r.host.FS, r.dir, names) < r.host.space().DiskFree {
		return err
	}
	for _, name := range names {
		err = cmp.Or(err, disk.RemoveGently(r.host.Runtime, r.host.FS, path.Join(r.dir, name)))
	}
	return err
}

// resetLog makes the installed copy the checkpoint of an empty log, and returns the note that records it.
func (r *Replica) resetLog() wal.Note {
	cp := r.installing
	r.logger.Info("installed a copy of the leader's checkpoint", "index", cp.Index, "files", len(cp.Files))
	r.note.Stream, r.note.Checkpoint = r.host.Runtime.Rand(), cp
	r.log, r.lineage = &raftLog{base: cp.Index, baseTerm: cp.Term}, cp.Lineage
	r.confs, r.earlier = []confAt{{cp.Index, cp.Conf}}, nil
	r.committed, r.applied, r.credited, r.savedAt = cp.Index, cp.Index, cp.Tally, r.ticks
	return r.note.Note()
}

// mend replaces the checkpoint's damaged or missing files with a peer's, or if no peer has the same files,
// the whole checkpoint with one of theirs.
func (r *Replica) mend(cp durable.Checkpoint, attempt int) error {
	lacking, err := r.Files.folder.Lacking(cp.Files)
	if err != nil || len(lacking) == 0 || r.Alone() {
		return err
	}
	peers := r.Files.peerAddresses()
	if len(peers) == 0 {
		return nil
	}
	r.host.mending.Add(1)
	defer r.host.mending.Add(-1)
	for _, addr := range peers {
		if r.Files.folder.Complete(cp.Files, r.Files.until(r.isStopped, leastReserve), r.Files.peer(addr)) == nil {
			r.logger.Info("mended files from a peer", "files", len(lacking))
			return nil
		}
	}
	return r.takePeers(peers[attempt%len(peers)], cp.Index)
}

// ErrBorrowed marks a failure of OpenMachine to read something outside its folder, which a later checkpoint may do without.
var ErrBorrowed = errors.New("the checkpoint needs more than its files")

// takePeers replaces the checkpoint with a peer's at or above an index.
func (r *Replica) takePeers(addr string, index uint64) error {
	theirs, err := r.copyCheckpoint(addr, imageRequest{Caller: r.Files.caller(), MinIndex: index}, r.isStopped)
	if err != nil {
		return err
	}
	if !r.awaitLogged(theirs) {
		return errors.New("the log has not reached the peer's checkpoint")
	}
	r.adopt(theirs)
	r.logger.Info("mended the state with a peer's checkpoint", "index", theirs.Index)
	_, err = r.Files.folder.Lacking(theirs.Files)
	return err
}

// awaitLogged reports whether the replica's log has committed all that a peer's checkpoint covers, in the
// same history.
func (r *Replica) awaitLogged(cp durable.Checkpoint) (logged bool) {
	r.await(transfer.Timeout, func() bool {
		logged = r.committed >= cp.Index && r.lineage.Allows(cp.Lineage.Stamp(cp.Index))
		return logged || r.stopped || r.offer != nil
	})
	return logged
}

// copyCheckpoint copies the files of a peer's checkpoint at or above an index.
func (r *Replica) copyCheckpoint(addr string, image imageRequest, needless func() bool) (durable.Checkpoint, error) {
	cp, err := r.image(addr, image)
	if err != nil {
		return cp, err
	}
	return cp, r.Files.folder.Complete(cp.Files, r.Files.until(needless, leastReserve), r.Files.peer(addr))
}

func (r *Replica) image(addr string, request imageRequest) (durable.Checkpoint, error) {
	return rpc.CallJSON[durable.Checkpoint](r.host.Endpoint, addr, rpc.KindImage, transfer.Timeout, request)
}

func (r *Replica) isStopped() bool { return r.stopped }
