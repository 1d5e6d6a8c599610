package store

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// A leader holds every point against its partition. Most lie well inside one that it has just seen, which a few integers show.

const (
	cachedPlots = 1 << 11
	// A lead is an id's first leadBytes, filled up with zeros. If one is below another, so is its id.
	leadBytes = 24
)

type lead struct{ high, middle, low uint64 }

func leadOf(text *[leadBytes]byte) lead {
	return lead{binary.BigEndian.Uint64(text[:]), binary.BigEndian.Uint64(text[8:]), binary.BigEndian.Uint64(text[16:])}
}

func leadOfBound(id string) lead {
	var text [leadBytes]byte
	copy(text[:], id)
	return leadOf(&text)
}

// leadOfPadded returns the lead of an id that has leadBytes of capacity.
func leadOfPadded(id []byte) lead {
	text, mask := (*[leadBytes]byte)(id[:leadBytes]), &leadMasks[min(len(id), leadBytes)]
	return lead{binary.BigEndian.Uint64(text[:]) & mask.high, binary.BigEndian.Uint64(text[8:]) & mask.middle, binary.BigEndian.Uint64(text[16:]) & mask.low}
}

// between reports whether a lies strictly between two others.
func (a lead) between(lower, upper lead) bool { return lower.below(a)&a.below(upper) != 0 }

// below returns 1 if a is below b, and otherwise 0.
func (a lead) below(b lead) uint64 {
	_, borrow := bits.Sub64(a.low, b.low, 0)
	_, borrow = bits.Sub64(a.middle, b.middle, borrow)
	_, borrow = bits.Sub64(a.high, b.high, borrow)
	return borrow
}

// leadMasks has the bits that an id of each length has in its lead.
var leadMasks = func() (masks [leadBytes + 1]lead) {
	var text [leadBytes]byte
	for length := range text {
		text[length] = 0xff
		masks[length+1] = leadOf(&text)
	}
	return masks
}()

// plot is the part of a partition that is sure. It holds the ids whose leads lie strictly between its own.
type plot struct {
	generation  uint64 // of the cache, when it was learned
	partition   uint32
	group       timeline.GroupID
	from, until int64
	start, end  lead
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
	if known.generation == c.generation && known.partition == uint32(p.ID) {
		return
	}
	*known = plot{c.generation, uint32(p.ID), p.Group, p.From, min(p.Until, c.view.Sure(p)), leadOfBound(p.Keys.Start), leadOfBound(p.Keys.End)}
	if p.Keys.End == "" {
		known.end = leadMasks[leadBytes]
	}
}

// admit returns the first point from one on that lies in none of a group's known plots, or the number of points.
func (c *plotCache) admit(view *cluster.View, points *batch.Points, i int, group timeline.GroupID) int {
	if c.view != view {
		c.view, c.generation = view, c.generation+1
	}
	ids, ends, start := points.IDs[:cap(points.IDs)], points.IDEnds, 0
	times, partitions := points.Times[:len(ends)], points.Partitions[:len(ends)]
	if i > 0 {
		start = int(ends[i-1])
	}
	for ; i < len(ends) && start+leadBytes <= len(ids); i, start = i+1, int(ends[i]) {
		p := &c.plots[partitions[i]%cachedPlots]
		if p.generation != c.generation || p.partition != partitions[i] || p.group != group || times[i] < p.from || times[i] >= p.until ||
			!leadOfPadded(ids[start:ends[i]]).between(p.start, p.end) {
			break
		}
	}
	return i
}
