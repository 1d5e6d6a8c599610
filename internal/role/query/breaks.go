package query

import (
	"context"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// BreaksQuery asks for the unsettled breaks of one field.
type BreaksQuery struct {
	Query
	Field int
}

// Breaks returns a row for each unsettled break whose step overlaps the range, by meter and then by time.
// Its Figures are ByMeter and Timed, with the Numbers "before" and "after". Answer.EndOf gives the end of a row's step.
func (*Reader) Breaks(context.Context, BreaksQuery) (*Answer, error) {
	return nil, rpc.Errorf(rpc.Unavailable, "this program cannot list breaks")
}

// EndOf returns where row i of some Timed Figures ends.
func (a *Answer) EndOf(rows *Rows, i int) int64 {
	if len(rows.ends) > 0 {
		return rows.ends[i]
	}
	return a.End(rows.Times[i])
}
