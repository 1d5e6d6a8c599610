package query

import (
	"context"

	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

// breaks runs plan.Breaks. Answer.EndOf gives the end of a row's step.
func (r *Reader) breaks(ctx context.Context, q plan.Plan, of plan.Breaks) (*Answer, error) {
	s, err := r.energySurvey(&q, of.Field, 0)
	if err != nil {
		return nil, err
	}
	if !s.terms.Kind.Quantity.IsTotal() {
		return nil, rpc.Errorf(rpc.Invalid, "the field has the kind %v, and only a register, a net or a counter has breaks", s.terms.Kind)
	}
	if s.older {
		return nil, errOlderFormat
	}
	s.byMeter, s.terms.OnlyBreaks = true, true
	return r.openEnergy(ctx, q, of.Field, plan.Group{ByMeter: true}, s)
}

// listBreaks returns the rows of those of a meter's breaks whose steps overlap a time in which it is chosen.
func (b *energyBooks) listBreaks(meter []byte, breaks []energy.Break) cursor {
	return func() (*Rows, error) {
		out := &b.listed
		out.beginFigures(meter)
		for out.ends = out.ends[:0]; len(breaks) > 0 && len(out.Times) < column.MaxRows; breaks = breaks[1:] {
			before, after := breaks[0].Before, breaks[0].After
			if stay := b.roll.stayAfter(before.Time); stay == nil || stay.From >= after.Time {
				continue
			}
			if shown, err := b.answer.mayShow(meter, b.roll, before.Time, after.Time); err != nil {
				return nil, err
			} else if shown {
				out.appendFigures(before.Time, before.Value, after.Value)
				out.ends = append(out.ends, after.Time)
			}
		}
		if len(out.Times) == 0 {
			return nil, nil
		}
		return out, nil
	}
}

// EndOf returns where row i of some Timed Figures ends.
func (a *Answer) EndOf(rows *Rows, i int) int64 {
	if len(rows.ends) > 0 {
		return rows.ends[i]
	}
	return a.End(rows.Times[i])
}
