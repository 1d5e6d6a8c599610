package planner

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// Found lays out the given number of groups in a cluster that has none, as a restore needs. It
// returns nil while too few stores can take one.
func (p *Planner) Found(view *cluster.View, groups int, now time.Duration) (changes []GroupChange) {
	p.watch(view, now)
	p.survey(view)
	r := p.newRoster(view)
	for range groups {
		t := &team{change: GroupChange{New: true}}
		for len(t.members) < view.Settings.Replicas {
			h := r.recruit(t, nil)
			if h == nil {
				return nil
			}
			t.seat(h)
			t.change.Add = append(t.change.Add, h.Name)
		}
		changes = append(changes, t.change)
	}
	return changes
}
