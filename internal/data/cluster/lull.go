package cluster

import (
	"maps"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// A Lull is a group's word that its old time has nothing for the change feed, so that the feed of meters which have left need not ask it.
type Lull struct {
	Group timeline.GroupID
	// Nothing that the group posts from Since on is about a timestamp before Below, but for erasures, and what edits above Edit cause.
	Below, Since int64
	Edit         uint64
	// ErasedBefore is above the dates of the erasures up to Edit.
	ErasedBefore int64
	// The lull is void unless the group has this RebuiltAt, and control this Incarnation.
	RebuiltAt   int64       `json:",omitempty"`
	Incarnation Incarnation `json:",omitempty"`
	Revision    uint64      // when control recorded it
}

// Lulls has the last of each group. In an Update it has only those that have changed.
type Lulls map[timeline.GroupID]Lull

func (l Lulls) with(changes Lulls) Lulls {
	if len(changes) == 0 {
		return l
	}
	next := Lulls{}
	maps.Copy(next, l)
	maps.Copy(next, changes)
	return next
}

func (l Lulls) since(revision uint64) (changes Lulls) {
	for group, lull := range l {
		if lull.Revision <= revision {
			continue
		} else if changes == nil {
			changes = Lulls{}
		}
		changes[group] = lull
	}
	return changes
}

// LullOf returns a group's lull, which is zero if it is void.
func (v *View) LullOf(group timeline.GroupID) Lull {
	if lull, found := v.Lulls[group]; found && lull.Incarnation == v.Incarnation && lull.RebuiltAt == v.Groups[group].RebuiltAt {
		return lull
	}
	return Lull{}
}

// PostsNothing reports whether a group is known to have posted nothing in a span about the selected points. The partitions are all
// that it has of those.
func (v *View) PostsNothing(partitions []*timeline.Partition, sel point.Selector, posted point.Span) bool {
	lull := v.LullOf(partitions[0].Group)
	// An edit that the view lacks is dated above its floor.
	if posted.From < lull.Since || posted.To > v.DueFloor() || max(v.Edits.DeletesDropped, v.Edits.OthersDropped) > lull.Edit ||
		slices.ContainsFunc(partitions, func(p *timeline.Partition) bool { return p.Until > lull.Below }) {
		return false
	}
	first, _ := v.Edits.search(lull.Edit + 1)
	if slices.ContainsFunc(v.Edits.Records[first:], func(e Edit) bool { return e.Kind != EditDelete }) {
		return false
	}
	told := lull.Edit
	if posted.From < lull.ErasedBefore {
		told = 0
	}
	for e := range v.Edits.Deletes(told) {
		if e.Shelved != nil { // It may have any meter.
			return false
		}
		for _, meter := range e.Meters {
			had := func(p *timeline.Partition) bool { return e.From < p.Until && p.Keys.Contains([]byte(meter)) }
			if slices.ContainsFunc(partitions, had) && sel.Touches(point.MeterRange(meter)) {
				return false
			}
		}
	}
	return true
}
