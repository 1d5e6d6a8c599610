package control

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	// backupLapses is how long after its last round a backup still keeps deletes off. It outlasts a round that waits for a dead group.
	// No backup's safety rests on it, since one that is spoilt gets no record.
	backupLapses = 20 * time.Second
	// maxBackups bounds a list that travels with every change of the view.
	maxBackups = 16
)

// backupRounds has when a leader last heard of each backup, in elapsed time.
type backupRounds struct {
	// since is when the leader began to listen.
	since time.Duration

	mu    sync.Mutex
	heard map[string]time.Duration
}

func newBackupRounds(now time.Duration) *backupRounds {
	return &backupRounds{since: now, heard: map[string]time.Duration{}}
}

// note records a round, and forgets those that have lapsed.
func (r *backupRounds) note(id string, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.heard, func(_ string, at time.Duration) bool { return now-at >= backupLapses })
	r.heard[id] = now
}

// running returns an error that names a backup, unless that has ended or lapsed.
func (r *backupRounds) running(b cluster.BackupLock, now time.Duration) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch at, heard := r.heard[b.ID]; {
	case b.Ended:
	case heard && now-at < backupLapses:
		return rpc.Errorf(rpc.Conflict, "nothing was done, since a backup is running, and must hold all that was there when it began; "+
			"wait for it, or give it up with `wattshed backup --abandon %s`", b.ID)
	case now-r.since < backupLapses:
		return rpc.Errorf(rpc.Unavailable, "control has a new leader, which has yet to hear whether backup %s still runs", b.ID)
	}
	return nil
}

// checkNoBackup refuses an order that destroys data while a backup runs.
func (l *leader) checkNoBackup(view *cluster.View) error {
	for _, b := range slices.Backward(view.Backups) {
		if err := l.backupRounds.running(b, l.rt.Elapsed()); err != nil && b.Incarnation == view.Incarnation {
			return err
		}
	}
	return nil
}

// strikeSpoiltBackups is called on every draft, so that no way of destroying data can leave a backup listed.
func (d *draft) strikeSpoiltBackups() {
	deletes := d.Edits.LastDelete > d.view.Edits.LastDelete
	shortens := d.Settings != nil && d.Settings.Shortens(&d.view.Settings)
	if deletes || shortens {
		d.Backups = slices.DeleteFunc(slices.Clone(d.Backups), func(b cluster.BackupLock) bool { return !b.Ended })
	}
}

// hearOfBackup keeps the list of backups. Any news may be repeated.
func (l *leader) hearOfBackup(news cluster.BackupNews) (none, error) {
	if news.Stage == cluster.BackupBegins || news.Stage == cluster.BackupGoesOn {
		l.backupRounds.note(news.ID, l.rt.Elapsed())
	}
	if news.Stage == cluster.BackupGoesOn {
		return none{}, nil
	}
	return none{}, l.amend(func(d *draft) error {
		backups := slices.Clone(d.view.Backups)
		i := slices.IndexFunc(backups, func(b cluster.BackupLock) bool { return b.ID == news.ID })
		switch {
		case news.Stage == cluster.BackupBegins && i < 0:
			return l.listBackup(d, news.ID)
		case news.Stage == cluster.BackupAbandoned && i < 0:
			return rpc.Errorf(rpc.NotFound, "no backup %.64q is running", news.ID)
		case i < 0 || backups[i].Ended || news.Stage == cluster.BackupBegins:
			return nil
		case news.Stage == cluster.BackupEnds:
			backups[i].Ended = true
		default:
			backups = slices.Delete(backups, i, i+1)
		}
		d.revise()
		d.Backups = backups
		return nil
	})
}

// listBackup drafts the addition of a backup. In a full list it takes the place of the oldest that no longer runs.
func (l *leader) listBackup(d *draft, id string) error {
	backups := slices.Clone(d.view.Backups)
	if len(backups) == maxBackups {
		over := slices.IndexFunc(backups, func(b cluster.BackupLock) bool { return l.backupRounds.running(b, l.rt.Elapsed()) == nil })
		if over < 0 {
			return rpc.Errorf(rpc.Unavailable, "%d backups may be running already", maxBackups)
		}
		backups = slices.Delete(backups, over, over+1)
	}
	backups = append(backups, cluster.BackupLock{ID: id, Incarnation: d.view.Incarnation})
	d.revise()
	d.Backups = backups
	return nil
}
