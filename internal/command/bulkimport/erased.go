package bulkimport

import (
	"slices"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Erased has the time that some deletes have erased of each meter, in order.
type Erased map[string][]point.Span

// ErasedBy returns that of the deletes among some edits.
func ErasedBy(edits []client.Edit) Erased {
	erased := Erased{}
	for _, e := range edits {
		span := point.Span{To: e.To.UnixNano()}
		if !e.From.IsZero() {
			span.From = e.From.UnixNano()
		}
		for _, meter := range e.Meters {
			erased[meter] = point.JoinSpans(append(erased[meter], span))
		}
	}
	return erased
}

// Has reports whether a point lies in erased time.
func (e Erased) Has(meter []byte, time int64) bool {
	return slices.ContainsFunc(e[string(meter)], func(s point.Span) bool { return s.Contains(time) })
}
