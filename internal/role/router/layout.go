package router

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// layout is what the router derives from one timeline. It never changes.
type layout struct {
	timeline *timeline.Timeline
	ranges   ranges   // of the current partitions
	targets  []target // by range
	lanes    []*lane  // by route; each passes from one layout to the next
	serving  []*lane  // the live lanes of the groups that have a current partition
}

// A route names one of a group's two lanes. Late points have their own, with its own calls and credit, since their leader compares
// them with its files before it answers. So no live point waits behind them.
type route uint32

// nowhere is the route of a point that is not sent.
const nowhere route = math.MaxUint32

func liveRoute(group timeline.GroupID) route { return 2 * route(group) }

func lateRoute(group timeline.GroupID) route { return 2*route(group) + 1 }

func (r route) group() timeline.GroupID { return timeline.GroupID(r / 2) }

func (r route) isLate() bool { return r%2 == 1 }

// A target holds the few facts about a partition that are needed to place almost every point.
type target struct {
	from      int64
	partition timeline.PartitionID
	route     route
}

func targetOf(p *timeline.Partition) target {
	return target{p.From, p.ID, liveRoute(p.Group)}
}

// current returns the newest view and its layout.
func (r *Router) current() (*cluster.View, *layout) {
	if view, l := r.agent.View(), r.layout.Load(); l.timeline == view.Timeline {
		return view, l
	}
	r.rebuilding.Lock()
	defer r.rebuilding.Unlock()
	view, l := r.agent.View(), r.layout.Load()
	if l.timeline != view.Timeline {
		l = r.newLayout(view.Timeline, slices.Clip(l.lanes))
		r.layout.Store(l)
	}
	return view, l
}

func (r *Router) newLayout(line *timeline.Timeline, lanes []*lane) *layout {
	credit := batch.FirstCredit(len(r.agent.View().Routers()))
	for _, p := range line.Partitions() {
		for int(lateRoute(p.Group)) >= len(lanes) {
			lanes = append(lanes, r.newRoute(route(len(lanes)), credit))
		}
	}
	l := &layout{timeline: line, lanes: lanes}
	var starts []string
	seen := make([]bool, len(lanes))
	for _, p := range line.Current() {
		starts, l.targets = append(starts, p.Keys.Start), append(l.targets, targetOf(p))
		if !seen[p.Group] {
			seen[p.Group], l.serving = true, append(l.serving, lanes[liveRoute(p.Group)])
		}
	}
	l.ranges = newRanges(starts)
	return l
}

func (r *Router) newRoute(to route, credit int) *lane {
	return r.newLane(func(rules []byte, timeout time.Duration, bundles [][]byte) ([]byte, error) {
		return r.agent.WriteGroup(to.group(), rules, timeout, bundles...)
	}, credit)
}

// answers reports whether any group that has a current partition is not taken for dead.
func (l *layout) answers() bool {
	return slices.ContainsFunc(l.serving, func(group *lane) bool { return group.down.Load() == nil })
}

// dead counts the groups with a current partition that are taken for dead.
func (l *layout) dead() (count int64) {
	for _, group := range l.serving {
		if group.down.Load() != nil {
			count++
		}
	}
	return count
}
