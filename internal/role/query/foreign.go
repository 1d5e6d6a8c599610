package query

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// meterSpans tells when each meter lay in some rectangles. Meters must be asked about in order.
type meterSpans struct {
	// ahead are the rectangles that begin after the last meter, and current those that hold it.
	ahead, current []rectangle
	// spans are the times of those, joined. They hold up to the id until, unless that is empty.
	spans []point.Span
	until string
}

// of returns the spans of time in which a meter lay in the rectangles. They are disjoint and in order.
func (a *meterSpans) of(meter []byte) []point.Span {
	changed := a.until != "" && a.until <= string(meter)
	for len(a.ahead) > 0 && a.ahead[0].Start <= string(meter) {
		a.current, a.ahead, changed = append(a.current, a.ahead[0]), a.ahead[1:], true
	}
	if changed {
		a.current = slices.DeleteFunc(a.current, func(r rectangle) bool { return !r.KeyRange.Contains(meter) })
		a.spans, a.until = a.spans[:0], ""
		for _, r := range a.current {
			a.spans, a.until = append(a.spans, r.Span), block.LowerEnd(a.until, r.End)
		}
		a.spans = joined(a.spans, 1)
	}
	return a.spans
}

// unfolded asks control for the exact partitions of a report of energy that reaches into folded time. Without them the answer is the
// same, but the router must join every bucket of a meter that moved in the same month. That costs less only for a few meters.
func (a *Answer) unfolded(groups int) []timeline.Span {
	s, folded := a.program.survey, a.partitions[0].ID == 0
	if s == nil || s.report != reportOfEnergy || !folded || groups == 1 || listsFew(a.sel) {
		return nil
	}
	spans, _ := a.spans()
	return slices.DeleteFunc(spans, func(p timeline.Span) bool { return p.From >= a.line.Past().Effective })
}

func listsFew(sel point.Selector) bool {
	const fewMeters = 4
	return 0 < len(sel.Meters) && len(sel.Meters) <= fewMeters
}
