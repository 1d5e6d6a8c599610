package bulkimport

import (
	"slices"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Erased has the time that some deletes have erased of each meter, in order.
type Erased map[string][]point.Span

// Add takes that of the deletes among some edits.
func (erased Erased) Add(edits []client.Edit) {
	for _, e := range edits {
		span := point.Span{To: e.To.UnixNano()}
		if !e.From.IsZero() {
			span.From = e.From.UnixNano()
		}
		shared := []point.Span{span}
		for _, meter := range e.Meters {
			if earlier := erased[meter]; earlier == nil {
				erased[meter] = shared
			} else {
				erased[meter] = point.JoinSpans(slices.Concat(earlier, shared))
			}
		}
	}
}

// Has reports whether a point lies in erased time.
func (erased Erased) Has(meter []byte, time int64) bool {
	return slices.ContainsFunc(erased[string(meter)], func(s point.Span) bool { return s.Contains(time) })
}
