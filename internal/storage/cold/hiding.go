package cold

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// hiding is what one read must leave out of the segments that have not been purged yet.
type hiding struct {
	catalog  *catalog.Catalog
	sel      point.Selector
	unpurged []segment
}

func hidingOf(c *catalog.Catalog, sel point.Selector) hiding {
	h := hiding{catalog: c, sel: sel}
	if c.Erasures.Touch(sel) {
		h.unpurged = slices.DeleteFunc(Touched(c, sel), func(s segment) bool { return !c.Unpurged(s) })
	}
	return h
}

// spans returns the stretches of buckets in which a meter may have selected rows that are hidden.
func (h hiding) spans(meter []byte) (hidden []point.Span) {
	for _, e := range h.catalog.Erasures.Of(meter) {
		for _, s := range h.unpurged {
			if s.MayHold(e) {
				hidden = append(hidden, e.Span().Within(s.From, s.To))
			}
		}
	}
	if hidden == nil {
		return nil
	}
	hidden = point.WholeBuckets(point.JoinSpans(hidden), h.catalog.Bucket)
	return slices.DeleteFunc(hidden, func(s point.Span) bool { return s.Within(h.sel.From, h.sel.To).Empty() })
}

// meters returns the selected meters that may have hidden rows.
func (h hiding) meters() point.KeyRanges {
	var meters []point.KeyRange
	if len(h.unpurged) == 0 {
		return nil
	}
	// Millions of erasures may be purged already, and only the later ones can hide anything.
	purged := slices.MinFunc(h.unpurged, func(a, b segment) int { return cmp.Compare(a.Erased, b.Erased) }).Erased
	for e := range h.catalog.Erasures.TouchingFrom(h.sel, purged+1) {
		if len(h.spans([]byte(e.Meter))) > 0 {
			meters = append(meters, point.MeterRange(e.Meter))
		}
	}
	return slices.Compact(meters)
}

// withoutErased returns the rows that stored gives for a selector, less the hidden ones.
func withoutErased[T block.Piece](c *catalog.Catalog, sel point.Selector, stored func(*catalog.Catalog, point.Selector) point.Cursor[T]) point.Cursor[T] {
	h, scan := hidingOf(c, sel), func(sel point.Selector) point.Cursor[T] { return stored(c, sel) }
	switch {
	case len(h.unpurged) == 0:
		return scan(sel)
	case sel.Steps == nil:
		return block.ScanWithHoles(sel, h.spans, scan)
	}
	// The meters with hidden rows need finer steps, which would cost all the others too.
	meters := h.meters()
	others := block.Substitute(scan(sel), sel, meters.Contains, func(string) point.Cursor[T] { return block.Merge[T]() })
	return block.Merge(others, visibleRows(h, meters, scan))
}

// visibleRows returns the other rows of the meters that have hidden ones. All those meters share one scan.
func visibleRows[T block.Piece](h hiding, meters point.KeyRanges, scan func(point.Selector) point.Cursor[T]) point.Cursor[T] {
	sel, segments := h.sel, Touched(h.catalog, h.sel)
	stored := point.Span{From: sel.From, To: sel.To}.Within(segments[0].From, segments[len(segments)-1].To)
	var cuts []int64
	sel.Meters = nil
	for _, meter := range meters {
		if holes := h.spans([]byte(meter.Start)); len(stored.Without(holes)) > 0 {
			sel.Meters = append(sel.Meters, meter.Start)
			for _, hole := range holes {
				cuts = append(cuts, hole.From, hole.To)
			}
		}
	}
	if sel.Meters == nil {
		return block.Merge[T]()
	}
	if slices.Sort(cuts); sel.Steps != nil {
		sel.CutSteps(slices.Compact(cuts))
	}
	return block.ScanWithHoles(sel, h.spans, scan)
}

// sumVisible adds up the visible rows of the meters that may have hidden ones.
func (h hiding) sumVisible(t *Tier, into *block.Sums) error {
	if len(h.unpurged) == 0 {
		return nil
	}
	h.sel.Parts, h.sel.Milestones = true, false
	scan := func(sel point.Selector) point.Cursor[point.Summaries] { return t.storedSummaries(h.catalog, sel) }
	return block.Each(visibleRows(h, h.meters(), scan), into.AddParts)
}
