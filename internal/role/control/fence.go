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

// fenceTimeout is short, since the horizon waits while fences are gathered. It allows for two slow syncs. A store that is
// known not to work gets only hastyFenceTimeout.
const fenceTimeout, hastyFenceTimeout = 1250 * time.Millisecond, 500 * time.Millisecond

// fence returns a threshold, from the earliest on, at which enough stores of each group have agreed that
// the partitions may end.
func (l *leader) fence(view *cluster.View, ends []timeline.PartitionID, earliest int64) (int64, error) {
	byGroup := map[timeline.GroupID][]timeline.PartitionID{}
	for _, id := range ends {
		group := view.Timeline.Partition(id).Group
		byGroup[group] = append(byGroup[group], id)
	}
	f := fencer{l.rt, l.agent.Endpoint, l.hears, view, byGroup, view.FenceNotes(l.agent.Site())}
	lacking, needed := f.gather(earliest)
	if needed == earliest {
		return earliest, nil
	}
	// The stores have pledged beyond the earliest threshold, and may raise their pledges once more
	// before the second attempt. A distant threshold is refused, since it would delay all later
	// schemes.
	latest := earliest + int64(2*view.Settings.Reach())
	if later := floorMilli(min(needed, math.MaxInt64/2) + int64(2*view.Settings.Pulse())); later <= latest {
		lacking, needed = f.gather(later)
		if needed == later {
			return later, nil
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range lacking {
		l.planner.NoteUnfenced(id, l.rt.Elapsed())
	}
	return 0, rpc.Errorf(rpc.Failed, "partition %d cannot end now: too few of its replicas can be reached and consent", byGroup[lacking[0]][0])
}

// never stands for the threshold that a store accepts when it does not answer.
const never = math.MaxInt64

// consent is one store's answer to a request for a fence.
type consent struct {
	from  int64 // the lowest threshold that the store has accepted, or would
	alone bool  // its fence needs no second one
}

// fencedFrom returns the lowest threshold that one store accepts alone, or two together.
func fencedFrom(consents []consent) int64 {
	alone, first, second := int64(never), int64(never), int64(never)
	for _, c := range consents {
		if c.alone {
			alone = min(alone, c.from)
		}
		first, second = min(first, c.from), min(second, max(first, c.from))
	}
	return min(alone, second)
}

// fencing collects the stores' answers for one threshold.
type fencing struct {
	mu       sync.Mutex
	waiting  int
	consents map[timeline.GroupID][]consent
	answered sched.Watch
}

// worst returns the highest threshold that a group needs, and the groups that need it.
func (f *fencing) worst() (groups []timeline.GroupID, needed int64, final bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(f.consents)) {
		from := fencedFrom(f.consents[id])
		if from > needed {
			groups, needed = nil, from
		}
		if from == needed {
			groups = append(groups, id)
		}
	}
	return groups, needed, f.waiting == 0
}

func (f *fencing) note(group timeline.GroupID, c consent) {
	f.mu.Lock()
	f.consents[group] = append(f.consents[group], c)
	f.waiting--
	f.mu.Unlock()
	f.answered.Changed()
}

// fencer asks the stores for the fences of one scheme.
type fencer struct {
	rt       sched.Runtime
	endpoint *rpc.Endpoint
	hears    func(node string) bool
	view     *cluster.View
	ends     map[timeline.GroupID][]timeline.PartitionID
	// notes is the view's FenceNotes.
	notes string
}

// gather asks all the stores at once. needed is the threshold itself if every group is fenced.
func (f fencer) gather(threshold int64) (worst []timeline.GroupID, needed int64) {
	answers := &fencing{consents: map[timeline.GroupID][]consent{}}
	groups := slices.Sorted(maps.Keys(f.ends))
	for _, id := range groups {
		answers.consents[id] = nil
		answers.waiting += len(f.view.Groups[id].Staying())
	}
	for _, id := range groups {
		g := &f.view.Groups[id]
		for _, m := range g.Staying() {
			f.rt.Go(func() {
				answers.note(id, f.ask(g, m, cluster.Fence{Threshold: threshold, Partitions: f.ends[id]}))
			})
		}
	}
	answers.answered.Await(f.rt, sched.Forever, func() (final bool) {
		worst, needed, final = answers.worst()
		return final || needed == threshold
	})
	return worst, needed
}

// ask asks one member for a fence. The consent names the fence's threshold if the member gave
// it, and otherwise the lowest threshold that the member might accept.
func (f fencer) ask(g *cluster.Group, m cluster.Member, fence cluster.Fence) consent {
	if m.FencesFrom > fence.Threshold {
		return consent{from: m.FencesFrom, alone: true}
	}
	node := f.view.Node(m.Node)
	if node.Down && !f.hears(m.Node) {
		return consent{from: never} // every other change would wait out the call
	}
	request := cluster.FenceRequest{Disk: m.Disk, Fence: fence, UpAt: node.UpAt}
	if node.Down {
		request.UpAt = math.MaxUint64
	}
	for _, peer := range f.view.Peers(g, m.Disk) {
		request.Peers = append(request.Peers, peer.Disk)
	}
	if f.notes != "" {
		request.NoteIn, request.Revision, request.AwaitNote = f.notes, f.view.Revision, f.lacksTwoFences(g, fence.Threshold)
	}
	timeout := fenceTimeout
	if !node.Serves() && !request.AwaitNote {
		timeout = hastyFenceTimeout
	}
	answer, err := rpc.CallJSON[cluster.FenceAnswer](f.endpoint, node.Addr, rpc.KindFence, timeout, request)
	if err != nil || answer.Disk != m.Disk {
		return consent{from: never}
	}
	noteIsFound := answer.Noted && !f.view.Record.MayBeMissed()
	c := consent{from: fence.Threshold, alone: answer.Alone && (f.notes == "" || noteIsFound || !answer.Lists(fence))}
	if !answer.Lists(fence) {
		c.from = max(answer.Below, fence.Threshold+1)
	}
	return c
}

// lacksTwoFences reports whether fewer than two of a group's stores can be expected to fence. Only then does a scheme need the cold store.
func (f fencer) lacksTwoFences(g *cluster.Group, threshold int64) bool {
	able := 0
	for _, m := range g.Staying() {
		if m.FencesFrom <= threshold && f.view.Node(m.Node).Serves() && f.view.Intact(m) {
			able++
		}
	}
	return able < 2
}

// vouch sets the threshold from which each new member of a group may fence. It is a bound on the
// earlier members' pledges, so no node can have written past it on those pledges alone. One earlier
// member may be on an old disk, so the bound needs the reports of two, unless only one remains.
// vouch reports whether any new member still lacks its threshold.
func vouch(g *cluster.Group, reports map[string]*cluster.Report, gone func(cluster.Member) bool) (waiting bool) {
	for i := range g.Members {
		joined := &g.Members[i]
		if joined.FencesFrom != timeline.Open || joined.Leaving {
			continue
		}
		var bounds []int64
		remaining := 0
		for _, m := range g.Members {
			// Only a member that counts in the bound may report one. A view from before the new member
			// joined either needs m's pledge, or is covered by m's own FencesFrom.
			if m.FencesFrom == timeline.Open || m.Leaving && m.Since < joined.Since {
				continue
			}
			if !gone(m) {
				remaining++
			}
			if report := reports[m.Node]; report != nil && report.Pledge.Disk == m.Disk && report.Pledge.Revision >= joined.Since {
				bounds = append(bounds, max(m.FencesFrom, report.Pledge.Below))
			}
		}
		if needed := min(max(remaining, 1), 2); len(bounds) >= needed {
			slices.Sort(bounds)
			joined.FencesFrom = bounds[needed-1]
		}
		waiting = waiting || joined.FencesFrom == timeline.Open
	}
	return waiting
}
