package member

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// WithCurrentRules returns a view that puts no value under the wrong field. A change of those rules succeeds only once most stores of each
// group with points have it, so most of any one such group can stand in for control.
func (a *Agent) WithCurrentRules() (*cluster.View, error) {
	const patience = freshTimeout / 3
	if !a.Overdue() {
		if view, err := a.Fresh(patience); err == nil {
			return view, nil
		}
	}
	view, deadline := a.View(), sched.After(a.Runtime, freshTimeout)
	front := view.Front()
	groups := slices.DeleteFunc(slices.Clone(view.Groups), func(g cluster.Group) bool { return g.ID == cluster.ControlGroup || !g.Live && !front[g.ID] })
	for i, first := 0, int(a.Runtime.Rand()>>33); i < len(groups) && deadline.Left() > 0; i++ {
		var answers atomic.Int32
		members := groups[(first+i)%len(groups)].Members
		_ = sched.Parallel(a.Runtime, len(members), len(members), func(m int) error {
			if a.Pull(view.Node(members[m].Node).Addr, patience) == nil {
				answers.Add(1)
			}
			return nil
		})
		if 2*int(answers.Load()) > len(members) {
			return a.View(), nil
		}
	}
	return a.Fresh(freshTimeout)
}

// WithRecentSettings returns the view as it is if control published that lately, and otherwise confirms it as WithCurrentRules does. It goes
// by the view's own time, since a process that wakes from a pause may first get a view that has waited for it.
func (a *Agent) WithRecentSettings() (*cluster.View, error) {
	const slack = time.Second
	if view := a.View(); a.Following() && time.Duration(a.Reckon()-view.Clock.Time) < view.Settings.Pulse()+slack {
		return view, nil
	}
	return a.WithCurrentRules()
}
