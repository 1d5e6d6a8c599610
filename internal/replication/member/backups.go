package member

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// ErrSpoilt ends a backup that control no longer lists.
var ErrSpoilt = rpc.Errorf(rpc.Conflict, "the backup was abandoned, or a delete, a shorter retention or a recovery came while it ran, "+
	"or during an upgrade any order but an import, or an older router began it; it is not whole, so begin it again, which keeps what is copied")

// BeginBackup has control keep deletes off a backup, and returns the view with which that begins.
func (a Admin) BeginBackup(id string, timeout time.Duration) (*cluster.View, error) {
	if err := a.tellOfBackup(id, cluster.BackupBegins); err != nil {
		return nil, err
	}
	return a.agent.Fresh(timeout)
}

// ContinueBackup is called for each later round until the backup has its record, with a view that control has just confirmed.
func (a Admin) ContinueBackup(backup *cluster.BackupRequest, view *cluster.View) error {
	if view.Spoils(backup) {
		return ErrSpoilt
	}
	return a.tellOfBackup(backup.ID, cluster.BackupGoesOn)
}

// EndBackup lets deletes go on, once a backup has its record. If it fails, they wait until control's lock lapses.
func (a Admin) EndBackup(id string) { _ = a.tellOfBackup(id, cluster.BackupEnds) }

// AbandonBackup lets deletes go on, and keeps a backup that has no record from getting one.
func (a Admin) AbandonBackup(id string) error {
	return order(a, rpc.KindBackupNews, cluster.BackupNews{ID: id, Stage: cluster.BackupAbandoned})
}

func (a Admin) tellOfBackup(id string, stage cluster.BackupStage) error {
	if a.agent.View().Format < cluster.FormatBackupLock {
		return nil
	}
	_, err := send[struct{}](a, rpc.KindBackupNews, adminTimeout, cluster.BackupNews{ID: id, Stage: stage})
	return err
}
