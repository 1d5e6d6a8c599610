package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// vacancy is when a group was first seen with no leader, and a time above all the points that it can have taken.
type vacancy struct {
	since   time.Duration
	horizon int64
	unseen  bool // some member was silent at the last look
}

// vacancies has an entry for each data group that has no leader. Its methods read no clock and take no lock.
type vacancies map[timeline.GroupID]vacancy

// next returns the vacancies that some reports show. Those that are new begin at now.
func (v vacancies) next(view *cluster.View, reports map[string]*cluster.Report, now vacancy) vacancies {
	leaders, next := leadersOf(reports), vacancies{}
	for _, g := range view.Groups[1:] {
		if !leaders[g.ID].Leads {
			vacant := cmp.Or(v[g.ID], now)
			// A member that control does not hear may lead, and take points on pledges until it is heard again.
			silent := slices.ContainsFunc(g.Members, func(m cluster.Member) bool { return reports[m.Node] == nil })
			if silent || vacant.unseen {
				vacant.horizon = max(vacant.horizon, now.horizon)
			}
			vacant.unseen = silent
			next[g.ID] = vacant
		}
	}
	return next
}

// age returns for how long a group has had no leader, at the least.
func (v vacancies) age(group timeline.GroupID, now time.Duration) time.Duration {
	return now - cmp.Or(v[group].since, now)
}
