package planner

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// Found lays out the given number of groups in a cluster that has none, as a restore needs. It
// returns nil while too few stores can take one, or some have yet to report their disks.
// It fails if a store lacks the room that its groups need.
func (p *Planner) Found(view *cluster.View, groups int, room map[timeline.GroupID]int64, now time.Duration) (changes []GroupChange, err error) {
	p.watch(view, now)
	p.survey(view)
	r := p.newRoster(view)
	if slices.ContainsFunc(r.ready, func(h *host) bool { return h.state.firstHeard == 0 }) {
		return nil, nil
	}
	for i := range groups {
		t := &team{change: GroupChange{New: true}}
		for len(t.members) < view.Settings.Replicas {
			h := r.recruit(t, nil)
			if h == nil {
				return nil, nil
			}
			t.seat(h)
			h.incoming += room[timeline.GroupID(i+1)]
			t.change.Add = append(t.change.Add, h.Name)
		}
		t.lead(slices.MinFunc(t.members, func(a, b *host) int { return a.leads - b.leads }), "")
		changes = append(changes, t.change)
	}
	for _, h := range r.ready {
		if disk := h.state.usage; disk.DiskTotal > 0 && h.incoming > max(0, disk.DiskFree-disk.Reserve()) {
			return nil, fmt.Errorf("store %s has %d MiB free, and needs %d to load and seal the newest points; enlarge its disk or add stores, and run the same command again",
				h.Name, disk.DiskFree>>20, (h.incoming+disk.Reserve())>>20+1)
		}
	}
	return changes, nil
}
