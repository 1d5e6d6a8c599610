// Package editlog has control's rules for the record of edits. It has no clock and does no I/O: each function takes a view, and
// returns the changes to commit.
package editlog

import (
	"cmp"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	// Every node holds the records of deletes until their time has expired, and the groups hold an erasure for each of their meters.
	// MaxDeleteBytes bounds the meters that are not shelved yet, and maxRecordBytes the rest.
	// A record counts for recordBytes beside its texts, and a meter for meterBytes beside its id.
	MaxDeleteBytes, maxRecordBytes = 2 << 20, 8 << 20
	recordBytes, meterBytes        = 160, 3
	// KeptOthers is how many of the newest imports and replaces stay on record. As many older ones may stay since they still run.
	KeptOthers = 2048
	// One of those that has ended stays until so many more have begun, since its sender may ask again.
	lingering = 512

	maxRequestID, maxMotive = 128, 500
)

// ErrFutureDelete refuses a delete that would cover no time.
var ErrFutureDelete = rpc.Errorf(rpc.Invalid, "from lies in the future, and a delete ends at the present")

// Begin returns the number of the edit that a request asks for, and the changes that record it. There are none if the request has
// been made before. Some group may have only summaries of the time below coldBelow.
func Begin(view *cluster.View, req cluster.EditRequest, coldBelow int64) (number uint64, changes cluster.Edits, _ error) {
	req.Meters = slices.Compact(slices.Sorted(slices.Values(req.Meters)))
	if err := validate(&req); err != nil {
		return 0, changes, err
	}
	records := view.Edits.Records
	if i := slices.IndexFunc(records, func(e cluster.Edit) bool { return e.RequestID == req.RequestID }); i >= 0 {
		return records[i].Number, changes, checkRepeat(&records[i], &req)
	}
	req.To = min(req.To, view.Clock.Horizon)
	req.Restores = min(req.Restores, view.Edits.Last)
	edit := cluster.Edit{
		EditRequest: req, Number: view.SpentEdits() + 1,
		Time: view.Clock.Now(), Horizon: view.Clock.Horizon, State: cluster.EditRunning,
		Guarded: req.Kind == cluster.EditReplace, KeepsHistory: req.Kind != cluster.EditDelete && view.Format >= cluster.FormatHistory,
	}
	if edit.Number > point.MaxEdit {
		return 0, changes, rpc.Errorf(rpc.Conflict, "the cluster has used up its numbers for edits")
	}
	if req.Kind == cluster.EditDelete {
		if err := checkDelete(view, &edit, coldBelow); err != nil {
			return 0, changes, err
		}
		edit.State, changes.LastDelete = cluster.EditPurging, edit.Number
	} else if changes = makeWay(view, &edit); len(changes.Spared) > KeptOthers {
		return 0, cluster.Edits{}, rpc.Errorf(rpc.Overloaded, "over %d imports are unfinished; commit their last pieces, or wait an hour for them to fail", KeptOthers)
	}
	changes.Records, changes.Last, changes.Incarnation = append(changes.Records, edit), edit.Number, view.Incarnation
	return edit.Number, changes, nil
}

func validate(req *cluster.EditRequest) error {
	deletes := req.Kind == cluster.EditDelete
	switch {
	case req.RequestID == "" || len(req.RequestID) > maxRequestID:
		return rpc.Errorf(rpc.Invalid, "request_id must have from 1 to %d bytes", maxRequestID)
	case len(req.Motive) > maxMotive:
		return rpc.Errorf(rpc.Invalid, "reason may have at most %d bytes", maxMotive)
	case !deletes && req.Kind != cluster.EditImport && req.Kind != cluster.EditReplace:
		return rpc.Errorf(rpc.Invalid, "kind must be import, replace or delete")
	case !deletes && (len(req.Meters) > 0 || req.From != 0 || req.To != 0):
		return rpc.Errorf(rpc.Invalid, "only a delete takes meters, from and to")
	case req.Kind != cluster.EditReplace && req.Restores != 0:
		return rpc.Errorf(rpc.Invalid, "only a replace takes restores")
	case deletes && len(req.Meters) == 0:
		return rpc.Errorf(rpc.Invalid, "a delete needs at least one meter")
	case deletes && (req.From < 0 || req.From >= req.To):
		return rpc.Errorf(rpc.Invalid, "from must be before to, and not before 1970")
	}
	for _, meter := range req.Meters {
		if meter == "" || len(meter) > point.MaxMeterLen || !utf8.ValidString(meter) {
			return rpc.Errorf(rpc.Invalid, "meter %.40q is not 1 to %d bytes of UTF-8", meter, point.MaxMeterLen)
		}
	}
	return nil
}

func checkRepeat(earlier *cluster.Edit, req *cluster.EditRequest) error {
	endedAtPresent := earlier.To >= min(earlier.Time, earlier.Horizon) && req.To > earlier.To
	if earlier.Kind != req.Kind || earlier.Motive != req.Motive || !hasMeters(earlier, req.Meters) || earlier.From != req.From || earlier.To != req.To && !endedAtPresent {
		return rpc.Errorf(rpc.Conflict, "that request id was used for another request, which made edit %d; choose a new one", earlier.Number)
	}
	return nil
}

func checkDelete(view *cluster.View, edit *cluster.Edit, coldBelow int64) error {
	settings := &view.Settings
	if settings.ColdURL != "" {
		coldBelow = max(coldBelow, view.Clock.Aged-int64(settings.HotRetention))
	}
	records, meters := bytesOf(edit)
	for earlier := range view.Edits.Deletes(0) {
		record, own := bytesOf(earlier)
		records, meters = records+record, meters+own
	}
	switch {
	case edit.From >= edit.To:
		return ErrFutureDelete
	case edit.CutsBucket(coldBelow, settings.ColdBucket):
		return rpc.Errorf(rpc.Invalid, "time before %s may be cold, so from and to must be multiples of the cold bucket there, which is %v",
			time.Unix(0, coldBelow).UTC().Format(time.RFC3339), settings.ColdBucket)
	case records > maxRecordBytes:
		return rpc.Errorf(rpc.Conflict, "the record of deletes would pass its limit on their number; a delete stays on it until its time has expired")
	case meters > MaxDeleteBytes:
		return rpc.Errorf(rpc.Conflict, "the record of deletes would pass its limit of %d MiB of meter ids; those of earlier deletes leave it "+
			"soon after their time has gone cold, and a delete of up to %d KiB then fits", MaxDeleteBytes>>20, (MaxDeleteBytes-volumeBytes)>>10)
	}
	return nil
}

func bytesOf(edit *cluster.Edit) (record, meters int) {
	for _, meter := range edit.Meters {
		meters += meterBytes + len(meter)
	}
	if edit.Shelved != nil {
		record = shelvedBytes
	}
	return record + recordBytes + len(edit.RequestID) + len(edit.Token) + len(edit.Motive), meters
}

// makeWay returns the changes that precede an import or a replace. Summaries keep no versions, so only one replace runs at a time.
func makeWay(view *cluster.View, next *cluster.Edit) (changes cluster.Edits) {
	others, recent := 1, uint64(0)
	// The last replace and the last import that kept no history stay on record, so that answers can go on saying so.
	unrecorded := map[cluster.EditKind]uint64{}
	for _, e := range slices.Backward(view.Edits.Records) {
		if e.Kind == cluster.EditDelete {
			continue
		}
		if !e.KeepsHistory && view.Format >= cluster.FormatHistory {
			unrecorded[e.Kind] = max(unrecorded[e.Kind], e.Number)
		}
		if others++; others <= lingering && (recent == 0 || e.Revision < recent) {
			recent = e.Revision
		}
		if others > KeptOthers {
			changes.OthersDropped = max(changes.OthersDropped, e.Number)
			if e.State != cluster.EditRunning && e.Number != unrecorded[e.Kind] && (e.Revision <= recent || len(changes.Spared) >= lingering) {
				continue
			}
			changes.Spared = append(changes.Spared, e.Number)
		}
		if e.Kind == cluster.EditReplace && next.Kind == cluster.EditReplace && e.State == cluster.EditRunning {
			e.State, e.Reason = cluster.EditFailed, fmt.Sprintf("replace %d began before it had finished", next.Number)
			changes.Records = append(changes.Records, e)
		}
	}
	slices.Reverse(changes.Spared)
	return changes
}

// Running returns the record of an import or a replace, and fails unless that can take more points.
func Running(view *cluster.View, number uint64) (*cluster.Edit, error) {
	switch edit := view.Edits.Find(number); {
	case edit == nil:
		return nil, rpc.Errorf(rpc.NotFound, "edit %d is not on record", number)
	case edit.Kind == cluster.EditDelete:
		return nil, rpc.Errorf(rpc.Invalid, "edit %d is a delete, which takes no points", number)
	case edit.State != cluster.EditRunning:
		return edit, rpc.Errorf(rpc.Conflict, "edit %d has ended: %s", number, cmp.Or(edit.Reason, "its last piece is committed"))
	default:
		return edit, nil
	}
}

// Finish returns the changes that mark an import or a replace as done. There are none if it is done already.
func Finish(view *cluster.View, number uint64) (changes cluster.Edits, _ error) {
	switch edit, err := Running(view, number); {
	case edit != nil && edit.State == cluster.EditDone:
	case err != nil:
		return changes, err
	default:
		changes.Records = []cluster.Edit{*edit}
		changes.Records[0].State = cluster.EditDone
		changes.Records[0].Ended = view.Clock.Horizon
	}
	return changes, nil
}

// Expire returns the changes that drop the records of the oldest deletes, once they have ended and their time has expired.
func Expire(view *cluster.View) (changes cluster.Edits) {
	for edit := range view.Edits.Deletes(0) {
		if edit.State == cluster.EditPurging || edit.Horizon > view.Clock.Aged-int64(view.Settings.ColdRetention) {
			break
		}
		if changes.DeletesDropped = edit.Number; view.Format >= cluster.FormatErasedBelow {
			changes.ErasedBelow = max(changes.ErasedBelow, min(edit.To, edit.Horizon))
		}
	}
	return changes
}

// Restored returns the record with which a restored cluster begins. Its files may be older than the record, so each delete has
// to be proved purged again.
func Restored(source cluster.Edits) cluster.Edits {
	source.Records, source.Incarnation = slices.Clone(source.Records), 0
	for i := range source.Records {
		switch edit := &source.Records[i]; {
		case edit.Kind == cluster.EditDelete && edit.State == cluster.EditDone:
			edit.State = cluster.EditPurging
		case edit.State == cluster.EditRunning:
			edit.State, edit.Reason = cluster.EditFailed, "the cluster was restored from before it had finished"
		}
	}
	return source
}
