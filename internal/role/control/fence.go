package control

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// fenceTimeout is short, since the horizon waits while fences are gathered.
const fenceTimeout = 500 * time.Millisecond

// fence returns a threshold, from the earliest on, at which a witness of each group has agreed that the
// partitions may end.
func (l *leader) fence(view *cluster.View, ends []timeline.PartitionID, earliest int64) (int64, error) {
	byGroup := map[timeline.GroupID][]timeline.PartitionID{}
	for _, id := range ends {
		group := view.Timeline.Partition(id).Group
		byGroup[group] = append(byGroup[group], id)
	}
	lacking, needed := l.gatherFences(view, byGroup, earliest)
	if needed == earliest {
		return earliest, nil
	}
	// Pledges are in use, and may rise once more meanwhile. A distant threshold would hold up all later ones.
	latest := earliest + int64(2*view.Settings.Reach())
	if later := floorMilli(min(needed, math.MaxInt64/2) + int64(2*view.Settings.Pulse())); later <= latest {
		lacking, needed = l.gatherFences(view, byGroup, later)
		if needed == later {
			return later, nil
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range lacking {
		l.planner.NoteUnfenced(id, l.rt.Elapsed())
	}
	return 0, rpc.Errorf(rpc.Failed, "partition %d cannot end now: none of its replicas can be reached and consent", byGroup[lacking[0]][0])
}

// fencing collects the witnesses' answers for one threshold.
type fencing struct {
	mu       sync.Mutex
	waiting  int
	lowest   map[timeline.GroupID]int64 // the lowest threshold that some witness has accepted, or would
	answered sched.Watch
}

// worst returns the highest threshold that a group needs, and the groups that need it.
func (f *fencing) worst() (groups []timeline.GroupID, needed int64, final bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(f.lowest)) {
		if f.lowest[id] > needed {
			groups, needed = nil, f.lowest[id]
		}
		if f.lowest[id] == needed {
			groups = append(groups, id)
		}
	}
	return groups, needed, f.waiting == 0
}

func (f *fencing) note(group timeline.GroupID, accepts int64) {
	f.mu.Lock()
	f.lowest[group] = min(f.lowest[group], accepts)
	f.waiting--
	f.mu.Unlock()
	f.answered.Changed()
}

// gatherFences asks all the witnesses at once. needed is the threshold itself if every group is fenced.
func (l *leader) gatherFences(view *cluster.View, byGroup map[timeline.GroupID][]timeline.PartitionID, threshold int64) (worst []timeline.GroupID, needed int64) {
	f := &fencing{lowest: map[timeline.GroupID]int64{}}
	groups := slices.Sorted(maps.Keys(byGroup))
	for _, id := range groups {
		f.lowest[id] = math.MaxInt64
		f.waiting += len(view.Groups[id].Staying())
	}
	for _, id := range groups {
		for _, m := range view.Groups[id].Staying() {
			l.rt.Go(func() { f.note(id, l.askFence(view, m, cluster.Fence{Threshold: threshold, Partitions: byGroup[id]})) })
		}
	}
	f.answered.Await(l.rt, sched.Forever, func() (final bool) {
		worst, needed, final = f.worst()
		return final || needed == threshold
	})
	return worst, needed
}

// askFence returns the fence's threshold if the member gave it, and otherwise a higher one that it might give.
func (l *leader) askFence(view *cluster.View, m cluster.Member, fence cluster.Fence) int64 {
	if m.WitnessFrom > fence.Threshold {
		return m.WitnessFrom
	}
	if view.Node(m.Node).Down && !l.hears(m.Node) {
		return math.MaxInt64 // every other change would wait out the call
	}
	request := cluster.FenceRequest{Disk: m.Disk, Fence: fence}
	pledge, err := rpc.CallJSON[cluster.Pledge](l.agent.Endpoint, view.Node(m.Node).Addr, rpc.KindFence, fenceTimeout, request)
	switch {
	case err != nil || pledge.Disk != m.Disk:
		return math.MaxInt64
	case pledge.Lists(fence):
		return fence.Threshold
	}
	return max(pledge.Below, fence.Threshold+1)
}

// vouch lets a group's new members fence, from a threshold on that no one can have passed on the pledges of
// the earlier members alone. It reports whether any member is still waiting for that.
func vouch(g *cluster.Group, reports map[string]*cluster.Report) (waiting bool) {
	for i := range g.Members {
		joined := &g.Members[i]
		if joined.WitnessFrom != timeline.Open || joined.Leaving {
			continue
		}
		for _, m := range g.Members {
			// Every view from before the new member needs m's pledge, or is covered by m's own WitnessFrom.
			needed, report := !m.Leaving || m.Since >= joined.Since, reports[m.Node]
			if needed && report != nil && report.Pledge.Disk == m.Disk && report.Pledge.Revision >= joined.Since {
				joined.WitnessFrom = min(joined.WitnessFrom, max(m.WitnessFrom, report.Pledge.Below))
			}
		}
		waiting = waiting || joined.WitnessFrom == timeline.Open
	}
	return waiting
}
