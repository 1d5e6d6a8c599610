package query

import (
	"context"
	"fmt"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
)

// LimitWork makes the later pages of large answers end after so much work.
func (r *Reader) LimitWork(rows int) { r.pageWork = rows }

// Inner returns the context of a query that the answer needs.
func (a *Answer) Inner() context.Context { return a.inner() }

// LimitStretches makes a page of a sum scan so many stretches of about this size.
func (s *Server) LimitStretches(bytes int64, most int) { s.stretchBytes, s.maxStretches = bytes, most }

// LargeCall returns a call for an empty page of a large answer that has cost so much.
func LargeCall(id uint64, spent int64) []byte {
	req := request{sel: point.Selector{To: 1, Fields: 3}, pageBytes: 1, work: 1}
	return append(encodeEnvelope(id, priority{class{large: true}, spent}), req.encode()...)
}

// TakeMemory leaves a store none of the memory that its pages share.
func (s *Server) TakeMemory() { s.sums.Take(admit.Nobody, s.sums.Free(), 0) }

const WireVersion = wireVersion

// LimitChosen makes a page list at most so many of the meters that labels choose.
func (s *Server) LimitChosen(most int) { s.maxChosen = most }

// SmallCall is LargeCall for a small answer.
func SmallCall(id uint64) []byte {
	e, _ := decodeEnvelope(LargeCall(id, 0))
	return append(encodeEnvelope(id, priority{}), e.body...)
}

// ListCall is SmallCall for a list of so many meters.
func ListCall(id uint64, meters int) []byte {
	req := request{sel: point.Selector{To: 1, Fields: 3}, pageBytes: 1, work: 1}
	for i := range meters {
		req.sel.Meters = append(req.sel.Meters, fmt.Sprintf("serial-%08d", i))
	}
	return append(encodeEnvelope(id, priority{class: class{list: true}}), req.encode()...)
}

// PageWithMoreNotices is one that says that notices remain.
var PageWithMoreNotices = (&page{flags: flagNotices}).encode()

// TakeGrowth leaves a router none of the memory by which answers grow, as large ones may.
func (r *Reader) TakeGrowth() {
	for _, budget := range []*admit.Budget{r.shares.growth.Budget, r.shares.whole} {
		budget.Charge(admit.Nobody, budget.Ceiling())
	}
}
