package store

import (
	"math"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// A leader checks that every point lies in its partition. Most lie well inside a partition that it has just seen, and comparing a few
// integers then proves that.

// plotCache holds the sure parts of some partitions of one view. A plot's owner is its group, and the cache's generation when it was learned.
type plotCache struct {
	view       *cluster.View
	generation uint64
	plots      batch.Plots
}

var plots = sync.Pool{New: func() any { return new(plotCache) }}

func (c *plotCache) owner(group timeline.GroupID) uint64 { return c.generation<<32 | uint64(group) }

func (c *plotCache) learn(p *timeline.Partition) {
	known, owner := &c.plots[int(p.ID)%len(c.plots)], c.owner(p.Group)
	if known.Owner != owner || known.Partition != uint32(p.ID) {
		*known = batch.Plot{Owner: owner, Partition: uint32(p.ID), From: p.From, Until: min(p.Until, c.view.Sure(p)), IDs: batch.NewIDRange(p.Keys)}
	}
}

// admit returns the first point from one on that lies in none of a group's known plots, or the number of points.
func (c *plotCache) admit(view *cluster.View, points *sheet.Call, i int, group timeline.GroupID) int {
	if c.generation == math.MaxUint32 {
		*c = plotCache{}
	}
	if c.view != view {
		c.view, c.generation = view, c.generation+1
	}
	return points.Outside(&c.plots, c.owner(group), i)
}
