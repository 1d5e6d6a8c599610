package store

import (
	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// extent bounds the points that really came to a replica under one partition. An audit of the partition scans
// its extent: the whole group would take too long, and the partition's own bounds would hide a stray point.
type extent struct {
	Partition       uint32
	Lowest, Highest string
	Oldest, Newest  int64
}

func (e extent) selector() point.Selector {
	return point.Selector{Keys: point.KeyRange{Start: e.Lowest, End: e.Highest + "\x00"}, From: e.Oldest, To: e.Newest + 1}
}

// extents is indexed by partition id, which spares every point a look-up in a map.
type extents []*extent

func (x *extents) put(e extent) {
	if missing := int(e.Partition) + 1 - len(*x); missing > 0 {
		*x = append(*x, make(extents, missing)...)
	}
	(*x)[e.Partition] = &e
}

func (x extents) get(partition uint32) *extent {
	if int(partition) < len(x) {
		return x[partition]
	}
	return nil
}

func (x *extents) cover(points *batch.Points) {
	for i, time := range points.Times {
		meter, e := points.Meter(i), x.get(points.Partitions[i])
		switch {
		case e == nil:
			x.put(extent{points.Partitions[i], string(meter), string(meter), time, time})
			continue
		case string(meter) < e.Lowest:
			e.Lowest = string(meter)
		case string(meter) > e.Highest:
			e.Highest = string(meter)
		}
		e.Oldest, e.Newest = min(e.Oldest, time), max(e.Newest, time)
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
