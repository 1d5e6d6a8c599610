package editlog

import (
	"fmt"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// Round is one inquiry into the deletes that are purging. A delete is done once, in a single round, every store has proved that its
// disk has none of its values, and a leader of every group has proved that of the bucket.
type Round struct {
	// Asked are the deletes to ask the Stores about, in order.
	Asked  []uint64
	Stores []*cluster.Node

	view  *cluster.View
	found cluster.PurgeReport
}

// NewRound begins a round. No group has cold time from coldBelow on.
func NewRound(view *cluster.View, coldBelow int64) *Round {
	r := &Round{view: view}
	for edit := range view.Edits.Deletes(0) {
		switch reason := Unripe(view, edit, coldBelow); {
		case edit.State != cluster.EditPurging:
		case reason != "":
			r.found.Hold(reason, edit.Number)
		default:
			r.Asked = append(r.Asked, edit.Number)
		}
	}
	for i := range view.Nodes {
		if n := &view.Nodes[i]; n.Has(cluster.Store) && !n.Retired && len(r.Asked) > 0 {
			r.Stores = append(r.Stores, n)
		}
	}
	return r
}

// Unripe returns why no store need be asked about a delete yet, or "". No group has cold time from coldBelow on.
func Unripe(view *cluster.View, edit *cluster.Edit, coldBelow int64) string {
	const rule = ", and values leave the disks only as their time goes cold"
	switch {
	case view.Settings.ColdURL == "":
		return "the cluster has no cold store" + rule
	case edit.To > coldBelow:
		return "some of its time is still hot" + rule
	}
	return ""
}

// Conclude takes the answer of each of the Stores, which is nil if it gave none. It returns the changes to the record, and why each
// of the other deletes is still purging.
func (r *Round) Conclude(answers []*cluster.PurgeReport) (changes cluster.Edits, found *cluster.PurgeReport) {
	found = &r.found
	if i := slices.Index(answers, nil); i >= 0 {
		found.Hold(fmt.Sprintf("store %s is away or did not answer; if it is gone for good, retire it and wipe its disk", r.Stores[i].Name), r.Asked...)
		return changes, found
	}
	for _, answer := range answers {
		for _, number := range r.Asked {
			found.Hold(answer.Held[number], number)
		}
		found.Leads, found.Cut = append(found.Leads, answer.Leads...), append(found.Cut, answer.Cut...)
		found.Kept = append(found.Kept, answer.Kept[:min(len(answer.Kept), cluster.MaxKeptObjects-len(found.Kept))]...)
	}
	for _, g := range r.view.Groups {
		if g.ID != cluster.ControlGroup && g.Live && !slices.Contains(found.Leads, g.ID) {
			found.Hold(fmt.Sprintf("group %d has no leader that reaches the cold store", g.ID), r.Asked...)
		}
	}
	for _, number := range found.Unheld(r.Asked) {
		edit := *r.view.Edits.Find(number)
		if edit.State = cluster.EditDone; slices.Contains(found.Cut, number) {
			edit.State, edit.Reason = cluster.EditFailed, cluster.CutBucket
		}
		changes.Records = append(changes.Records, edit)
	}
	return changes, found
}

// Reopen returns the changes that have each delete proved again, as when the cold store moves to a copy that may be older than the purge.
func Reopen(view *cluster.View) (changes cluster.Edits) {
	for edit := range view.Edits.Deletes(0) {
		if edit.State == cluster.EditDone {
			changes.Records = append(changes.Records, *edit)
			changes.Records[len(changes.Records)-1].State = cluster.EditPurging
		}
	}
	return changes
}
