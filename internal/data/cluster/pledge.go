package cluster

import (
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// Pledges keep writes going while control is away. Control may end a partition only with a fence
// from at least one staying member of its group, and a store never fences below what it has
// pledged. So a node that holds pledges from all those members knows that the group's partitions do
// not end below the lowest pledge.

// Fence is a store's consent that some partitions may end at a threshold. It lapses when the horizon passes
// the threshold, since control has then either committed the scheme or lost the right to.
type Fence struct {
	Threshold  int64
	Partitions []timeline.PartitionID
}

// Pledge is a store's promise that it has let no partition end below the time Below, and never
// will. The only exceptions are the schemes in the view at Revision, and the Fences listed.
type Pledge struct {
	Disk     uint64
	Below    int64
	Revision uint64
	Fences   []Fence `json:",omitempty"`
	// VouchedAt is set if only its peers or its notes have proved that the store has forgotten no fence. It is the revision that named
	// those peers, or the bucket of those notes.
	VouchedAt uint64 `json:",omitempty"`
}

// Covers reports whether the pledge counts for a group of a view. One with a VouchedAt stops counting once the group's members change,
// since a member that has left may hold a deposit that the store no longer honours. It also stops once the cold store moves, since
// later notes are in the new bucket.
func (p *Pledge) Covers(v *View, g *Group) bool {
	joinedSince := slices.ContainsFunc(g.Members, func(m Member) bool { return m.Since > p.VouchedAt })
	return p.VouchedAt == 0 || !joinedSince && v.Record.MovedAt <= p.VouchedAt
}

// PledgeAnswer is a store's answer to a node that asks for its pledge. It has no Disk while the store may have forgotten a fence.
type PledgeAnswer struct {
	Pledge
	// Horizon is control's horizon in the store's view. From it, a node that has lost touch with
	// control learns which stores still reach control.
	Horizon int64 `json:",omitempty"`
}

// FenceRequest asks the store on a disk for a fence.
type FenceRequest struct {
	Disk  uint64
	Fence Fence
	Peers []uint64 // the disks of the group's other members
	// UpAt is the store's Node.UpAt or, if the store is down, a revision that no view has yet.
	UpAt uint64 `json:",omitempty"`
	// NoteIn is the FenceNotes of the view with that Revision. AwaitNote is set if control may need this fence to stand alone.
	NoteIn    string `json:",omitempty"`
	Revision  uint64 `json:",omitempty"`
	AwaitNote bool   `json:",omitempty"`
}

// FenceAnswer is the store's pledge, which lists the fence if it was given.
type FenceAnswer struct {
	Pledge
	// Alone is set if the fence holds even if this store forgets it. Otherwise control needs it from a second store.
	Alone bool
	// Noted is set if the cold store that the request named has a note of the fence.
	Noted bool `json:",omitempty"`
}

// Lists reports whether the pledge holds a fence.
func (p *Pledge) Lists(fence Fence) bool {
	return slices.ContainsFunc(p.Fences, func(f Fence) bool {
		return f.Threshold == fence.Threshold && slices.Equal(f.Partitions, fence.Partitions)
	})
}

// extension is how far pledges carry a view beyond its horizon.
type extension struct {
	groups []int64 // by group; 0 where a member's pledge is lacking
	fenced map[timeline.PartitionID]int64
	all    int64 // the lowest bound of any open partition
}

// WithPledges returns v with the bounds that follow from the stores' pledges, by name, in place of any others.
func (v *View) WithPledges(pledges map[string]Pledge) *View {
	next := *v
	next.extension = nil
	if len(pledges) == 0 {
		return &next
	}
	next.extension = &extension{groups: make([]int64, len(v.Groups)), fenced: map[timeline.PartitionID]int64{}}
	for i := range v.Groups {
		next.extension.add(v, &v.Groups[i], pledges)
	}
	lowest := int64(math.MaxInt64)
	for _, p := range v.Timeline.Current() {
		lowest = min(lowest, next.Sure(p))
	}
	if v.Formed() {
		next.extension.all = lowest
	}
	return &next
}

func (e *extension) add(v *View, g *Group, pledges map[string]Pledge) {
	bound := int64(math.MaxInt64)
	for _, m := range g.Staying() {
		pledge := pledges[m.Node]
		if pledge.Disk != m.Disk || !pledge.Covers(v, g) || pledge.Revision > v.Revision {
			return
		}
		bound = min(bound, pledge.Below)
		for _, fence := range pledge.Fences {
			for _, id := range fence.Partitions {
				if old, ok := e.fenced[id]; !ok || fence.Threshold < old {
					e.fenced[id] = fence.Threshold
				}
			}
		}
	}
	if bound != math.MaxInt64 {
		e.groups[g.ID] = max(1, bound) // a store that has pledged nothing yet has still answered
	}
}

// GroupsBeyondHorizon returns, in order, the groups whose partitions reach past control's horizon. No other group's pledges extend the view.
func (v *View) GroupsBeyondHorizon() (ids []timeline.GroupID) {
	for _, p := range v.Timeline.Touching(point.Selector{From: v.Clock.Horizon, To: timeline.Open}) {
		ids = append(ids, p.Group)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Sure returns the time below which this view is certain of p's extent. A point that Timeline.Place
// puts in p belongs there for good if it is stamped below that time. A later point may not be
// written yet.
func (v *View) Sure(p *timeline.Partition) int64 {
	if v.extension == nil {
		return v.Clock.Horizon
	}
	bound := v.Pledged(p.Group)
	if threshold, ok := v.extension.fenced[p.ID]; ok {
		bound = min(bound, threshold)
	}
	return max(v.Clock.Horizon, bound)
}

// Pledged returns the time below which the pledges in v guarantee that a group's unfenced
// partitions do not end. It is never below the horizon.
func (v *View) Pledged(group timeline.GroupID) int64 {
	if v.extension == nil || int(group) >= len(v.extension.groups) {
		return v.Clock.Horizon
	}
	return max(v.Clock.Horizon, v.extension.groups[group])
}

// Unended reports whether the pledges in v show that, when the first of them was given, p had no
// end below the given time. p must be open in v.
func (v *View) Unended(p *timeline.Partition, below int64) bool {
	if v.extension == nil || v.extension.groups[p.Group] == 0 {
		return false
	}
	threshold, fenced := v.extension.fenced[p.ID]
	return !fenced || threshold >= below
}

// Horizon returns the time below which this view places the points of every
// meter for good.
func (v *View) Horizon() int64 {
	if v.extension == nil {
		return v.Clock.Horizon
	}
	return max(v.Clock.Horizon, v.extension.all)
}
