package promql

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// maxListedSelectors bounds a listing's alternatives, each of which may find as many series as its limit.
const maxListedSelectors = 32

// Listing asks which series have a point in [From, To).
type Listing struct {
	// Selectors are alternatives. With none, every series is chosen.
	Selectors []string
	From, To  int64
	// Limit is how many are wanted. A listing returns one more if there are more, and stops reading there.
	Limit int
	// Notes, if set, is told how the listing is not exact.
	Notes *Notes
}

// Series names one field of one meter.
type Series struct {
	Field string `json:"__name__"`
	Meter string `json:"meter"`
}

func (e *Engine) choices(selectors []string) (choices []choice, _ error) {
	if len(selectors) > maxListedSelectors {
		return nil, rpc.Errorf(rpc.Invalid, "match[] is given more than %d times", maxListedSelectors)
	}
	if err := checkText(selectors...); err != nil {
		return nil, err
	}
	sets, err := e.parser.ParseMetricSelectors(selectors)
	if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "match[]: %v", err)
	}
	if len(sets) == 0 {
		sets = [][]*labels.Matcher{nil}
	}
	if _, err := e.CheckNames(namesOf(slices.Concat(sets...))...); err != nil {
		return nil, err
	}
	for _, matchers := range sets {
		choices = append(choices, choose(e.reader.View().Settings.Fields, matchers))
	}
	return choices, nil
}

func sortedSet(names []string, limit int) []string {
	slices.Sort(names)
	names = slices.Compact(names)
	return names[:min(len(names), limit+1)]
}

// Fields returns the names of the chosen metrics, in order. It reads no data.
func (e *Engine) Fields(ctx context.Context, l Listing) ([]string, error) {
	if err := e.turns.Take(ctx); err != nil {
		return nil, err
	}
	defer e.turns.Give(ctx)
	choices, err := e.choices(l.Selectors)
	names := []string{}
	for _, c := range choices {
		for _, field := range c.fields {
			names = append(names, e.reader.View().Settings.Fields[field])
		}
	}
	return sortedSet(names, l.Limit), err
}

// Meters returns the ids of the chosen meters, in order.
func (e *Engine) Meters(ctx context.Context, l Listing) ([]string, error) {
	meters := []string{}
	err := e.eachMeter(ctx, l, func(meter string, _ []int) { meters = append(meters, meter) })
	return sortedSet(meters, l.Limit), err
}

// Series returns the chosen series, in order of meter.
func (e *Engine) Series(ctx context.Context, l Listing) ([]Series, error) {
	series, names := []Series{}, e.reader.View().Settings.Fields
	err := e.eachMeter(ctx, l, func(meter string, fields []int) {
		for _, field := range fields {
			series = append(series, Series{names[field], meter})
		}
		if len(series) > 2*(l.Limit+1) {
			series = firstSeries(series, l.Limit+1)
		}
	})
	return firstSeries(series, l.Limit+1), err
}

func firstSeries(series []Series, n int) []Series {
	slices.SortFunc(series, func(a, b Series) int { return cmp.Or(cmp.Compare(a.Meter, b.Meter), cmp.Compare(a.Field, b.Field)) })
	series = slices.Compact(series)
	return series[:min(len(series), n)]
}

// eachMeter visits the first meters of each selector, up to one more than the limit. It goes on after a
// *query.LostError, and returns that at the end.
func (e *Engine) eachMeter(ctx context.Context, l Listing, visit func(meter string, fields []int)) error {
	give, err := e.takeTurns(ctx, e.reader.MayBeCold(l.From), false)
	if err != nil {
		return err
	}
	defer give()
	choices, err := e.choices(l.Selectors)
	var lost error
	for _, c := range choices {
		wanted := l.Limit + 1
		for i := 0; i < len(c.places) && wanted > 0 && err == nil; i++ {
			q := plan.Plan{Scan: c.places[i], Terms: plan.Terms{Timeout: Timeout, Wanted: wanted}}
			q.From, q.To = l.From, l.To
			err = e.scanMeters(ctx, q, c, cmp.Or(l.Notes, new(Notes)), func(meter string, fields []int) bool {
				visit(meter, fields)
				wanted--
				return wanted > 0
			})
			if _, ok := errors.AsType[*query.LostError](err); ok {
				lost, err = err, nil
			}
		}
	}
	return cmp.Or(err, lost)
}
