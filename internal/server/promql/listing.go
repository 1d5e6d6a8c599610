package promql

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/prometheus/common/model"

	"github.com/veltra-grid/wattshed/internal/data/point"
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

var errLongListing = rpc.Errorf(rpc.Invalid, "the listing needs more than its memory; give a lower limit")

// list runs a listing of the choices of its selectors, which may be more than once. What it finds stays held until the request ends.
func (e *Engine) list(ctx context.Context, l Listing, more []string, find func(context.Context, []choice, naming) error) error {
	return e.reader.Afford(ctx, func(ctx context.Context) error {
		choices, n, err := e.choices(ctx, l, more...)
		if err != nil {
			return err
		}
		return find(ctx, choices, n)
	})
}

// holdItems grows a hold to what so many items of about this length take, with their spelling.
func holdItems(hold *query.Hold, items, length int) error {
	const overhead = 48
	return hold.GrowTo(2*items*(length+overhead), errLongListing)
}

func (e *Engine) choices(ctx context.Context, l Listing, more ...string) (choices []choice, n naming, _ error) {
	if len(l.Selectors) > MaxSelectors {
		return nil, n, rpc.Errorf(rpc.Invalid, "match[] is given more than %d times", MaxSelectors)
	}
	if err := checkText(query.NewHold(ctx), l.Selectors...); err != nil {
		return nil, n, err
	}
	sets, err := e.parser.ParseMetricSelectors(l.Selectors)
	if err != nil {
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
	names := []string{}
	err := e.list(ctx, l, nil, func(_ context.Context, choices []choice, _ naming) error {
		for _, c := range choices {
			for _, field := range c.fields {
				names = append(names, e.reader.View().Settings.Fields[field])
			}
		}
		return nil
	})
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
	err := e.list(ctx, l, []string{name}, func(ctx context.Context, choices []choice, n naming) error {
		if !slices.Contains(n.labels, name) {
			return nil
		}
		hold := query.NewHold(ctx)
		return eachPlace(l, choices, func(c choice, q plan.Plan, _ *int) (err error) {
			values = sortedSet(values, l.Limit)
			return e.eachValue(ctx, l, q.Where(c.tests...), name, func(value []byte) error {
				values = append(values, string(value))
				return holdItems(hold, len(values), len(value))
			})
		})
	})
	return sortedSet(values, l.Limit), err
}

// eachValue visits a label's first values among the meters of a plan, up to one more than the limit.
func (e *Engine) eachValue(ctx context.Context, l Listing, q plan.Plan, name string, visit func([]byte) error) error {
	answer, err := e.reader.Run(ctx, q.Grouped(plan.Group{By: []string{name}}, plan.Census{Since: q.From}))
	if err != nil {
		return err
	}
	defer answer.Close()
	defer l.notes().add(answer)
	for found := 0; found <= l.Limit; {
		rows, err := answer.Next()
		if rows == nil {
			return err
		}
		for _, value := range query.LabelValues(rows.Meter) {
			if len(value) == 0 {
				continue
			}
			if err := visit(value); err != nil {
				return err
			}
			found++
		}
	}
	return answer.Losses()
}

// Meters returns the ids of the chosen meters, in order.
func (e *Engine) Meters(ctx context.Context, l Listing) ([]string, error) {
	meters := []string{}
	err := e.eachMeter(ctx, l, func(_ naming, meter, _ string, _ point.FieldSet) int {
		if meters = append(meters, meter); len(meters) > 2*(l.Limit+1) {
			meters = sortedSet(meters, l.Limit)
		}
		return len(meters)
	})
	return sortedSet(meters, l.Limit), err
}

// Series returns the chosen series in order of meter, with the labels that the selectors name, as of their samples.
func (e *Engine) Series(ctx context.Context, l Listing) ([]labels.Labels, error) {
	series := []labels.Labels{}
	var builder labels.ScratchBuilder
	err := e.eachMeter(ctx, l, func(n naming, meter, key string, fields point.FieldSet) int {
		for field, name := range e.reader.View().Settings.Fields {
			if fields.Has(field) {
				series = append(series, n.metric(&builder, name, meter, n.labels, []byte(key)))
			}
		}
		if len(series) > 2*(l.Limit+1) {
			series = firstSeries(series, l.Limit+1)
		}
		return len(series)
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

// eachMeter visits the first meters of each selector, up to one more than the limit. It visits a meter for each key,
// which has the values of the named labels. visit returns how many items it has kept so far.
func (e *Engine) eachMeter(ctx context.Context, l Listing, visit func(n naming, meter, key string, fields point.FieldSet) int) error {
	return e.list(ctx, l, nil, func(ctx context.Context, choices []choice, n naming) error {
		hold := query.NewHold(ctx)
		return eachPlace(l, choices, func(c choice, q plan.Plan, wanted *int) (refusal error) {
			q.ByMeter, q.By, q.Wanted = true, n.labels, *wanted
			err := e.scanMeters(ctx, q, c, l.notes(), func(meter string, has []keyedFields) bool {
				for _, k := range has {
					refusal = cmp.Or(refusal, holdItems(hold, visit(n, meter, k.key, k.fields), len(meter)+len(k.key)))
				}
				*wanted--
				return *wanted > 0 && refusal == nil
			})
			return cmp.Or(refusal, err)
		})
	})
}

// eachPlace reads the places of each choice, for as long as more of its items are wanted. It goes on after a *query.LostError, and
// returns that at the end.
func eachPlace(l Listing, choices []choice, read func(c choice, q plan.Plan, wanted *int) error) (err error) {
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
