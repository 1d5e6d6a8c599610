package member

import (
	"cmp"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// noteStrays looks for a scheme that ends a partition below what pledges had made this node sure of. A store has then forgotten a
// fence or a pledge. The pledges from before a group was rebuilt bind nobody.
func (a *Agent) noteStrays(old, next *cluster.View) {
	for _, scheme := range next.Timeline.After(old.Timeline.Version()) {
		for _, id := range scheme.Ends {
			p := old.Timeline.Partition(id)
			if p == nil || old.Sure(p) <= max(scheme.Effective, old.Clock.Horizon) || old.Groups[p.Group].RebuiltAt != next.Groups[p.Group].RebuiltAt {
				continue
			}
			a.strays[p.Group] = cmp.Or(a.strays[p.Group], scheme.Effective)
		}
	}
}

// Strays returns the gap that a group needs for points which it may have taken beyond a partition's end, until control has declared it.
func (a *Agent) Strays(group timeline.GroupID) cluster.Gap {
	pledged := a.NextHorizon() // control's own may lag after a stop
	a.adoptMu.Lock()
	defer a.adoptMu.Unlock()
	if from, ok := a.strays[group]; ok {
		if gap := cluster.Strayed(from, pledged); !a.View().Groups[group].Knows(gap.ID) {
			return gap
		}
		delete(a.strays, group)
	}
	return cluster.Gap{}
}
