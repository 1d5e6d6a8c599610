package store

import (
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

const (
	// backupLease is how long a backup goes on after its caller last asked.
	backupLease = 30 * time.Second
	// backupYields is how long after its caller last asked a backup gives way to a new one, such as its own resumption.
	backupYields = 3 * time.Second
	// backupRetry is the pause after a failed attempt, and backupWait how long a request waits for the end.
	backupRetry, backupWait = time.Second, 200 * time.Millisecond
	// backupsKept bounds a leader's memory of work that has ended. Each backup takes a place for each step.
	backupsKept = 12
)

// backupStep is what a request asks of a group.
type backupStep int

const (
	copyPart backupStep = iota
	makeRoom
	closeBackup
)

func stepOf(request *cluster.BackupRequest) backupStep {
	switch {
	case request.Parts != nil:
		return closeBackup
	case request.MakeRoom:
		return makeRoom
	}
	return copyPart
}

var errBackupLeft = errors.New("no one waits for the backup any more")

// backups holds a leader's latest work for backups, oldest first. It copies one part at a time.
type backups struct {
	mu     sync.Mutex
	latest []*backupWork
	ended  sched.Watch
}

// find returns the work for one step of a backup, or nil.
func (all *backups) find(request *cluster.BackupRequest) *backupWork {
	if i := slices.IndexFunc(all.latest, func(b *backupWork) bool {
		return b.Request.ID == request.ID && b.Request.Attempt == request.Attempt && b.step() == stepOf(request)
	}); i >= 0 {
		return all.latest[i]
	}
	return nil
}

// backupWork is one step of a backup in one group. The mutex of its backups guards the fields other than Job.
type backupWork struct {
	backup.Job
	lease   sched.Deadline
	running bool
	whole   bool
	// troubled is the last failure. It is cleared once the caller has been told, since the next attempt may be slow and yet succeed.
	troubled error
}

func (b *backupWork) step() backupStep { return stepOf(&b.Request) }

func (s *Store) serveBackup(req *rpc.Request) ([]byte, error) {
	r, body, err := s.leaderFor(req)
	if err != nil {
		return nil, err
	}
	var request cluster.BackupRequest
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "a request for a backup is malformed: %v", err)
	}
	m := s.machine(r.Group)
	if m == nil {
		return nil, errClosed
	}
	b := m.backUp(request)
	if b == nil {
		return json.Marshal(cluster.BackupProgress{Trouble: "another backup is under way"})
	}
	var progress cluster.BackupAnswer
	m.backups.ended.Await(s.rt, backupWait, func() bool {
		m.backups.mu.Lock()
		defer m.backups.mu.Unlock()
		progress.DoneBytes, progress.TotalBytes, progress.Whole = b.DoneBytes.Load(), b.TotalBytes.Load(), b.whole
		if b.whole && b.step() == copyPart {
			progress.Part = &b.Part
		}
		if b.whole {
			progress.Trouble, progress.Refused, progress.Borrowers = "", false, b.Borrowers
		} else if b.troubled != nil {
			if dropped, ok := errors.AsType[backup.DroppedError](b.troubled); ok {
				progress.Dropped = dropped
			}
			progress.Trouble, progress.Refused, b.troubled = b.troubled.Error(), errors.Is(b.troubled, objstore.ErrNotPut), nil
		}
		return b.whole
	})
	return json.Marshal(progress)
}

// backUp renews the lease of some work, which it starts if need be. It returns nil while another part is being copied whose
// caller is still asking.
func (m *machine) backUp(request cluster.BackupRequest) *backupWork {
	rt, all, step := m.store.rt, &m.backups, stepOf(&request)
	all.mu.Lock()
	defer all.mu.Unlock()
	b := all.find(&request)
	if b == nil || !b.running && !b.whole {
		rival := func(other *backupWork) bool { return step == copyPart && other.step() == copyPart && other.running }
		if slices.ContainsFunc(all.latest, func(other *backupWork) bool { return rival(other) && other.lease.Left() > backupLease-backupYields }) {
			return nil
		}
		all.latest = slices.DeleteFunc(all.latest, func(other *backupWork) bool { return other == b || rival(other) })
		b = &backupWork{running: true}
		b.Request, b.GroupID, b.Group, b.Editor, b.Scheduler = request, m.replica.Group, m, m.engine.Editor(), m.store.host.Scheduler
		b.Own, b.Snapshot, b.Stopped = m.store.tier.Store, m.trustedSnapshot, func() error { return m.backupStopped(b) }
		b.Portrait = func() (*cluster.Portrait, error) { return m.unspoiltPortrait(&request) }
		b.Unspoilt, b.Volume = func() error { return m.checkUnspoilt(&request) }, m.store.shelf.Read
		b.KeepSchemes = func() error { return m.backUpSchemes(request.URL) }
		if i := slices.IndexFunc(all.latest, func(other *backupWork) bool { return !other.running }); i >= 0 && len(all.latest) >= backupsKept {
			all.latest = slices.Delete(all.latest, i, i+1)
		}
		all.latest = append(all.latest, b)
		rt.Go(func() { m.runBackup(b) })
	}
	b.lease = sched.After(rt, backupLease)
	return b
}

func (m *machine) backupStopped(b *backupWork) error {
	leading := m.Leading()
	m.backups.mu.Lock()
	defer m.backups.mu.Unlock()
	if !leading || !slices.Contains(m.backups.latest, b) || b.lease.Left() <= 0 {
		return errBackupLeft
	}
	return nil
}

func (m *machine) runBackup(b *backupWork) {
	for running := true; running; {
		err := m.attemptBackup(b)
		running = err != nil && b.Stopped() == nil
		m.backups.mu.Lock()
		b.running, b.whole, b.troubled = running, err == nil, nil
		if running {
			b.troubled = err
		}
		m.backups.mu.Unlock()
		m.backups.ended.Changed()
		if running {
			sched.Sleep(m.store.rt, backupRetry)
		}
	}
}

func (m *machine) attemptBackup(b *backupWork) error {
	if b.step() == makeRoom {
		return b.MakeRoom()
	}
	if b.step() == copyPart {
		err := b.Copy()
		m.damage(err)
		return err
	}
	if err := b.Record(); err != nil {
		return err
	}
	if err := b.Prune(); err != nil { // No point depends on that, and the next backup tries again.
		m.store.log.Warn("cannot delete old backups", "group", m.replica.Group, "error", err)
	}
	return nil
}

// trustedSnapshot fails, as a read does, while the group may lack points for which no known loss has been declared. It also waits for
// a new leader's first look at the cold store, unless that is away.
func (m *machine) trustedSnapshot() (objstore.Snapshot, error) {
	if err := m.doubt(); err != nil {
		return nil, err
	}
	return m.wholeSnapshot()
}

func (m *machine) checkUnspoilt(request *cluster.BackupRequest) error {
	view, err := m.store.agent.Fresh(commitTimeout)
	if err == nil && view.Spoils(request) {
		return member.ErrSpoilt
	}
	return err
}

// unspoiltPortrait keeps a spoilt backup from getting this group's manifest. A restore would take one that has them all, even with no record.
func (m *machine) unspoiltPortrait(request *cluster.BackupRequest) (*cluster.Portrait, error) {
	view, err := m.store.agent.Fresh(commitTimeout)
	if err != nil {
		return nil, err
	}
	if view.Spoils(request) {
		return nil, member.ErrSpoilt
	}
	return view.Portrait(), nil
}
