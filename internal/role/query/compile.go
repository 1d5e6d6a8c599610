package query

import (
	"cmp"
	"context"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A plan says what is wanted, and not how. Stores have a few ways to make a page, each far cheaper than a general one would be: a
// sum over a range of ids, for one, takes the totals that files keep. This file picks the way for each plan, and adds the stages
// that only a router can run, since only it sees all of a meter's groups.

// A program is the stores' part of a plan.
type program struct {
	op     operation
	group  plan.Group // of an operation that has steps, or a survey
	survey *survey
}

// Run opens the answer to a plan, as far as the context's Access allows. An error with the code rpc.Invalid blames the plan.
func (r *Reader) Run(ctx context.Context, p plan.Plan) (*Answer, error) {
	ctx = WithInstant(ctx)
	p, err := confine(ctx, p)
	if err = cmp.Or(err, checkShape(&p, len(r.View().Settings.Fields))); err != nil {
		return nil, err
	}
	dropsNoRow := len(p.Tests) == 0 && p.Keep == nil && p.Order == nil
	if p.Limit > 0 && p.Wanted == 0 && dropsNoRow {
		p.Wanted = min(p.Limit, maxPageBytes) + 1
	}
	a, err := r.reduce(ctx, p)
	if err != nil {
		return nil, err
	}
	switch keep := p.Keep.(type) {
	case plan.Outside:
		a.keepOutside(keep)
	case plan.Before:
		a.keepBefore(keep.Since)
	}
	if p.Order != nil {
		err = a.keepTop(p.Limit, *p.Order)
	} else if p.Limit > 0 {
		a.limit(p.Limit)
	}
	if err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

// checkShape refuses a plan whose parts do not go together.
func checkShape(p *plan.Plan, fields int) error {
	_, summary := p.Reduce.(plan.Summary)
	_, last := p.Reduce.(plan.Last)
	_, ids := p.Reduce.(plan.IDs)
	_, changes := p.Reduce.(plan.Changes)
	w, windows := p.Reduce.(plan.Windows)
	_, thinned := p.Reduce.(plan.LastOfSteps)
	band, outside := p.Keep.(plan.Outside)
	_, before := p.Keep.(plan.Before)
	_, energy := p.Reduce.(plan.Energy)
	carriesLabels := p.Reduce == nil || last || windows || energy || summary && p.Keep == nil && p.Order == nil
	columns := (point.FirstFields(fields) &^ p.Skip).Len()
	fault := ""
	switch {
	case outside && !summary, before && !last:
		fault = "its condition does not suit its rows"
	case outside && band.Field >= columns, p.Order != nil && p.Order.Field >= columns, windows && w.Field >= fields:
		fault = "it names a field that its rows lack"
	case p.Order != nil && (!summary || p.Limit <= 0):
		fault = "only a summary with a limit has an order"
	case p.Limit > 0 && p.Order == nil && !last && !ids:
		fault = "a limit needs an order, or one row for each meter"
	case p.ByMeter && len(p.By) > 0 && !carriesLabels:
		fault = "its rows cannot have both a meter and labels"
	case thinned && len(p.By) > 0:
		fault = "the last points of steps have no labels"
	case changes && len(p.Tests)+len(p.By) > 0:
		fault = "the change feed chooses meters only by a list or a prefix"
	default:
		return nil
	}
	return rpc.Errorf(rpc.Invalid, "the query cannot be run: %s", fault)
}

// reduce opens the answer to all of a plan up to its Reduce.
func (r *Reader) reduce(ctx context.Context, p plan.Plan) (*Answer, error) {
	switch reduce := p.Reduce.(type) {
	case plan.Summary:
		return r.summary(ctx, p)
	case plan.Last:
		return r.last(ctx, p, reduce)
	case plan.IDs:
		p.Skip = plan.Only(0)
		return r.open(ctx, p, program{op: opNewest})
	case plan.LastOfSteps:
		return r.open(ctx, p, program{op: opLastOfSteps, group: p.Group})
	case plan.Changes:
		return r.changes(ctx, p, reduce)
	case plan.Census:
		return r.census(ctx, p, reduce)
	case plan.Energy:
		return r.energy(ctx, p, reduce)
	case plan.Breaks:
		return r.breaks(ctx, p, reduce)
	case plan.Windows:
		return r.windows(ctx, p, reduce)
	case plan.Voltage:
		return r.voltage(ctx, p, reduce)
	}
	return r.open(ctx, p, program{op: opReadings, group: p.Group})
}

func (r *Reader) summary(ctx context.Context, p plan.Plan) (*Answer, error) {
	how := program{op: opSumByMeter, group: p.Group}
	switch {
	case p.ByMeter:
	case len(p.By)+len(p.Tests) > 0:
		if p.Lag != 0 || p.Step > 0 && p.Origin%int64(p.Step) != 0 {
			return nil, rpc.Errorf(rpc.Invalid, "the query cannot be run: a sum over tested meters has steps that count from the epoch")
		}
		how.survey = &survey{report: reportOfSums}
	case len(p.Meters) != 1:
		how.op = opSumOverall
	default:
		// One meter's steps come in order, so they can stream.
		a, err := r.open(ctx, p, how)
		if err == nil {
			a.setRows(unnamed(a.rows))
		}
		return a, err
	}
	return r.open(ctx, p, how)
}
