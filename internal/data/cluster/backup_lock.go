package cluster

import (
	"slices"
	"strconv"
	"strings"
)

// A group takes its snapshot only late in a backup. So an order that destroys data meanwhile could take from the backup what was
// acknowledged before it began. Control therefore lists each backup as it begins, and such an order strikes all that have not ended.
// A part gets its manifest only if the backup is still listed after its snapshot, and the backup its record only if it is at the end.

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
		deleted := slices.ContainsFunc(v.Edits.Records, func(e Edit) bool { return e.Kind == EditDelete && e.Time >= backup.Began })
		return deleted || v.hasOrderSince(backup.ID)
	}
	return !slices.ContainsFunc(v.Backups, func(b BackupLock) bool { return b.ID == backup.ID && b.Incarnation == v.Incarnation })
}

// revisionMark comes before the revision in a backup's id.
const revisionMark = "-at-"

// BackupID returns the id of a backup that begins with this view. Where control lists no backups, it bears the view's revision, since
// the id is the one thing that programs of that format pass on from round to round.
func (v *View) BackupID(random string) string {
	if v.Format >= FormatBackupLock {
		return random
	}
	return random + revisionMark + strconv.FormatUint(v.Revision, 10)
}

// NeedsRecord reports whether only its record shows a backup to be whole. Stores of format 4 write their manifests without asking
// whether an order has spoilt it.
func NeedsRecord(backupID string) bool { return strings.Contains(backupID, revisionMark) }

// hasOrderSince reports whether an order that may have shortened a retention came after the revision in a backup's id. The settings
// cannot show that, since they may have been put back. Every change of them leaves a receipt with an answer.
func (v *View) hasOrderSince(backupID string) bool {
	_, digits, _ := strings.Cut(backupID, revisionMark)
	revision, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		return true // A router of format 4 began it, so no order can be shown to be earlier.
	}
	later := v.Orders.After(revision)
	someAreForgotten := len(later) == KeptReceipts
	return someAreForgotten || slices.ContainsFunc(later, func(r Receipt) bool { return r.Answer != nil })
}

// Shortens reports whether the settings keep less than earlier ones. Nothing is dropped without a cold store.
func (s *Settings) Shortens(old *Settings) bool {
	return s.ColdURL != "" && (old.ColdURL == "" || s.HotRetention < old.HotRetention || s.ColdRetention < old.ColdRetention)
}
