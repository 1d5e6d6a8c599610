package editlog

import (
	"fmt"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// Take returns the changes that put a lost history's edits on record, under their own numbers, and that spend all numbers up to one.
// Groups carry out deletes in order of number, so it fails for an edit that another has overtaken.
func Take(view *cluster.View, lost []cluster.Edit, spent uint64) (changes cluster.Edits, _ error) {
	last := view.Edits.Last
	for _, e := range lost {
		if e.Number <= last {
			return changes, fmt.Errorf("edit %d would come after edit %d", e.Number, last)
		}
		last, e.Horizon = e.Number, max(e.Horizon, view.Clock.Horizon)
		switch {
		case e.Kind == cluster.EditDelete:
			e.State, e.Reason, changes.LastDelete = cluster.EditPurging, "", e.Number
		case e.State == cluster.EditRunning:
			e.State, e.Reason = cluster.EditFailed, "a recovery of control cannot tell whether it had finished; what it stored stays, and repeating it does no harm"
		}
		if e.Kind == cluster.EditReplace {
			changes.Records = append(changes.Records, makeWay(view, &e).Records...)
		}
		changes.Records = append(changes.Records, e)
	}
	changes.Last = spent
	return changes, nil
}
