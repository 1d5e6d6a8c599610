package consensus

import (
	"cmp"
	"errors"
	"io"
	"path"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/transfer"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// These are the shares of the disk's reserve that a copy must leave free. Even the most urgent copy of a checkpoint leaves leastReserve,
// or nothing could be written that frees space. The machine's own work leaves lastReserve for the log.
const wholeReserve, leastReserve, lastReserve = 1, 0.25, 0.125

var errNeedless = errors.New("the file is no longer needed")

// Files manages the sealed files of a replica: it fetches them from peers, and takes reports of damage. Its methods may
// be called from any task, without the replica's lock.
type Files struct {
	r      *Replica
	folder *transfer.Folder

	// The replica's lock guards these.
	wanted      []string // files that the leader has asked a resting replica to hold
	roomWait    roomWait
	copyRefused bool // the last repair found no room
}

func newFiles(r *Replica) *Files {
	live := func() (names []string) {
		r.locked(func() { names = r.note.Checkpoint.Files })
		return names
	}
	return &Files{r: r, folder: &transfer.Folder{Fetcher: r.host.Fetcher(r.dir), Live: live, Full: r.host.full}}
}

// Fetcher returns a fetcher for a folder on the node's disk.
func (h *Host) Fetcher(dir string) transfer.Fetcher {
	return transfer.Fetcher{FS: h.FS, Dir: dir, Pace: h.fileServer.Pace, Fits: h.grants}
}

// Dir returns the replica's folder.
func (f *Files) Dir() string { return f.r.dir }

// Fits reports whether the disk can take bytes more of a copy whose total size is whole. See Host.fits.
func (f *Files) Fits(bytes, whole int64) bool { return f.r.host.fits(int(bytes), wholeReserve, whole) }

// Fetch copies one of the leader's files for a flush, and reports whether it could.
func (f *Files) Fetch(name string) bool {
	leader := f.peer(rpc.LeaderOf(f.r.Redirect()), transfer.Flushing)
	return leader.Addr != "" && f.folder.Fetch(name, transfer.Terms{Priority: transfer.Flushing, Stopped: f.until(f.closed)}, leader) == nil
}

// Obtain copies a file for the machine from the first source that has it whole: the leader, another peer, or one of some
// others. It gives up once stopped returns an error, or the machine is being closed.
func (f *Files) Obtain(name string, stopped func() error, others ...transfer.Source) error {
	var sources []transfer.Source
	terms := transfer.Terms{KeepFree: lastReserve, Stopped: stopped}
	if f.r.Machine() != nil { // otherwise it is still being opened, or stopped will soon say so
		sources = f.peers(rpc.LeaderOf(f.r.Redirect()), transfer.Routine)
		closing := f.until(f.closed)
		terms.Stopped = func() error { return cmp.Or(stopped(), closing()) }
	}
	err := f.folder.Fetch(name, terms, append(sources, others...)...)
	if err == nil {
		f.r.host.noteObtained()
	}
	return err
}

// follow copies from the leader those of the named files that a resting replica lacks.
func (f *Files) follow(names []string, leader string, needless func() bool) error {
	return f.folder.Complete(names, transfer.Terms{KeepFree: leastReserve, Optional: true, Stopped: f.until(needless)}, f.peer(leader, transfer.Routine))
}

// repair copies the files that a checkpoint lacks, for a replica that cannot serve without them. It takes them from the peer
// that has the checkpoint, if there is one, and from all the other members and the cold store at the same time.
func (f *Files) repair(cp durable.Checkpoint, owner string, terms transfer.Terms) error {
	r, h := f.r, f.r.host
	terms.Priority, terms.Stopped = transfer.Urgent, f.until(func() bool { return r.stopped })
	sources := f.peers(owner, transfer.Urgent, cp.Conf.Voting()...)
	if cp.State != "" && h.Mirror != nil && r.Group != cluster.ControlGroup {
		// The state says what the cold store has. Without it the peers have to do, and the second call reports the failure.
		_ = f.folder.Complete([]string{cp.State}, terms, sources...)
		if state, err := cp.ReadState(h.FS, r.dir); err == nil {
			if mirror, err := h.Mirror(r.dir, state); err == nil {
				sources = append(sources, mirror)
			}
		}
	}
	err := f.folder.Complete(cp.Files, terms, sources...)
	r.locked(func() {
		f.copyRefused = errors.Is(err, transfer.ErrNoRoom) && (f.copyRefused || terms.KeepFree == leastReserve)
	})
	return err
}

func (f *Files) closed() bool { return f.r.machine == nil }

// until returns a transfer.Terms.Stopped that ends a copy once needless holds, which is called with the replica's lock held.
func (f *Files) until(needless func() bool) func() error {
	return func() error {
		if f.r.await(0, needless) {
			return errNeedless
		}
		return nil
	}
}

func (f *Files) caller() transfer.Caller { return transfer.Caller{Group: f.r.Group, From: f.r.ID} }

func (f *Files) peer(addr string, priority transfer.Priority) transfer.Peer {
	return transfer.Peer{Endpoint: f.r.host.Endpoint, Caller: f.caller(), Addr: addr, Priority: priority}
}

// peers returns a source for the address first, unless that is empty, followed by one for each of peerAddresses.
func (f *Files) peers(first string, priority transfer.Priority, more ...uint64) (sources []transfer.Source) {
	if first != "" {
		sources = append(sources, f.peer(first, priority))
	}
	for _, addr := range f.peerAddresses(more...) {
		if addr != first {
			sources = append(sources, f.peer(addr, priority))
		}
	}
	return sources
}

// peerAddresses returns the addresses of the other members and of the replicas in more, which this one may not know as
// members yet.
func (f *Files) peerAddresses(more ...uint64) (addrs []string) {
	r := f.r
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range slices.Concat(r.conf().All(), more) {
		if addr := r.host.addressOf(r.Group, id); addr != "" && addr != r.host.Endpoint.Addr() && !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// live returns the checkpoint's files. It returns none once the replica has stopped, since its folder may then be removed.
func (f *Files) live() (names []string) {
	f.r.locked(func() {
		if !f.r.stopped {
			names = f.r.note.Checkpoint.Files
		}
	})
	return names
}

// Damage reports whether err is a disk.CorruptError for a file in the replica's folder, and has that file mended from
// another replica. A lone replica with an open machine ignores read errors.
func (f *Files) Damage(err error) bool {
	r := f.r
	corrupt, ok := errors.AsType[*disk.CorruptError](err)
	if !ok || path.Dir(corrupt.Path) != r.dir {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if disk.Unreadable(err) && r.machine != nil && r.alone() {
		return false // nothing would read the file again, and so find that the error has passed
	}
	if f.folder.Report(path.Base(corrupt.Path)) {
		r.logger.Warn("found damage", "error", err)
		r.wake.Notify()
	}
	return true
}

// Unmendable returns the damaged files of the checkpoint, if there is no other member to mend them from.
func (f *Files) Unmendable() []string {
	r := f.r
	r.mu.Lock()
	defer r.mu.Unlock()
	if !f.folder.HasDamage() || !r.alone() {
		return nil
	}
	return slices.DeleteFunc(f.folder.Damaged(), func(name string) bool { return !slices.Contains(r.note.Checkpoint.Files, name) })
}

// Check reads a file through, and has it mended if it is the checkpoint's and is damaged or missing.
func (f *Files) Check(name string) { f.check(name, io.Discard) }

func (f *Files) check(name string, pace io.Writer) {
	r, file := f.r, path.Join(f.r.dir, name)
	err := disk.ReadSealed(r.host.FS, file, pace)
	if err != nil && !disk.Exhausted(err) && slices.Contains(f.live(), name) {
		f.Damage(&disk.CorruptError{Path: file, Reason: err.Error()})
	}
	// A replica with peers reads the file again when it reopens. A lone one stays open.
	if err == nil && f.folder.HasDamage() && r.Alone() {
		f.clear(name)
	}
}

func (f *Files) clear(name string) { f.folder.Clear(func(other string) bool { return other == name }) }
