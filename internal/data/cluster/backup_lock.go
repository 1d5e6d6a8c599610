package cluster

import "slices"

// A group takes its snapshot only late in a backup. So an order that destroys data meanwhile could take from the backup what was
// acknowledged before it began. Control therefore lists each backup as it begins, and such an order strikes all that have not ended.
// A backup gets its record only if it is still listed once all its parts are whole.

// BackupLock is control's record of a backup that no order has spoilt.
type BackupLock struct {
	ID string
	// Incarnation is the one that listed it. A later one may have lost the order that struck it.
	Incarnation Incarnation `json:",omitempty"`
	// Ended is set once the backup has its record. It stays listed, so that a repeat of its last round succeeds.
	Ended bool `json:",omitempty"`
}

// BackupStage is what a BackupNews tells.
type BackupStage string

// The stages of a backup.
const (
	BackupBegins    BackupStage = "begins"
	BackupGoesOn    BackupStage = "goes_on"
	BackupEnds      BackupStage = "ends"
	BackupAbandoned BackupStage = "abandoned"
)

// BackupNews tells control how far a backup is.
type BackupNews struct {
	ID    string
	Stage BackupStage
}

// Spoils reports whether a backup may lack data because of an order. Only a view that control has just confirmed can deny that.
func (v *View) Spoils(backup *BackupRequest) bool {
	if v.Format < FormatBackupLock { // Nothing lists backups yet, but each delete is on record with its time.
		return slices.ContainsFunc(v.Edits.Records, func(e Edit) bool { return e.Kind == EditDelete && e.Time >= backup.Began })
	}
	return !slices.ContainsFunc(v.Backups, func(b BackupLock) bool { return b.ID == backup.ID && b.Incarnation == v.Incarnation })
}

// Shortens reports whether the settings keep less than earlier ones. Nothing is dropped without a cold store.
func (s *Settings) Shortens(old *Settings) bool {
	return s.ColdURL != "" && (old.ColdURL == "" || s.HotRetention < old.HotRetention || s.ColdRetention < old.ColdRetention)
}
