package cold

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// An older copy of the bucket may have only some of the segments that a window was merged from. The catalog goes on naming the window,
// since a newer copy of the bucket may have it whole. Meanwhile queries read those older segments, unless a rewrite has changed their
// time since. No sweep deletes an object that is older than a damaged segment.

// standIn is what an older manifest had in the time of a damaged window.
type standIn struct {
	window []segment
	// The sources have all the window's points below this time. Those that the bucket lacks are Damaged.
	below   int64
	sources []segment
}

// whole reports whether the sources are all there, and have all the window's points.
func (s standIn) whole() bool {
	has := catalog.UsageOf(s.sources)
	return s.window != nil && has.Damaged == 0 && has.Points == catalog.JoinedPoints(s.window)
}

// serves reports whether the sources have all that is selected of the window.
func (s standIn) serves(sel point.Selector) bool {
	return min(sel.To, s.window[0].To) <= s.below &&
		!slices.ContainsFunc(s.sources, func(s segment) bool { return s.Damaged && sel.Overlaps(s.From, s.To) && sel.Touches(s.Keys()) })
}

// Readable returns the catalog by which to read a selection: c, with stand-ins for its damaged windows where they serve. It may
// be called from any task.
func (k *Keeper) Readable(c *catalog.Catalog, sel point.Selector) *catalog.Catalog {
	standIns := k.merger.standIns.Load()
	if standIns == nil {
		return c
	}
	for _, s := range *standIns {
		if (remake{window: s.window}).stands(c) && s.serves(sel) {
			first, next := slices.IndexFunc(c.Segments, func(live segment) bool { return live.Name == s.window[0].Name }), *c
			next.Segments = slices.Concat(c.Segments[:first], s.sources, c.Segments[first+len(s.window):])
			c = &next
		}
	}
	return c
}
