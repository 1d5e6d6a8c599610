package recovery

import (
	"maps"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// A salvaged row has only the last values of its point, and the group may lack what it replaced. So salvage makes no history of its own,
// and sends the copy's after the points.

// sendHistory sends the points that wait, and then some changes to the groups that own their points.
func (v *salvager) sendHistory(changes []*trail.Change) (err error) {
	if err := v.sendAll(); err != nil || v.deferred { // The whole copy will then be offered again.
		return err
	}
	view, owned := v.agent.View(), map[timeline.GroupID][]*trail.Change{}
	for _, c := range changes {
		owner := v.group
		if p := view.Timeline.Place([]byte(c.Meter), c.Time); p != nil {
			owner = p.Group
		}
		if !slices.Contains(view.Record.DroppedEdits, c.Edit) {
			owned[owner] = append(owned[owner], c)
		}
	}
	for _, group := range slices.Sorted(maps.Keys(owned)) {
		v.job.Aside(func() {
			_, err = v.agent.CallGroup(group, rpc.KindSalvageOld, salvageTimeout, trail.Encode(owned[group]))
		})
		if rpc.CodeOf(err) == rpc.Overloaded {
			v.deferred = true
		} else if err != nil {
			return err
		}
	}
	return nil
}
