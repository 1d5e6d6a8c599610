package promql

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/prometheus/common/model"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// MaxSelectors bounds a listing's alternatives, each of which may find as many series as its limit.
const MaxSelectors = 32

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

// choices parses a listing's selectors in a turn, and holds none while it asks for the labels.
func (e *Engine) choices(ctx context.Context, l Listing, more ...string) (choices []choice, n naming, _ error) {
	if len(l.Selectors) > MaxSelectors {
		return nil, n, rpc.Errorf(rpc.Invalid, "match[] is given more than %d times", MaxSelectors)
	}
	if err := checkText(l.Selectors...); err != nil {
		return nil, n, err
	}
	if err := e.turns.Take(ctx); err != nil {
		return nil, n, err
	}
	sets, err := e.parser.ParseMetricSelectors(l.Selectors)
	if e.turns.Give(ctx); err != nil {
		return nil, n, rpc.Errorf(rpc.Invalid, "match[]: %v", err)
	}
	if len(sets) == 0 {
		sets = [][]*labels.Matcher{nil}
	}
	n, warnings, err := e.name(ctx, append(namesOf(slices.Concat(sets...)), more...))
	if err != nil {
		return nil, n, err
	}
	l.notes().join(Notes{Warnings: append(warnings, e.confirmMetrics(ctx, sets)...)})
	for _, matchers := range sets {
		choices = append(choices, e.choose(n, matchers))
	}
	return choices, n, nil
}

func (l Listing) notes() *Notes { return cmp.Or(l.Notes, new(Notes)) }

func sortedSet(names []string, limit int) []string {
	slices.Sort(names)
	names = slices.Compact(names)
	return names[:min(len(names), limit+1)]
}

// Fields returns the names of the chosen metrics, in order. It reads no data.
func (e *Engine) Fields(ctx context.Context, l Listing) ([]string, error) {
	choices, _, err := e.choices(ctx, l)
	names := []string{}
	for _, c := range choices {
		for _, field := range c.fields {
			names = append(names, e.reader.View().Settings.Fields[field])
		}
	}
	return sortedSet(names, l.Limit), err
}

// Labels returns the names that a query may use, in order. It reads no data.
func (e *Engine) Labels(ctx context.Context, l Listing) ([]string, error) {
	names, err := e.reader.LabelNames(ctx)
	names = slices.DeleteFunc(slices.Clone(names), isReserved)
	return sortedSet(append(names, model.MetricNameLabel, MeterLabel, cmp.Or(e.reader.View().Settings.MeterTag, MeterLabel)), l.Limit), err
}

// IsMeter reports whether a label holds the meter's id.
func (e *Engine) IsMeter(name string) bool {
	return name == MeterLabel || name == e.reader.View().Settings.MeterTag
}

// Values returns, in order, those that the chosen meters have for one of the cluster's labels at the end of the listing's range.
func (e *Engine) Values(ctx context.Context, l Listing, name string) ([]string, error) {
	values := []string{}
	choices, n, err := e.choices(ctx, l, name)
	if err != nil || !slices.Contains(n.labels, name) {
		return values, err
	}
	err = e.eachPlace(ctx, l, choices, func(c choice, q plan.Plan, _ *int) error {
		answer, err := e.reader.Run(ctx, q.Where(c.tests...).Grouped(plan.Group{By: []string{name}}, plan.Census{Since: q.From}))
		if err != nil {
			return err
		}
		defer answer.Close()
		defer l.notes().add(answer)
		for first := len(values); len(values)-first <= l.Limit; {
			rows, err := answer.Next()
			if rows == nil {
				return err
			}
			for _, value := range query.LabelValues(rows.Meter) {
				if len(value) > 0 {
					values = append(values, string(value))
				}
			}
		}
		values = sortedSet(values, l.Limit)
		return answer.Losses()
	})
	return sortedSet(values, l.Limit), err
}

// Meters returns the ids of the chosen meters, in order.
func (e *Engine) Meters(ctx context.Context, l Listing) ([]string, error) {
	meters := []string{}
	err := e.eachMeter(ctx, l, func(_ naming, meter, _ string, _ []int) { meters = append(meters, meter) })
	return sortedSet(meters, l.Limit), err
}

// Series returns the chosen series in order of meter, with the labels that the selectors name, as of the end of the range.
func (e *Engine) Series(ctx context.Context, l Listing) ([]labels.Labels, error) {
	series, names := []labels.Labels{}, e.reader.View().Settings.Fields
	var builder labels.ScratchBuilder
	err := e.eachMeter(ctx, l, func(n naming, meter, key string, fields []int) {
		for _, field := range fields {
			series = append(series, n.metric(&builder, names[field], meter, n.labels, []byte(key)))
		}
		if len(series) > 2*(l.Limit+1) {
			series = firstSeries(series, l.Limit+1)
		}
	})
	return firstSeries(series, l.Limit+1), err
}

func firstSeries(series []labels.Labels, n int) []labels.Labels {
	slices.SortFunc(series, func(a, b labels.Labels) int {
		if order := cmp.Compare(a.Get(MeterLabel), b.Get(MeterLabel)); order != 0 {
			return order
		}
		return labels.Compare(a, b)
	})
	series = slices.CompactFunc(series, labels.Equal)
	return series[:min(len(series), n)]
}

// eachMeter visits the first meters of each selector, up to one more than the limit. The key has the values of the named labels.
func (e *Engine) eachMeter(ctx context.Context, l Listing, visit func(n naming, meter, key string, fields []int)) error {
	choices, n, err := e.choices(ctx, l)
	if err != nil {
		return err
	}
	return e.eachPlace(ctx, l, choices, func(c choice, q plan.Plan, wanted *int) error {
		q.ByMeter, q.By, q.Wanted = true, n.labels, *wanted
		return e.scanMeters(ctx, q, c, l.notes(), func(meter, key string, fields []int) bool {
			visit(n, meter, key, fields)
			*wanted--
			return *wanted > 0
		})
	})
}

// eachPlace reads the places of each choice in a turn, for as long as more of its items are wanted. It goes on after a
// *query.LostError, and returns that at the end.
func (e *Engine) eachPlace(ctx context.Context, l Listing, choices []choice, read func(c choice, q plan.Plan, wanted *int) error) error {
	give, err := e.takeTurns(ctx, e.reader.MayBeCold(l.From), false)
	if err != nil {
		return err
	}
	defer give()
	var lost error
	for _, c := range choices {
		wanted := l.Limit + 1
		for i := 0; i < len(c.places) && wanted > 0 && err == nil; i++ {
			q := plan.Plan{Scan: c.places[i], Terms: plan.Terms{Timeout: Timeout}}
			q.From, q.To = l.From, l.To
			err = read(c, q, &wanted)
			if _, ok := errors.AsType[*query.LostError](err); ok {
				lost, err = err, nil
			}
		}
	}
	return cmp.Or(err, lost)
}
