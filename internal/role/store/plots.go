package store

import (
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// A leader holds every point against its partition. Most lie well inside one that it has just seen, which a few integers show.

const cachedPlots = 1 << 11

// plot is the part of a partition that is sure.
type plot struct {
	generation  uint64 // of the cache, when it was learned
	partition   uint32
	group       timeline.GroupID
	from, until int64
	ids         batch.IDRange
}

// plotCache holds some plots of one view.
type plotCache struct {
	view       *cluster.View
	generation uint64
	plots      [cachedPlots]plot
}

var plots = sync.Pool{New: func() any { return new(plotCache) }}

func (c *plotCache) learn(p *timeline.Partition) {
	known := &c.plots[p.ID%cachedPlots]
	if known.generation != c.generation || known.partition != uint32(p.ID) {
		*known = plot{c.generation, uint32(p.ID), p.Group, p.From, min(p.Until, c.view.Sure(p)), batch.NewIDRange(p.Keys)}
	}
}

// admit returns the first point from one on that lies in none of a group's known plots, or the number of points.
func (c *plotCache) admit(view *cluster.View, points *batch.Records, i int, group timeline.GroupID) int {
	if c.view != view {
		c.view, c.generation = view, c.generation+1
	}
	for ; i < points.Len(); i++ {
		r := points.At(i)
		partition, time := r.Partition(), r.Time()
		p := &c.plots[partition%cachedPlots]
		if p.generation != c.generation || p.partition != partition || p.group != group || time < p.from || time >= p.until || !p.ids.Holds(r.Meter()) {
			break
		}
	}
	return i
}
