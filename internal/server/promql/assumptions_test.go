package promql

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
)

// The querier relies on behaviour of Prometheus's engine that its interfaces do not promise. If a new version fails a test
// here, the querier must follow it.

// selectFunc is a storage.Querier that only selects.
type selectFunc struct {
	storage.Querier
	answer func(sorted bool, hints *storage.SelectHints, matchers []*labels.Matcher) storage.SeriesSet
}

func (s selectFunc) Select(_ context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return s.answer(sorted, hints, matchers)
}

// runOn runs the request as Engine.evaluate does, but gives each selection to answer. It checks that the engine names each
// selector by the address of its first matcher, and never asks for sorted series.
func runOn(t *testing.T, r Request, answer func(*use, *storage.SelectHints) []prom.Series) parser.Value {
	var planned *outline
	source := selectFunc{storage.NoopQuerier(), func(sorted bool, hints *storage.SelectHints, matchers []*labels.Matcher) storage.SeriesSet {
		u := planned.uses[matchers[0]]
		if u == nil || sorted {
			t.Fatalf("%s: the engine selects %v, which is planned as %v, with sorted %v", r.Expr, matchers, u, sorted)
		}
		delete(planned.uses, matchers[0])
		return &seriesSet{rest: answer(u, hints)}
	}}
	q, err := newEngine(nil, turns{}, rewrites).prepare(t.Context(), r, source, lookback)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(q.Close)
	planned = newOutline(q.Statement().(*parser.EvalStmt), nil)
	result := q.Exec(t.Context())
	if result.Err != nil || len(planned.uses) > 0 {
		t.Fatalf("%s: %d selectors were not selected: %v", r.Expr, len(planned.uses), result.Err)
	}
	return result.Value
}

func TestTheEngineSelectsEachSelectorOnceByItsOwnMatchersAndInNoOrder(t *testing.T) {
	for _, expr := range []string{
		`load + load`, `avg_over_time(load[5m]) / load @ 60`, `sort(topk(2, (load)))`, `sum by (meter) (rate({meter="a"}[1m] offset 1m))`,
		`max_over_time(timestamp(load)[5m:1m]) or absent(load)`, `label_replace(load, "a", "b", "c", "") unless on (meter) voltage`,
	} {
		for _, r := range []Request{every(0, 0, 600), every(time.Minute, 0, 600)} {
			r.Expr = expr
			runOn(t, r, func(*use, *storage.SelectHints) []prom.Series { return nil })
		}
	}
}

// Each sample's value is its own time. With one at every millisecond, a window's extremes show exactly where it lay.
func TestTheGridThatIsWorkedOutFromTheHintsIsWhereTheEngineEvaluates(t *testing.T) {
	var dense []prom.FPoint
	for at := range int64(2000) {
		dense = append(dense, prom.FPoint{T: at, F: float64(at)})
	}
	ms := time.UnixMilli
	for _, r := range []Request{{Start: ms(1003), End: ms(1003)}, {Start: ms(1000), End: ms(1200), Step: 50 * time.Millisecond}, {Start: ms(1001), End: ms(1190), Step: 47 * time.Millisecond}} {
		for _, selector := range []string{``, ` offset 13ms`, ` offset -20ms`, ` @ 0.9`, ` @ 0.9 offset 7ms`} {
			for _, form := range []string{`%s`, `(%s)[200ms:30ms]`, `(%s)[210ms:70ms] offset 11ms`, `(%s)[100ms:20ms] @ 1.5`} {
				if form != `%s` && r.Step != 0 {
					continue // A range query cannot return the subquery's own samples.
				}
				var g grid
				seen := func(expr string) (times []int64) {
					r.Expr = fmt.Sprintf(form, expr)
					for _, value := range samplesOf(runOn(t, r, func(u *use, hints *storage.SelectHints) []prom.Series {
						g = (&querier{lookback: lookback}).gridOf(u, hints)
						return []prom.Series{{Metric: labels.FromStrings("__name__", "load"), Floats: dense}}
					})) {
						times = append(times, int64(value))
					}
					slices.Sort(times)
					return slices.Compact(times)
				}
				check := func(got []int64, back int64) {
					var want []int64
					for at, some := g.after(g.first - 1); some; at, some = g.after(at) {
						want = append(want, at-back)
					}
					if len(got) == 0 || !slices.Equal(got, want) {
						t.Errorf("%s by %v looks at %v, and its grid %+v gives %v", r.Expr, r.Step, got, g, want)
					}
				}
				check(seen(`load`+selector), 0)
				check(seen(`max_over_time(load[40ms]`+selector+`)`), 0)
				firsts := seen(`min_over_time(load[40ms]` + selector + `)`)
				check(firsts, g.reach-1)
			}
		}
	}
}
