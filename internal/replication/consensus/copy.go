package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// A replica that lacks files pulls them, outside Raft. The source pins nothing: files are named by their
// content, so if one vanishes in mid-copy the replica asks for the newer checkpoint and copies only what it
// has not got. That makes a copy resumable, from any peer.

const (
	copyTimeout = 5 * time.Second
	// leastCopyRate is the bytes a second below which a long copy is overdue.
	leastCopyRate = 16 << 20
)

// offer is a leader's word that this replica is too far behind for its log.
type offer struct {
	message *pb.Message
	addr    string
}

type copier struct {
	offer      *offer
	installing durable.Checkpoint // the copy that the library is being asked to restore
	verified   []string           // files that were found whole since the machine last opened, and not reported since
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
	cp, err := r.image(o.addr, imageRequest{r.peerRequest(), o.message.GetIndex(), true})
	if err == nil {
		err = r.copyFiles(o.addr, cp, copyTerms{needless: r.isStopped, keepFree: wholeReserve})
	}
	if !errors.Is(err, errNoRoom) {
		return cp, err
	}
	return cp, cmp.Or(r.dropOutdated(cp), r.copyFiles(o.addr, cp, until(r.isStopped)))
}

// dropOutdated removes the files that cp does not name, unless that would add next to nothing to the disk's room.
func (r *Replica) dropOutdated(cp durable.Checkpoint) error {
	const leastGain = 8 // one part in this many of what is free
	names, err := r.host.FS.List(r.dir)
	names = slices.DeleteFunc(names, func(name string) bool { return name == r.list || slices.Contains(cp.Files, name) })
	if leastGain*r.sizeOf(names) < r.host.space().DiskFree {
		return err
	}
	for _, name := range names {
		err = cmp.Or(err, disk.RemoveGently(r.host.Runtime, r.host.FS, path.Join(r.dir, name)))
	}
	return err
}

func (r *Replica) sizeOf(names []string) int64 { return durable.SizeOf(r.host.FS, r.dir, names) }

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
	lacking, err := r.lacking(cp)
	if err != nil || len(lacking) == 0 || r.Alone() {
		return err
	}
	peers := r.peerAddresses()
	if len(peers) == 0 {
		return nil
	}
	r.host.mending.Add(1)
	defer r.host.mending.Add(-1)
	for _, addr := range peers {
		if r.copyFiles(addr, cp, until(r.isStopped)) == nil {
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
	theirs, err := r.copyCheckpoint(addr, imageRequest{peerRequest: r.peerRequest(), MinIndex: index}, r.isStopped)
	if err != nil {
		return err
	}
	if !r.awaitLogged(theirs) {
		return errors.New("the log has not reached the peer's checkpoint")
	}
	r.adopt(theirs)
	r.logger.Info("mended the state with a peer's checkpoint", "index", theirs.Index)
	_, err = r.lacking(theirs)
	return err
}

// awaitLogged reports whether the replica's log has committed all that a peer's checkpoint covers, in the
// same history.
func (r *Replica) awaitLogged(cp durable.Checkpoint) (logged bool) {
	r.await(copyTimeout, func() bool {
		logged = r.committed >= cp.Index && r.lineage.Allows(cp.Lineage.Stamp(cp.Index))
		return logged || r.stopped || r.offer != nil
	})
	return logged
}

func (r *Replica) isStopped() bool { return r.stopped }

func (r *Replica) isClosed() bool { return r.machine == nil }

// Alone reports whether no other member has the replica's state. A learner has none until it has copied a whole checkpoint.
func (r *Replica) Alone() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.alone()
}

func (r *Replica) alone() bool {
	if !slices.Equal(r.conf().Voters, []uint64{r.ID}) {
		return false
	}
	for _, p := range r.followers() {
		if p.Match > 0 {
			return false
		}
	}
	return true
}

func (r *Replica) peerAddresses() (addrs []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range r.conf().All() {
		if addr := r.host.addressOf(r.Group, id); addr != "" && addr != r.host.Endpoint.Addr() {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// lacking returns the files of cp that are not here whole. It trusts those of the replica's own checkpoint
// unless they were reported damaged, and reads the others through. Damage outside both no longer counts.
func (r *Replica) lacking(cp durable.Checkpoint) (lacking []string, err error) {
	present, err := r.host.FS.List(r.dir)
	r.mu.Lock()
	own, damaged := r.note.Checkpoint.Files, slices.Clone(r.damaged)
	r.mu.Unlock()
	r.verified = slices.DeleteFunc(r.verified, func(name string) bool { return slices.Contains(damaged, name) })
	for _, name := range cp.Files {
		trusted := slices.Contains(r.verified, name) || slices.Contains(own, name) && !slices.Contains(damaged, name)
		switch {
		case trusted && slices.Contains(present, name):
		case disk.ReadSealed(r.host.FS, path.Join(r.dir, name), io.Discard) == nil:
			r.verified = append(r.verified, name)
		default:
			lacking = append(lacking, name)
		}
	}
	r.locked(func() {
		r.damaged = slices.DeleteFunc(r.damaged, func(name string) bool {
			return slices.Contains(r.verified, name) || !slices.Contains(own, name)
		})
	})
	return lacking, err
}

// copyCheckpoint copies the files of a peer's checkpoint at or above an index.
func (r *Replica) copyCheckpoint(addr string, image imageRequest, needless func() bool) (durable.Checkpoint, error) {
	cp, err := r.image(addr, image)
	if err != nil {
		return cp, err
	}
	return cp, r.copyFiles(addr, cp, until(needless))
}

func (r *Replica) image(addr string, request imageRequest) (durable.Checkpoint, error) {
	return rpc.CallJSON[durable.Checkpoint](r.host.Endpoint, addr, rpc.KindImage, copyTimeout, request)
}

// copyTerms say when a copy is given up.
type copyTerms struct {
	needless func() bool // is called with the lock held
	keepFree float64     // the share of the disk's reserve that has to stay free, unless the copy is smaller than that
	copied   int64       // the bytes that the copy has taken so far
}

// A copy of a checkpoint leaves the log leastReserve, or else as much as it takes. Otherwise nothing could be written that frees space.
const wholeReserve, leastReserve = 1, 0.25

// until returns the usual terms for the files of a checkpoint.
func until(needless func() bool) copyTerms {
	return copyTerms{needless: needless, keepFree: leastReserve}
}

// copyFiles copies what is lacking of cp, and goes on past a file that the peer no longer has.
func (r *Replica) copyFiles(addr string, cp durable.Checkpoint, terms copyTerms) error {
	lacking, failure := r.lacking(cp)
	if len(lacking) > 0 && r.host.full() {
		terms.copied = r.sizeOf(r.verified) // in earlier attempts
	}
	for _, name := range lacking {
		err := r.copyFile(addr, name, r.host.Scheduler, terms)
		if err == nil {
			r.verified, terms.copied = append(r.verified, name), terms.copied+r.sizeOf([]string{name})
		}
		failure = cmp.Or(failure, err)
		if err != nil && rpc.CodeOf(err) != rpc.NotFound {
			break
		}
	}
	if failure == nil {
		_, failure = r.lacking(cp)
	}
	return failure
}

// copyFile fetches one file. A caller whose own job covers the work passes no scheduler.
func (r *Replica) copyFile(addr, name string, scheduler *sched.Scheduler, terms copyTerms) error {
	w, err := disk.CreateSealed(r.host.FS, r.dir, disk.LabelOf(name))
	if err != nil {
		return err
	}
	due := sched.After(r.host.Runtime, catchUpTime)
	for offset := int64(0); ; offset += chunkBytes {
		started := r.host.Runtime.Elapsed()
		chunk, err := r.fetchChunk(addr, name, offset)
		if err == nil && r.await(0, terms.needless) {
			err = errors.New("the file is no longer needed")
		} else if err == nil && !r.host.fits(len(chunk), terms.keepFree, terms.copied+offset+int64(len(chunk))) {
			err = errNoRoom
		}
		took := r.host.Runtime.Elapsed() - started
		if err == nil {
			var job *sched.Job
			if len(chunk) == chunkBytes { // a checkpoint's many small files cost less than waiting for each would
				job = scheduler.Begin(sched.CatchUp, due.Left()+time.Duration(offset/leastCopyRate)*time.Second)
			}
			started = r.host.Runtime.Elapsed()
			_, err = w.Write(chunk)
			job.End()
			took += r.host.Runtime.Elapsed() - started
		}
		if err != nil {
			w.Abandon()
			return err
		}
		if len(chunk) < chunkBytes {
			break
		}
		// Resting as long as the chunk took leaves live writes at least half of a busy disk and link, which the
		// scheduler does not see.
		sched.Sleep(r.host.Runtime, took)
	}
	got, err := w.Seal()
	if err == nil && got != name {
		_ = r.host.FS.Remove(path.Join(r.dir, got))
		r.reportDamage(addr, name)
		return fmt.Errorf("the copy of %s at %s is damaged", name, addr)
	}
	return err
}
