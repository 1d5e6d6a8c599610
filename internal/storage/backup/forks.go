package backup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// checkDescent returns a *ChoiceError if a group's part of the chosen backup lacks points of an earlier backup, and its history never
// knew of a loss since. One of the two is then from a drill at the cluster's own addresses, or from disks that were put back unseen.
func (t *Archive) checkDescent(held *objstore.Inventory, chosen choice, group timeline.GroupID, part *catalog.Manifest) error {
	for _, r := range slices.Backward(chosen.others) {
		o, ok := objstore.ParseName(r.Parts[group].Manifest)
		if !ok || part.Committed(o.Stamp) || part.Forgot(o.Stamp) {
			continue
		}
		other, err := t.namedManifest(held, o.Name)
		if errors.Is(err, objstore.ErrDamaged) {
			continue
		} else if err != nil {
			return err
		}
		own, theirs := part.Receipt, other.Receipt
		declared := own.LastAck.LossChangedAt > theirs.LastAck.LossChangedAt || part.RebuiltAt > other.RebuiltAt || len(chosen.Parts[group].Lacks) > 0
		if !declared && !hasPointsOf(own, theirs) {
			return &ChoiceError{AsOf: []int64{chosen.Began, r.Began}, text: fmt.Sprintf(
				"the backups of %s and %s are of two histories from the same addresses, as after a drill, and the first lacks points of the second; "+
					"choose the cluster's own with --as-of %[1]s or --as-of %[2]s", instant(chosen.Began), instant(r.Began))}
		}
	}
	return nil
}

// hasPointsOf reports whether one history's log holds the last entry with which another stored points.
func hasPointsOf(own, theirs catalog.Receipt) bool {
	return theirs.LastAck.Index == 0 || own.LastAck.Stamp == theirs.LastAck.Stamp || own.Ancestry.Lists(theirs.LastAck.Stamp)
}
