package editlog

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Inherit returns the changes that put the edits of a lost history on record. Groups take deletes in order of number, so one that
// other edits have overtaken gets a successor, with a new number. That has the same effect unless an import or a replace lies between the two.
func Inherit(view *cluster.View, lost cluster.Edits) cluster.Edits {
	own := &view.Edits
	changes := cluster.Edits{Last: lost.Last, LastDelete: lost.LastDelete}
	var successors []cluster.Edit
	for _, e := range Restored(lost).Records {
		deletes, overtaken := e.Kind == cluster.EditDelete, e.Number <= own.Last
		if overtaken && (!deletes || e.Number <= own.DeletesDropped || hasDelete(own, &e)) {
			continue
		}
		if overtaken && e.Successor == 0 && len(e.Meters) > 0 {
			next := e
			next.Number = max(view.SpentEdits(), changes.Last) + 1
			next.Time, next.Horizon, next.State, next.Reason = view.Clock.Now(), max(e.Horizon, view.Clock.Horizon), cluster.EditPurging, ""
			if mayEraseLater(&e, own, &lost) || next.Number > point.MaxEdit {
				e.Reason = "a recovery of control lost it, and it could now erase what a later import or replace has stored; repeat it for " + cluster.Named("meter", e.Meters)
				e.State, e.Meters = cluster.EditFailed, nil
				next.State, next.Meters, next.Reason = e.State, nil, e.Reason
			} else {
				e.State, e.Reason, e.Successor = cluster.EditPurging, "", next.Number
			}
			if next.Number <= point.MaxEdit && (e.Successor != 0 || own.Find(e.Number) != nil) {
				successors = append(successors, next)
				changes.Last, changes.LastDelete, changes.Incarnation = next.Number, next.Number, view.Incarnation
			}
		}
		if own.Find(e.Number) == nil { // Two recoveries may have given out one number.
			changes.Records = append(changes.Records, e)
		}
	}
	changes.Records = append(changes.Records, successors...)
	return changes
}

// hasDelete reports whether a delete is on record, under any number. One that has failed may have lost its meters.
func hasDelete(edits *cluster.Edits, e *cluster.Edit) bool {
	same := func(r cluster.Edit) bool {
		return r.Kind == e.Kind && r.RequestID == e.RequestID && r.From == e.From && r.To == e.To &&
			(len(r.Meters) == 0 || len(e.Meters) == 0 || slices.Equal(r.Meters, e.Meters))
	}
	if r := edits.Find(e.Number); r != nil && same(*r) {
		return true
	}
	return slices.ContainsFunc(edits.Records, same)
}

// mayEraseLater reports whether either history may have an import or a replace that began or went on after a lost delete.
// Summaries do not show which edit stored a value, so a successor could not spare those.
func mayEraseLater(e *cluster.Edit, own, lost *cluster.Edits) bool {
	later := func(r cluster.Edit) bool {
		known := lost.Find(r.Number)
		unknown := r.Number > lost.OthersDropped && (known == nil || known.RequestID != r.RequestID)
		return r.Kind != cluster.EditDelete && (r.Number > e.Number || unknown || r.State == cluster.EditRunning)
	}
	return max(own.OthersDropped, lost.OthersDropped) > e.Number || slices.ContainsFunc(own.Records, later) || slices.ContainsFunc(lost.Records, later)
}

// followSuccessors returns the records of the deletes that end, since their successors have.
func followSuccessors(edits *cluster.Edits) (ended []cluster.Edit) {
	missing := &cluster.Edit{State: cluster.EditFailed, Reason: "a recovery of control lost the edit that carried it out; repeat it"}
	for e := range edits.Deletes(0) {
		if e.Successor == 0 || e.State != cluster.EditPurging {
			continue
		}
		if next := cmp.Or(edits.Find(e.Successor), missing); next.State != cluster.EditPurging {
			ended = append(ended, *e)
			ended[len(ended)-1].State, ended[len(ended)-1].Reason = next.State, next.Reason
		}
	}
	return ended
}
