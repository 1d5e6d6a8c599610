package bulkimport

import (
	"slices"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Erased has the time that some deletes have erased of each meter, in order.
type Erased map[string][]point.Span

// ErasedAfter returns that of the deletes whose numbers are above one.
func ErasedAfter(number uint64, edits []client.Edit) Erased {
	erased := Erased{}
	for _, e := range edits {
		span := point.Span{To: e.To.UnixNano()}
		if !e.From.IsZero() {
			span.From = e.From.UnixNano()
		}
		for i := 0; i < len(e.Meters) && e.Number > number; i++ {
			erased[e.Meters[i]] = point.JoinSpans(append(erased[e.Meters[i]], span))
		}
	}
	return erased
}

// Has reports whether a point lies in erased time.
func (e Erased) Has(meter []byte, time int64) bool {
	return slices.ContainsFunc(e[string(meter)], func(s point.Span) bool { return s.Contains(time) })
}
