package router

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// layout is what the router derives from one timeline. It never changes.
type layout struct {
	timeline *timeline.Timeline
	index    *index[target] // of the current partitions
	groups   []*lane        // by id; a group passes from one layout to the next
	serving  []*lane        // those that have a current partition
}

// A target is as much of a partition as nearly every point needs.
type target struct {
	from      int64
	partition timeline.PartitionID
	group     timeline.GroupID
}

func targetOf(p *timeline.Partition) target { return target{p.From, p.ID, p.Group} }

// current returns the newest view and its layout.
func (r *Router) current() (*cluster.View, *layout) {
	if view, l := r.agent.View(), r.layout.Load(); l.timeline == view.Timeline {
		return view, l
	}
	r.rebuilding.Lock()
	defer r.rebuilding.Unlock()
	view, l := r.agent.View(), r.layout.Load()
	if l.timeline != view.Timeline {
		l = r.newLayout(view.Timeline, slices.Clip(l.groups))
		r.layout.Store(l)
	}
	return view, l
}

func (r *Router) newLayout(line *timeline.Timeline, groups []*lane) *layout {
	for _, p := range line.Partitions() {
		for int(p.Group) >= len(groups) {
			groups = append(groups, r.newGroup(timeline.GroupID(len(groups))))
		}
	}
	l := &layout{timeline: line, groups: groups}
	var starts []string
	var targets []target
	seen := make([]bool, len(groups))
	for _, p := range line.Current() {
		starts, targets = append(starts, p.Keys.Start), append(targets, targetOf(p))
		if !seen[p.Group] {
			seen[p.Group], l.serving = true, append(l.serving, groups[p.Group])
		}
	}
	if len(starts) > 0 {
		l.index = newIndex(starts, targets)
	}
	return l
}

func (r *Router) newGroup(id timeline.GroupID) *lane {
	return r.newLane(func(timeout time.Duration, segments [][]byte) ([]byte, error) {
		return r.agent.CallGroup(id, rpc.KindWrite, timeout, segments...)
	}, false)
}

// answers reports whether any group that has a current partition is not taken for dead.
func (l *layout) answers() bool {
	return slices.ContainsFunc(l.serving, func(group *lane) bool { return group.down.Load() == nil })
}
