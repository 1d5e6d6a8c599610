package store

import (
	"iter"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// extent bounds the points that a replica has really received under one partition. An audit of the partition scans its extent, since the
// whole group would take too long, and the partition's own bounds would hide a stray point.
type extent struct {
	Partition       uint32
	Lowest, Highest string
	Oldest, Newest  int64
	// Latest is the exact newest timestamp, which Newest rounds up.
	Latest int64 `json:",omitempty"`

	between batch.IDRange // from Lowest to Highest
}

func (e extent) selector() point.Selector {
	return point.Selector{Keys: point.KeyRange{Start: e.Lowest, End: e.Highest + "\x00"}, From: e.Oldest, To: e.Newest + 1}
}

func (e *extent) bound(lowest, highest string) {
	e.Lowest, e.Highest, e.between = lowest, highest, batch.NewIDRange(point.KeyRange{Start: lowest, End: highest})
}

// extents is indexed by partition id.
type extents []*extent

func (x *extents) put(e extent) {
	if missing := int(e.Partition) + 1 - len(*x); missing > 0 {
		*x = append(*x, make(extents, missing)...)
	}
	e.bound(e.Lowest, e.Highest)
	(*x)[e.Partition] = &e
}

func (x extents) get(partition uint32) *extent {
	if int(partition) < len(x) {
		return x[partition]
	}
	return nil
}

// cover widens the extents to hold the points at some places, each with the whole of its hot.Era.
func (x *extents) cover(partitions []uint32, times []int64, meters iter.Seq2[int, []byte]) {
	for i, meter := range meters {
		e := x.get(partitions[i])
		oldest := point.AlignDown(times[i], hot.Era)
		newest := oldest + hot.Era - 1
		switch {
		case e == nil:
			x.put(extent{Partition: partitions[i], Lowest: string(meter), Highest: string(meter), Oldest: oldest, Newest: newest})
			continue
		case e.between.Holds(meter):
		case string(meter) < e.Lowest:
			e.bound(string(meter), e.Highest)
		case string(meter) > e.Highest:
			e.bound(e.Lowest, string(meter))
		}
		e.Oldest, e.Newest = min(e.Oldest, oldest), max(e.Newest, newest)
	}
}

// reach raises the Latest of each point's extent to that point's timestamp.
func (x extents) reach(points *sheet.Points) {
	times := points.Times[:len(points.Partitions)]
	for i, partition := range points.Partitions {
		if e := x.get(partition); e != nil {
			e.Latest = max(e.Latest, times[i])
		}
	}
}

// strays returns the known loss for points that lie beyond the end of their partition, or one with no ID if there are none. Such points
// mean that the group's stores had forgotten a fence. It leaves out those from before an operator last accepted a loss.
func (x extents) strays(line *timeline.Timeline, acceptedAt int64) (loss cluster.KnownLoss) {
	from, until := int64(timeline.Open), int64(0)
	for _, e := range x {
		if e == nil || e.Latest < acceptedAt {
			continue
		}
		if p := line.Partition(timeline.PartitionID(e.Partition)); p != nil && e.Latest >= p.Until {
			from, until = min(from, p.Until), max(until, e.Latest+1)
		}
	}
	if until != 0 {
		loss = cluster.Strays(from, until, acceptedAt)
	}
	return loss
}

// describeStrays adds the known loss of stray points to a leader's report, until control has declared it.
func (m *machine) describeStrays(report *cluster.ReplicaReport) {
	m.mu.Lock()
	loss := m.extents.strays(m.store.agent.View().Timeline, m.group().AcceptedAt)
	m.mu.Unlock()
	covers := func(other cluster.KnownLoss) bool { return other.ID == loss.ID && other.Until >= loss.Until }
	if loss.ID != 0 && report.Lacks.ID == 0 && !slices.ContainsFunc(m.group().Losses, covers) {
		loss.Until = max(loss.Until, m.store.agent.NextHorizon()) // some may still be on their way
		report.Lacks = loss
	}
}

func (x extents) dropBelow(time int64) {
	for id, e := range x {
		if e != nil && e.Newest < time {
			x[id] = nil
		}
	}
}

func (x extents) list() (all []extent) {
	for _, e := range x {
		if e != nil {
			all = append(all, *e)
		}
	}
	return all
}

func (x *extents) restore(all []extent) {
	for _, e := range all {
		x.put(e)
	}
}

// widened returns a selector of a range that also holds all of a partition.
func widened(sel point.Selector, p *timeline.Partition) point.Selector {
	all := point.Selector{Keys: p.Keys, From: p.From, To: p.Until}
	if sel.From < sel.To {
		all.Keys.Start, all.From, all.To = min(sel.Keys.Start, p.Keys.Start), min(sel.From, p.From), max(sel.To, p.Until)
		if p.Keys.End != "" {
			all.Keys.End = max(sel.Keys.End, p.Keys.End)
		}
	}
	return all
}
