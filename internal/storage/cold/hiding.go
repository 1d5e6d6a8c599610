package cold

import (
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

// spans returns the buckets in which a meter may have rows that are hidden.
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
	return point.WholeBuckets(point.JoinSpans(hidden), h.catalog.Bucket)
}

// meters returns the selected meters that have such buckets.
func (h hiding) meters() point.KeyRanges {
	var meters []point.KeyRange
	for e := range h.catalog.Erasures.Touching(h.sel) {
		if h.spans([]byte(e.Meter)) != nil {
			meters = append(meters, point.MeterRange(e.Meter))
		}
	}
	return slices.Compact(meters)
}

// withoutErased returns the rows that stored gives for a selector, less the hidden ones.
func withoutErased[T block.Piece](c *catalog.Catalog, sel point.Selector, stored func(*catalog.Catalog, point.Selector) point.Cursor[T]) point.Cursor[T] {
	h := hidingOf(c, sel)
	if len(h.unpurged) == 0 {
		return stored(c, sel)
	}
	return block.Substitute(stored(c, sel), sel, func(meter []byte) bool { return h.spans(meter) != nil }, func(meter string) point.Cursor[T] {
		return block.ScanAround(sel, meter, h.spans([]byte(meter)), func(part point.Selector) point.Cursor[T] { return stored(c, part) })
	})
}

// sumVisible adds the other rows of the meters that have hidden ones. Those that are visible in the same time share a scan.
func (h hiding) sumVisible(t *Tier, into *block.Sums) error {
	var spans []point.Span
	metersIn := map[point.Span][]string{}
	for _, meter := range h.meters() {
		for _, span := range (point.Span{From: h.sel.From, To: h.sel.To}).Without(h.spans([]byte(meter.Start))) {
			if metersIn[span] == nil {
				spans = append(spans, span)
			}
			metersIn[span] = append(metersIn[span], meter.Start)
		}
	}
	for _, span := range spans {
		sel := h.sel
		sel.Meters, sel.From, sel.To, sel.Parts, sel.Milestones = metersIn[span], span.From, span.To, true, false
		if err := block.Each(t.storedSummaries(h.catalog, sel), into.AddParts); err != nil {
			return err
		}
	}
	return nil
}
