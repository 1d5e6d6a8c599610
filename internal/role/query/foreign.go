package query

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// absences tells when each meter lay in another group. Meters must be asked about in order.
type absences struct {
	// ahead are the rectangles that begin after the last meter, and current those that hold it.
	ahead, current []rectangle
	// spans are the times of those, joined. They hold up to the id until, unless that is empty.
	spans []point.Span
	until string
}

// of returns a meter's absences, which are disjoint and in order.
func (a *absences) of(meter []byte) []point.Span {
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
