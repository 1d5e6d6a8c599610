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
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// This file replaces a replica's checkpoint, or some of its files, with a peer's. If a file vanishes from the peer in mid-copy,
// the replica asks for the newer checkpoint and copies only what it has not got.

// copyTicks is the least time between two checkpoints that a resting replica takes.
const copyTicks = 10

// offer is a leader's snapshot message. It says that the leader's log no longer has the entries that this replica needs, so the
// replica must copy the leader's checkpoint.
type offer struct {
	message *pb.Message
	addr    string
}

// copier gets checkpoints from peers: the leader's for a replica that is too far behind or rests, and any peer's to mend damage.
// Its methods that wait run on the applier's task. The replica's lock guards its fields.
type copier struct {
	r          *Replica
	offer      *offer
	installing durable.Checkpoint // the copy that the library is being asked to restore
	copying    bool               // files have been copied under the open machine, which must be opened again before it applies more
	putOff     int                // the offers in a row that savesFirst has turned down
}

func (c *copier) stopped() bool { return c.r.stopped }

// takeOffer keeps a snapshot message until its checkpoint has been copied. It returns false for one that the
// library will answer from the log.
func (c *copier) takeOffer(m *pb.Message, addr string) bool {
	r := c.r
	if term, err := r.log.term(m.GetIndex()); m.GetIndex() <= r.hard.Commit || err == nil && term == m.GetLogTerm() {
		m.Snapshot = snapshotOf(durable.Checkpoint{Index: m.GetIndex(), Term: m.GetLogTerm(), Conf: r.conf()})
		return false
	}
	if m.GetTerm() >= r.hard.Term && !c.savesFirst() {
		c.offer, r.leaderCommit = &offer{m, addr}, max(r.leaderCommit, m.GetIndex())
		r.wake.Notify()
	}
	return true
}

// savesFirst reports whether an offer has to wait for the replica's own checkpoint, which it then asks for. On a full disk the copy may
// never fit. Entries that no checkpoint covers would meanwhile keep the shared log from being released, until that took the last byte.
func (c *copier) savesFirst() bool {
	const patienceTicks = 200 // since that checkpoint may not fit either
	r := c.r
	if !r.host.full() || r.machine == nil || r.committed <= r.note.Checkpoint.Index {
		c.putOff = 0
		return false
	}
	r.checkpointer.want(r.committed)
	c.putOff++
	return c.putOff*offerTicks <= patienceTicks
}

// followOffer copies the leader's checkpoint, and restarts the log from it.
func (c *copier) followOffer(o *offer) error {
	r := c.r
	r.host.mending.Add(1)
	cp, err := c.copyOffered(o)
	r.host.mending.Add(-1)
	r.drive(func() {
		// The leader repeats its offer for as long as it stands.
		m := c.offer.message
		c.offer = nil
		if err == nil && slices.Contains(cp.Conf.All(), r.ID) {
			c.installing, m.Snapshot = cp, snapshotOf(cp)
			_ = r.node.Step(m)
		}
	})
	r.host.flush()
	r.host.writeAndWait()
	if err != nil {
		// Opening the old checkpoint would remove the files copied so far.
		r.await(2*offerTicks*tickInterval, c.stopped)
	}
	return err
}

// copyOffered copies the checkpoint of an offer. The replica's own files stay meanwhile, unless the disk needs their room and
// the other voters hold all that they do.
func (c *copier) copyOffered(o *offer) (durable.Checkpoint, error) {
	r := c.r
	cp, err := c.image(o.addr, imageRequest{r.Files.caller(), o.message.GetIndex(), true})
	if err == nil {
		err = r.Files.repair(cp, o.addr, transfer.Terms{KeepFree: wholeReserve, Optional: true})
	}
	if !errors.Is(err, transfer.ErrNoRoom) {
		return cp, err
	}
	if !r.Files.heldElsewhere(cp.Conf) {
		return cp, r.Files.repair(cp, o.addr, transfer.Terms{KeepFree: leastReserve})
	}
	return cp, cmp.Or(c.dropOutdated(cp), r.Files.repair(cp, o.addr, transfer.Terms{KeepFree: leastReserve, Optional: true}))
}

// dropOutdated removes the files that cp does not name, unless that would add next to nothing to the disk's room.
func (c *copier) dropOutdated(cp durable.Checkpoint) error {
	r := c.r
	const leastGain = 8 // one part in this many of what is free
	names, err := r.host.FS.List(r.dir)
	names = slices.DeleteFunc(names, func(name string) bool { return name == r.checkpointer.list || slices.Contains(cp.Files, name) })
	if leastGain*durable.SizeOf(r.host.FS, r.dir, names) < r.host.space().DiskFree {
		return err
	}
	for _, name := range names {
		err = cmp.Or(err, disk.RemoveGently(r.host.Runtime, r.host.FS, path.Join(r.dir, name)))
	}
	return err
}

// resetLog makes the installed copy the checkpoint of an empty log, and returns the note that records it.
func (c *copier) resetLog() wal.Note {
	r := c.r
	cp := c.installing
	r.logger.Info("installed a copy of the leader's checkpoint", "index", cp.Index, "files", len(cp.Files))
	r.note.Stream, r.note.Checkpoint = r.host.Runtime.Rand(), cp
	r.log, r.lineage = &raftLog{base: cp.Index, baseTerm: cp.Term}, cp.Lineage
	r.confs, r.checkpointer.earlier = []confAt{{cp.Index, cp.Conf}}, nil
	r.committed, r.applied, r.applier.credited, r.checkpointer.savedAt = cp.Index, cp.Index, cp.Tally, r.ticks
	return r.note.Note()
}

// mend replaces the checkpoint's damaged or missing files with a peer's, or if no peer has the same files,
// the whole checkpoint with one of theirs.
func (c *copier) mend(cp durable.Checkpoint, attempt int) error {
	r := c.r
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
	if r.Files.repair(cp, "", transfer.Terms{KeepFree: leastReserve}) == nil {
		r.logger.Info("mended files from a peer", "files", len(lacking))
		return nil
	}
	return c.takePeers(peers[attempt%len(peers)], cp.Index)
}

// ErrBorrowed means that OpenMachine could not read something outside the replica's folder. A later checkpoint may not
// need it, so the replica tries to copy one from a peer.
var ErrBorrowed = errors.New("the checkpoint needs more than its files")

// takePeers replaces the checkpoint with a peer's at or above an index.
func (c *copier) takePeers(addr string, index uint64) error {
	r := c.r
	theirs, err := c.image(addr, imageRequest{Caller: r.Files.caller(), MinIndex: index})
	if err == nil {
		err = r.Files.repair(theirs, addr, transfer.Terms{KeepFree: leastReserve})
	}
	if err != nil {
		return err
	}
	if !c.awaitLogged(theirs) {
		return errors.New("the log has not reached the peer's checkpoint")
	}
	r.checkpointer.adopt(theirs)
	r.logger.Info("mended the state with a peer's checkpoint", "index", theirs.Index)
	_, err = r.Files.folder.Lacking(theirs.Files)
	return err
}

// awaitLogged reports whether the replica's log has committed all that a peer's checkpoint covers, in the
// same history.
func (c *copier) awaitLogged(cp durable.Checkpoint) (logged bool) {
	r := c.r
	r.await(transfer.Timeout, func() bool {
		logged = r.committed >= cp.Index && r.lineage.Allows(cp.Lineage.Stamp(cp.Index))
		return logged || r.stopped || c.offer != nil
	})
	return logged
}

// copyCheckpoint copies the files of the leader's checkpoint at or above an index.
func (c *copier) copyCheckpoint(addr string, image imageRequest, needless func() bool) (durable.Checkpoint, error) {
	r := c.r
	cp, err := c.image(addr, image)
	if err != nil {
		return cp, err
	}
	return cp, r.Files.follow(cp.Files, addr, needless)
}

func (c *copier) image(addr string, request imageRequest) (durable.Checkpoint, error) {
	return rpc.CallJSON[durable.Checkpoint](c.r.host.Endpoint, addr, rpc.KindImage, transfer.Timeout, request)
}

// due reports whether a resting replica should copy the leader's checkpoint now. A replica that is skipping to a
// checkpoint first catches up on the log, since its group lacks a member until then.
func (c *copier) due() bool {
	r := c.r
	return (r.rester.skipTo == 0 || !r.lags(r.committed)) &&
		r.peers.said(r.leader).saved > r.note.Checkpoint.Index && r.ticks-r.checkpointer.savedAt >= copyTicks
}

// rest is what the applier does while the replica rests. It returns once the replica is roused or in trouble, or has copied the
// files of a newer checkpoint. The machine must not have applied anything since it opened. If copied is set, the caller must
// close and open the machine, which removes the copied files that are of no use.
func (c *copier) rest() (newer *durable.Checkpoint, copied bool) {
	r := c.r
	over := func() bool { return !r.resting() || r.applier.troubled() }
	for {
		r.mu.Lock()
		done, due, index := over(), c.due(), r.peers.said(r.leader).saved
		addr := r.host.addressOf(r.Group, r.leader)
		wanted := r.Files.wanted
		c.copying, r.Files.wanted = c.copying || (due || wanted != nil) && !done, nil
		copied = c.copying
		r.mu.Unlock()
		if done {
			return nil, copied
		}
		if wanted != nil {
			// Taking a checkpoint that does not name these files discards them. That loses nothing, since such a checkpoint still has the
			// files that they were made from.
			_ = r.Files.follow(wanted, addr, over) // the leader asks again
			r.host.noteObtained()
			// So that they are not discarded before the leader has seen them here, no checkpoint is copied for a moment.
			r.await(2*holdingWait, over)
		}
		if !due {
			r.wake.Wait(sched.Forever)
			continue
		}
		if cp, err := c.copyCheckpoint(addr, imageRequest{Caller: r.Files.caller(), MinIndex: index}, over); err == nil && c.awaitLogged(cp) {
			return &cp, true
		}
		r.await(retryPause, over)
	}
}

// takeCopy makes a copied checkpoint the replica's own. The machine must be closed.
func (c *copier) takeCopy(cp durable.Checkpoint) {
	r := c.r
	if lacking, err := r.Files.folder.Lacking(cp.Files); err == nil && len(lacking) == 0 {
		r.checkpointer.adopt(cp)
		r.locked(func() { r.checkpointer.savedAt, r.checkpointer.unsavedBytes, r.rester.awakeTicks = r.ticks, 0, 0 })
	}
}
