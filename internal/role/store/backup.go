package store

import (
	"encoding/json"
	"errors"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
)

const (
	// backupLease is how long a backup goes on after its caller last asked.
	backupLease = 30 * time.Second
	// backupYields is how long after that it gives way to a new one, such as its own resumption.
	backupYields = 3 * time.Second
	// backupRetry is the pause after a failed attempt, and backupWait how long a request waits for the end.
	backupRetry, backupWait = time.Second, 200 * time.Millisecond
)

var errBackupLeft = errors.New("no one waits for the backup any more")

// backups holds a leader's last backup. It runs one at a time.
type backups struct {
	mu      sync.Mutex
	current *backup
	ended   sched.Watch
}

// backup's own fields are guarded by the mutex of its backups.
type backup struct {
	cold.Backup
	lease    sched.Deadline
	running  bool
	whole    bool
	troubled error
}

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
	var progress cluster.BackupProgress
	m.backups.ended.Await(s.rt, backupWait, func() bool {
		m.backups.mu.Lock()
		defer m.backups.mu.Unlock()
		progress = cluster.BackupProgress{DoneBytes: b.DoneBytes.Load(), TotalBytes: b.TotalBytes.Load(), Whole: b.whole}
		if b.troubled != nil {
			progress.Trouble = b.troubled.Error()
		}
		return b.whole
	})
	return json.Marshal(progress)
}

// backUp renews the lease of a backup, which it starts if need be. It returns nil while another runs whose caller
// is still asking.
func (m *machine) backUp(request cluster.BackupRequest) *backup {
	rt, all := m.store.rt, &m.backups
	all.mu.Lock()
	defer all.mu.Unlock()
	b := all.current
	switch {
	case b != nil && b.Request.ID == request.ID && (b.running || b.whole):
	case b != nil && b.running && b.lease.Left() > backupLease-backupYields:
		return nil
	default:
		b = &backup{running: true}
		b.Request, b.Group, b.Editor, b.Scheduler = request, m, m.engine.Editor(), m.store.host.Scheduler
		b.Snapshot, b.Portrait, b.Stopped = m.wholeSnapshot, m.freshPortrait, func() error { return m.backupStopped(b) }
		all.current = b
		rt.Go(func() { m.runBackup(b) })
	}
	b.lease = sched.After(rt, backupLease)
	return b
}

func (m *machine) backupStopped(b *backup) error {
	leading := m.Leading()
	m.backups.mu.Lock()
	defer m.backups.mu.Unlock()
	if !leading || m.backups.current != b || b.lease.Left() <= 0 {
		return errBackupLeft
	}
	return nil
}

func (m *machine) runBackup(b *backup) {
	for running := true; running; {
		err := m.store.tier.BackUp(&b.Backup)
		m.replica.Damage(err)
		if err == nil {
			m.prune(b)
		}
		running = err != nil && b.Stopped() == nil
		m.backups.mu.Lock()
		b.running, b.whole, b.troubled = running, err == nil, nil
		if running && !errors.Is(err, catalog.ErrOvertaken) {
			b.troubled = err
		}
		m.backups.mu.Unlock()
		m.backups.ended.Changed()
		if running {
			sched.Sleep(m.store.rt, backupRetry)
		}
	}
}

// prune does not fail the backup, which is whole. The next one tries again.
func (m *machine) prune(b *backup) {
	if err := b.Prune(); err != nil {
		m.store.log.Warn("cannot delete old backups", "group", m.replica.Group, "error", err)
	}
}

func (m *machine) freshPortrait() (*cluster.Portrait, error) {
	view, err := m.store.agent.Fresh(commitTimeout)
	if err != nil {
		return nil, err
	}
	return view.Portrait(), nil
}
