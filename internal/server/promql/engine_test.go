package promql

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const hour = int64(time.Hour)

var meters = []string{"007", "a.b", "north/1", "north/2", "north/A", "north/a", "south/1", "é"}

// plainStore gives Prometheus every point as a sample, with no summaries, look-ups or thinning.
type plainStore struct {
	storage.Querier
	points []querytest.Point
}

func (s plainStore) Select(_ context.Context, _ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	set := &seriesSet{}
	for _, meter := range meters {
		for field, name := range querytest.Settings(0).Fields {
			series := prom.Series{Metric: labels.FromStrings("__name__", name, "meter", meter)}
			if !labels.Selector(matchers).Matches(series.Metric) {
				continue
			}
			for _, p := range s.points {
				if p.Meter == meter && p.Values[field] != point.Missing {
					series.Floats = append(series.Floats, prom.FPoint{T: p.Time / millisecond, F: p.Values[field].Float()})
				}
			}
			set.rest = append(set.rest, series)
		}
	}
	return set
}

// samplesOf flattens a result into values by series and time.
func samplesOf(value any) map[string]float64 {
	samples := map[string]float64{}
	if vector, ok := value.(prom.Vector); ok {
		for _, s := range vector {
			samples[fmt.Sprint(s.Metric, s.T)] = s.F
		}
		return samples
	}
	for _, s := range value.(prom.Matrix) {
		for _, p := range s.Floats {
			samples[fmt.Sprint(s.Metric, p.T)] = p.F
		}
	}
	return samples
}

// bothAnswers returns the engine's answer, and that of Prometheus over the plain points.
func bothAnswers(t *testing.T, engine *Engine, points []querytest.Point, r Request) (got, want map[string]float64, _ error) {
	plain := &Engine{engine: prom.NewEngine(prom.EngineOpts{MaxSamples: maxSamples, Timeout: Timeout, EnableAtModifier: true})}
	reference, err := plain.prepare(t.Context(), r, plainStore{storage.NoopQuerier(), points}, lookback)
	if err != nil {
		t.Fatal(err)
	}
	err = engine.Evaluate(t.Context(), r, func(result parser.Value, _ Notes) { got = samplesOf(result) })
	return got, samplesOf(reference.Exec(t.Context()).Value), err
}

// compare evaluates each expression on a cluster whose first hour has the given tiers, and on the plain points.
func compare(t *testing.T, points []querytest.Point, tiers querytest.Tiers, requests []Request, exprs ...string) {
	cluster := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, meters, 754e9, 1999e9, 2500e9), points)
	cluster.SetTiers(tiers)
	engine := NewEngine(query.NewReader(sched.Real{}, cluster))
	for _, expr := range exprs {
		for _, r := range requests {
			r.Expr = expr
			got, want, err := bothAnswers(t, engine, points, r)
			near := func(a, b float64) bool { return math.Abs(a-b) <= 1e-9*max(1, math.Abs(b)) }
			if err != nil || len(want) == 0 || !maps.EqualFunc(got, want, near) {
				t.Errorf("%s at steps of %v: %v\n got %.400v\nwant %.400v", expr, r.Step, err, fmt.Sprint(got), fmt.Sprint(want))
			}
		}
	}
}

// reports returns points on whole seconds, moved later by shift.
func reports(shift time.Duration) []querytest.Point {
	points := querytest.Points(rand.New(rand.NewPCG(4, 4)), meters, 0, hour, 10*time.Second)
	for i := range points {
		points[i].Time += int64(shift) - points[i].Time%1e9
	}
	return slices.CompactFunc(points, func(a, b querytest.Point) bool { return a.Meter == b.Meter && a.Time == b.Time })
}

func every(step time.Duration, start, end int64) Request {
	return Request{Start: time.Unix(start, 0), End: time.Unix(end, 0), Step: step}
}

var overTime = []string{
	`min_over_time(voltage[5m])`, `max_over_time((load{meter=~"north/.*"}[2m] offset 3m))`, `sum by (meter) (sum_over_time(load[10m]))`,
	`count_over_time(temperature{meter!="007"}[1m])`, `2 / avg_over_time(voltage[7m]) ^ 2`, `avg_over_time(load[5m] @ 600)`,
	`sum_over_time(load[5m]) - count_over_time(load[4m])`, `max_over_time(avg_over_time(load[2m])[10m:3m])`,
	`sum(sum_over_time(load[5m])) / sum(count_over_time(load[5m]))`, `min(min_over_time(voltage{meter=~"north/.*|s.*"}[3m]))`,
	`max(max_over_time(load{meter=~"north/.*",meter!="north/2"}[3m]))`, `sum(sum_over_time(load{meter=~"007|a.b|x"}[1m]))`,
	`sum(count_over_time(load{meter=~"north/.*1"}[1m]))`, `sum_over_time(count_over_time(load[1m] offset 1m)[7m:2m] offset 13s)`,
	`present_over_time(temperature[1m])`,
}

func TestHotAnswersEqualPrometheusOwn(t *testing.T) {
	requests := []Request{every(0, 0, 1234), every(47*time.Second, 13, 3600), every(7*time.Minute, 0, 3500), every(2*time.Minute, 907, 3500)}
	compare(t, reports(0), querytest.Tiers{}, requests, append([]string{
		`voltage`, `timestamp(load offset 1m)`, `count_values("t", temperature)`, `{meter="é"}`, `{__name__=~"load|voltage",job=""}`, `sum(deriv(load[3m]))`,
		`voltage{meter=~"(a\\.b|007|north/A|north/a)"}`, `voltage{meter=~"north/[12]|s.*",meter!~".*2"}`, `voltage{meter=~"(?i)NORTH/a"}`,
		`max_over_time(voltage[5m:17s])`, `sum_over_time((load offset 7s)[5m:70s] offset 11s)`, `last_over_time(load[90s])`,
		`max_over_time(sum_over_time(load[9m:2m])[11m:3m] @ 2000)`, `sum_over_time((load @ 777)[3m:1m])`,
		`quantile_over_time(0.9, voltage[5m])`, `absent(voltage{job="x"})`,
		`sum(load)`, `avg((temperature offset 70s))`, `min(voltage{meter!="007"}) - max(load @ 900)`, `count({meter=~"north/.*|é"}) * 2`,
		`count(temperature{meter="a.b"}) or vector(-1)`, `sum(load{meter="none"}) or sum(count(load))`, `max_over_time(sum(load)[5m:70s])`,
	}, overTime...)...)
	compare(t, reports(0), querytest.Tiers{}, requests[:1], `voltage{meter="007"}[10m]`)
}

func TestAnAggregateOfAllSeriesFollowsTheirGapsAndHoldsOneAtATime(t *testing.T) {
	gappy := slices.DeleteFunc(reports(0), func(p querytest.Point) bool { return p.Time/int64(7*time.Minute)%2 == 1 })
	compare(t, gappy, querytest.Tiers{}, []Request{every(time.Second, 0, 3600), every(61*time.Second, 5, 4000)},
		`sum(load)`, `avg(load)`, `min(temperature)`, `max(voltage offset 1m)`, `count(temperature)`)

	fleet := make([]querytest.Point, 2*maxRoom/roomySteps)
	for i := range fleet {
		fleet[i] = querytest.Point{Meter: fmt.Sprintf("m%05d", i), Time: hour, Values: slices.Repeat([]point.Value{point.FromFloat(1e308)}, 3)}
	}
	cluster := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, meters), fleet)
	engine, r := NewEngine(query.NewReader(sched.Real{}, cluster)), every(time.Second, 0, roomySteps)
	if got := outcome(t, engine, r, `sum by (meter) (load)`); !strings.HasPrefix(got, "refused") {
		t.Fatalf("the fleet fits the engine: %s", got)
	}
	r.Expr = `count(load) + avg(load) / 1e308`
	err := engine.Evaluate(t.Context(), r, func(result parser.Value, _ Notes) {
		got := samplesOf(result)
		if len(got) != int(lookback.Seconds()) || math.Abs(slices.Max(slices.Collect(maps.Values(got)))-float64(len(fleet)+1)) > 1e-9 {
			t.Errorf("got %d samples: %.200v", len(got), fmt.Sprint(got))
		}
	})
	if err != nil {
		t.Error(err)
	}
}

func TestOverTimeFunctionsAreExactOverWholeColdBuckets(t *testing.T) {
	requests := []Request{every(0, 0, 1980), every(time.Minute, 0, 3600), every(7*time.Minute, 60, 3500)}
	compare(t, reports(time.Millisecond), querytest.Tiers{ColdBelow: hour / 2}, requests, overTime...)
}

// halfCold returns an engine on a cluster whose first half hour is cold, in buckets of a minute.
func halfCold() (*Engine, *querytest.Cluster) {
	cluster := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, meters, 754e9, 1999e9), reports(0))
	cluster.SetTiers(querytest.Tiers{ColdBelow: hour / 2})
	return NewEngine(query.NewReader(sched.Real{}, cluster)), cluster
}

// Stores reduce only steps of a minute or more, so a step of one second shows what the rows themselves give.
func TestWhatStoresReduceEqualsTheRowsWhereverTheRouterThinksTheTiersMeet(t *testing.T) {
	engine, cluster := halfCold()
	for _, hotFrom := range []int64{0, hour / 2, hour} {
		cluster.Current.Clock.Time = hotFrom + int64(cluster.Current.Settings.HotRetention)
		for expr, start := range map[string]int64{`load`: 607, `min_over_time(load[150s])`: 1957, `count_over_time(load[300s] offset 23s)`: 2127} {
			var results [2]map[string]float64
			for i, r := range []Request{every(time.Second, start, 3000), every(150*time.Second, start, 3000)} {
				r.Expr = expr
				if err := engine.Evaluate(t.Context(), r, func(result parser.Value, _ Notes) { results[i] = samplesOf(result) }); err != nil {
					t.Fatal(err)
				}
			}
			for key, got := range results[1] {
				if want, found := results[0][key]; !found || got != want || len(results[1]) < len(results[0])/150 {
					t.Fatalf("%s: %s is %v, and should be %v", expr, key, got, want)
				}
			}
		}
	}
}

// outcome returns the error or the warnings of a request.
func outcome(t *testing.T, engine *Engine, r Request, expr string) (text string) {
	r.Expr = expr
	if err := engine.Evaluate(t.Context(), r, func(_ parser.Value, notes Notes) { text = fmt.Sprint("answered ", notes.Warnings) }); err != nil {
		return "refused: " + err.Error()
	}
	return text
}

func TestAnAnswerOverSummariesIsExactOrWarnsOrIsRefused(t *testing.T) {
	const exact, edges = "answered []", "answered [" + edgesWarning + "]"
	const meanText = "cold data is shown as the mean of each 1m bucket, which hides dips and peaks; " +
		"min_over_time, max_over_time, avg_over_time, sum_over_time and count_over_time of whole buckets are exact"
	const means, both = "answered [" + meanText + "]", "answered [" + edgesWarning + " " + meanText + "]"
	engine, c := halfCold()
	c.SetTiers(querytest.Tiers{ColdBelow: hour / 2, Unparted: true})
	for expr, want := range map[string]string{
		`voltage`: means, `sum(load) * 1000`: means, `avg by (meter) (-load)`: means, `sum(load) / count(load)`: means,
		`last_over_time(load[2m])`: means, `avg_over_time(load[5m:1m])`: means, `count(voltage) > 2`: means,
		`load + 2 * voltage`: means, `max_over_time(load[1m]) and voltage`: both,
		`min_over_time(voltage[1m]) < 207`: edges, `topk(3, max_over_time(load[5m]))`: edges, `absent_over_time(load[2m])`: edges,
		`quantile_over_time(0.5, avg_over_time(load[1m])[10m:1m])`: edges, `voltage{meter="none"} < 207`: exact,
		`voltage < 207`: `use min_over_time(voltage[1m])`, `253 < voltage offset 1m`: `use max_over_time(voltage[1m] offset 1m)`,
		`sum(load) > 5`: `">" would be false`, `max(load)`: `use max_over_time(load[1m])`, `topk(3, load)`: `use max_over_time`,
		`quantile_over_time(0.5, voltage[5m])`: `"quantile_over_time" would be false; use avg_over_time(voltage[1m])`,
		`rate(load[5m])`:                       `"rate" would`, `voltage * load`: `"*" would`, `1 / load`: `"/" would`, `abs(load)`: `"abs" would`,
		`count(voltage < 207)`: `use min_over_time`, `min_over_time(voltage[5m:1m])`: `use min_over_time(voltage[1m])`,
		`timestamp(load)`: `"timestamp" would`, `stddev(load)`: `"stddev" would`,
		`count_over_time(voltage[140s])`: `use voltage[3m]`, `avg_over_time(load[150s])`: `use load[3m]`,
		`sum(sum_over_time(load[5m] offset 7s))`: `cuts the cold bucket`, `max_over_time(max_over_time(load[1m])[5m:30s])`: `cuts the cold bucket`,
	} {
		for _, r := range []Request{every(0, 0, 900), every(2*time.Minute, 600, 3000)} {
			if got := outcome(t, engine, r, expr); !strings.Contains(got, want) {
				t.Errorf("%s by %v: %s\nwant %s", expr, r.Step, got, want)
			}
		}
		if got := outcome(t, engine, every(time.Minute, 2700, 3500), expr); got != exact {
			t.Errorf("%s on hot data: %s", expr, got)
		}
	}
	for expr, want := range map[string]string{`count_over_time(voltage[20s])`: `use voltage[1m]`, `avg_over_time(load[90s])`: `use load[2m]`, `min_over_time(load[90s])`: `use load[2m]`} {
		if got := outcome(t, engine, every(0, 0, 900), expr); !strings.Contains(got, want) {
			t.Errorf("%s at an instant: %s\nwant %s", expr, got, want)
		}
	}
	// A summary that lies within the lookback does no harm if a point follows it, and neither does an edge in an empty bucket.
	for _, expr := range []string{`voltage{meter="007"} < 207`, `count_over_time(voltage[1h])`} {
		if got := outcome(t, engine, every(0, 0, 1877), expr); got != exact {
			t.Errorf("%s just after the cold data: %s", expr, got)
		}
	}
}

// Grafana takes a step from a fixed ladder, but no less than the panel's own, and aligns the range to it.
func TestTheDashboardWorksAtEveryZoomOverBothTiers(t *testing.T) {
	var dashboard struct {
		Panels []struct {
			Interval string
			Targets  []struct{ Expr string }
		}
	}
	text, err := os.ReadFile("../../../deploy/grafana-meters.json")
	if err := errors.Join(err, json.Unmarshal(text, &dashboard)); err != nil || len(dashboard.Panels) == 0 {
		t.Fatalf("the dashboard has no panels: %v", err)
	}
	const day = 24 * time.Hour
	settings, rng := cluster.DefaultSettings(), rand.New(rand.NewPCG(2, 2))
	c := querytest.New(querytest.Settings(settings.ColdBucket), querytest.Timeline(rng, 2, meters), querytest.Points(rng, meters, 0, 48*hour, time.Minute))
	c.SetTiers(querytest.Tiers{ColdBelow: 24 * hour})
	c.Current.Clock.Time = 24*hour + int64(settings.HotRetention)
	engine := NewEngine(query.NewReader(sched.Real{}, c))
	for _, zoom := range []time.Duration{
		time.Second, 20 * time.Second, time.Minute, 2 * time.Minute, 5 * time.Minute, 10 * time.Minute, 15 * time.Minute,
		20 * time.Minute, 30 * time.Minute, time.Hour, 3 * time.Hour, 12 * time.Hour, day, 7 * day,
	} {
		for _, panel := range dashboard.Panels {
			least, _ := time.ParseDuration(panel.Interval)
			step := max(zoom, least)
			start := point.AlignDown(24*hour-600*int64(zoom), int64(step)) / 1e9
			for _, target := range panel.Targets {
				expr := strings.NewReplacer("$meter", "(north/1|007)", "$__interval", step.String()).Replace(target.Expr)
				if got := outcome(t, engine, every(step, start, start+1000*int64(zoom/time.Second)), expr); !strings.HasPrefix(got, "answered") {
					t.Errorf("%s by %v: %s", expr, step, got)
				}
			}
		}
	}
}

func TestAQueryThatWouldTakeTooMuchIsRefusedBeforeItRuns(t *testing.T) {
	engine, _ := halfCold()
	doubled := `label_replace(%s, "a", "` + strings.Repeat("$1", 100) + `", "a", "(.*)")`
	for expr, want := range map[string]string{
		`max_over_time(load[3y:1ms])`:                                                            "steps",
		`max_over_time(max_over_time(vector(1)[1h:1ms])[1h:1h])`:                                 "steps",
		`count_over_time(count_values("a", vector(time()))[1m:10ms])`:                            "times its steps",
		`count_values("a", load)`:                                                                "times its steps",
		`count_values("a", hour())  or count_values("a", minute() + day_of_month() + vector(1))`: "times its steps",
		`load * on() group_left(__name__) topk(1, voltage)`:                                      "times its steps",
		`quantile_over_time(0.5, vector(1)[5d:1s])`:                                              "million samples",
		`sum(quantile_over_time(0.5, vector(1)[1h:10ms]))`:                                       "million samples",
		strings.Repeat("(", 500_000) + "1":                                                       "names, numbers and signs",
		`load{meter=~"` + strings.Repeat("[a-z]{999}", 2000) + `"}`:                              "patterns",
		fmt.Sprintf(doubled, fmt.Sprintf(doubled, "load")):                                       "label",
	} {
		if got := outcome(t, engine, every(time.Second, 2000, 3600), expr); !strings.HasPrefix(got, "refused") || !strings.Contains(got, want) {
			t.Errorf("%.60s: %.200s", expr, got)
		}
	}
}

func TestMatchersBecomeLookUps(t *testing.T) {
	prefixes := func(texts ...string) (places []point.Selector) {
		for _, text := range texts {
			places = append(places, point.Selector{Keys: point.PrefixRange(text)})
		}
		return places
	}
	var many []string
	for i := range 3000 {
		many = append(many, fmt.Sprintf("m%05d", i*7))
	}
	for pattern, want := range map[string][]point.Selector{
		`(b|a\.1|a\.2)`:                     {{Meters: []string{"a.1", "a.2", "b"}}},
		`a\\b|\(c\)||d-e`:                   {{Meters: []string{"(c)", `a\b`, "d-e"}}},
		`(a)|(b)`:                           {{Meters: []string{"a", "b"}}},
		`(a\)|b\d)`:                         {{Meters: strings.Fields("a) b0 b1 b2 b3 b4 b5 b6 b7 b8 b9")}},
		`^f[12]/x?$`:                        {{Meters: []string{"f1/", "f1/x", "f2/", "f2/x"}}},
		"(" + strings.Join(many, "|") + ")": {{Meters: many}},
		`north/.*|south/\d+|north/1`:        prefixes("north/", "south/"),
		`f\d\d/.*`:                          prefixes("f0", "f1", "f2", "f3", "f4", "f5", "f6", "f7", "f8", "f9"),
		`.*7`:                               prefixes(""),
	} {
		matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, MeterLabel, "x"), labels.MustNewMatcher(labels.MatchRegexp, MeterLabel, pattern)}
		if got := choose([]string{"load"}, naming{}, matchers).places; !reflect.DeepEqual(got, want) {
			t.Errorf("%.40s reads %.200s", pattern, fmt.Sprint(got))
		}
	}
}

func TestASubqueryStepOfUnderAMillisecondIsRefused(t *testing.T) {
	engine, _ := halfCold()
	err := engine.Evaluate(t.Context(), Request{Expr: `voltage[1m:0.0005]`, End: time.Unix(3000, 0)}, func(parser.Value, Notes) {})
	if err == nil || !strings.Contains(err.Error(), "millisecond") {
		t.Errorf("got %v", err)
	}
}
