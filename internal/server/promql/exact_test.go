package promql

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestAMeanWhoseSumOverflowsIsPrometheusOwn(t *testing.T) {
	points := []querytest.Point{
		{Meter: "007", Time: 100e9, Values: querytest.Values(1.7e308, 1, 1)}, {Meter: "007", Time: 110e9, Values: querytest.Values(1.5e308, 2, 1)},
	}
	compare(t, points, querytest.Tiers{}, []Request{every(0, 0, 120), every(time.Second, 100, 130)}, `avg_over_time(voltage[5m])`, `avg_over_time(voltage[30s]) / avg_over_time(load[1m])`)
}

func TestSelectorsThatLookBeyondTheirWindowsAreRefused(t *testing.T) {
	engine, _ := halfCold()
	for _, expr := range []string{`voltage smoothed`, `sum(load smoothed)`, `changes(voltage[1m] anchored)`, `rate(load[1m] smoothed)`} {
		if got := outcome(t, engine, every(0, 0, 3500), expr); !strings.Contains(got, "not supported") {
			t.Errorf("%s: %s", expr, got)
		}
	}
}

func TestOnlySeriesWithAPointAreListed(t *testing.T) {
	one := point.FromFloat(1)
	points := []querytest.Point{
		{Meter: "007", Time: 100e9, Values: []point.Value{point.Missing, one, point.Missing}},
		{Meter: "007", Time: 200e9, Values: []point.Value{one, point.Missing, point.Missing}},
		{Meter: "a.b", Time: 100e9, Values: []point.Value{one, point.Missing, point.Missing}},
		{Meter: "é", Time: 100e9, Values: []point.Value{one, one, one}},
	}
	for _, tiers := range []querytest.Tiers{{}, {ColdBelow: hour}} {
		cluster := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, meters), points)
		cluster.SetTiers(tiers)
		engine := NewEngine(query.NewReader(sched.Real{}, cluster))
		series, err := engine.Series(t.Context(), Listing{Selectors: []string{`{meter!="é"}`, `temperature`}, To: 2 * hour, Limit: 10})
		if want := `[{__name__="load", meter="007"} {__name__="voltage", meter="007"} {__name__="voltage", meter="a.b"} {__name__="temperature", meter="é"}]`; err != nil || fmt.Sprint(series) != want {
			t.Errorf("the series are %v (%v)", series, err)
		}
		if ids, err := engine.Meters(t.Context(), Listing{Selectors: []string{`load`}, To: 2 * hour, Limit: 1}); err != nil || !slices.Equal(ids, []string{"007", "é"}) {
			t.Errorf("the meters with a load are %v (%v)", ids, err)
		}
	}
}

func TestAPatternIsNotExpandedIntoIdsThatAreTooLong(t *testing.T) {
	matcher := labels.MustNewMatcher(labels.MatchRegexp, MeterLabel, "[a-z][a-z]"+strings.Repeat("x", 5000)+"|007")
	for _, s := range stemsOfMatcher(matcher) {
		if len(s.text) > point.MaxMeterLen+1 {
			t.Fatalf("a stem has %d bytes", len(s.text))
		}
	}
	if places := choose([]string{"load"}, naming{}, []*labels.Matcher{matcher}).places; len(places) != 1 || !slices.Equal(places[0].Meters, []string{"007"}) {
		t.Errorf("it reads %.200v", places)
	}
}

func TestAHugeValueSpoilsNoOtherMetersColdMean(t *testing.T) {
	pointsWith := func(huge float64) (points []querytest.Point) {
		for i, load := range []float64{1, 1, 1, 100} {
			at := []int64{10e9, 20e9, 30e9, 70e9}[i]
			points = append(points, querytest.Point{Meter: "007", Time: at, Values: querytest.Values(1, load, 1)}, querytest.Point{Meter: "a.b", Time: at, Values: querytest.Values(1, huge, 1)})
		}
		return points
	}
	cold, at := querytest.Tiers{ColdBelow: hour}, every(0, 0, 120)
	compare(t, pointsWith(1e300), cold, []Request{at}, `avg_over_time(load[2m])`)
	cluster := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, meters), pointsWith(1e308))
	cluster.SetTiers(cold)
	if got := outcome(t, NewEngine(query.NewReader(sched.Real{}, cluster)), at, `avg_over_time(load[2m])`); !strings.Contains(got, "too large to add") {
		t.Error(got)
	}
}

func TestAFixedTimeWithANegativeOffsetGivesPrometheusOwnAnswer(t *testing.T) {
	cluster := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, meters), []querytest.Point{
		{Meter: "007", Time: 590e9, Values: querytest.Values(1, 1, 1)}, {Meter: "007", Time: 630e9, Values: querytest.Values(2, 2, 2)},
	})
	engine, r := NewEngine(query.NewReader(sched.Real{}, cluster)), every(0, 0, 900)
	for expr, want := range map[string]float64{`timestamp(load @ 600 offset -45s)`: 590, `load @ 600 offset -45s`: 2, `sum(load @ 600 offset -45s)`: 2} {
		r.Expr = expr
		var got []float64
		err := engine.Evaluate(t.Context(), r, func(result parser.Value, _ Notes) { got = slices.Collect(maps.Values(samplesOf(result))) })
		if err != nil || !slices.Equal(got, []float64{want}) {
			t.Errorf("%s gave %v (%v)", expr, got, err)
		}
	}
	cluster.SetTiers(querytest.Tiers{ColdBelow: 600e9})
	if got := outcome(t, engine, r, `max(load @ 600 offset -45s)`); got != "answered []" {
		t.Errorf("a hot sample after a cold one is %s", got)
	}
}

// The point is in its bucket's last millisecond, so a hot read rounds it up into the next window.
func TestASampleThatAWindowLosesAtItsStartWarns(t *testing.T) {
	points := []querytest.Point{{Meter: "007", Time: 600e9 - 500, Values: querytest.Values(1, 7, 1)}}
	cluster := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, meters), points)
	cluster.SetTiers(querytest.Tiers{ColdBelow: hour})
	engine := NewEngine(query.NewReader(sched.Real{}, cluster))
	for expr, at := range map[string]int64{
		`last_over_time(load[1m] offset 1ms)`: 660, `changes(load[1m] offset 1ms)`: 660, `load offset 1ms`: 900,
	} {
		if got := outcome(t, engine, every(0, 0, at), expr); got != "answered ["+edgesWarning+"]" {
			t.Errorf("%s: %s", expr, got)
		}
	}
}

// One meter reports on each half minute, and the other once, on an edge.
func TestAnAnswerThatChangesOnceItIsColdWarnsOrIsRefused(t *testing.T) {
	points := []querytest.Point{{Meter: "a.b", Time: 600e9, Values: querytest.Values(1, 1, 1)}}
	for i := range int64(40) {
		points = append(points, querytest.Point{Meter: "007", Time: i * 30e9, Values: querytest.Values(1, float64(i*i%17), 1)})
	}
	cluster := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, meters), points)
	engine, changed := NewEngine(query.NewReader(sched.Real{}, cluster)), 0
	for _, form := range []string{`sum_over_time(%s[1m])`, `sum(count_over_time(%s[2m]))`, `max_over_time(%s[17s])`, `count_over_time(%s[617s])`, `%s`, `%s > 0`, `changes(%s[5m])`} {
		for _, selector := range []string{`load{meter="007"}`, `load{meter="a.b"}`} {
			for _, r := range []Request{every(0, 0, 600), every(0, 0, 617), every(0, 0, 1217), every(time.Minute, 300, 600)} {
				r.Expr = fmt.Sprintf(form, selector)
				var hot map[string]float64
				for _, coldBelow := range []int64{0, 600e9, 660e9, hour} {
					cluster.SetTiers(querytest.Tiers{ColdBelow: coldBelow, Unparted: true})
					_ = engine.Evaluate(t.Context(), r, func(result parser.Value, notes Notes) {
						if got := samplesOf(result); coldBelow == 0 {
							hot = got
						} else if !maps.Equal(got, hot) {
							if changed++; len(notes.Warnings) == 0 {
								t.Errorf("%s at %d was %v, and is %v once cold below %d", r.Expr, r.End.Unix(), hot, got, coldBelow)
							}
						}
					})
				}
			}
		}
	}
	if changed == 0 {
		t.Error("no answer changed")
	}
	compare(t, points, querytest.Tiers{ColdBelow: 660e9}, []Request{every(time.Minute, 0, 1200)}, `sum_over_time(load[1m] offset 1ms)`)
}

// onEdges returns a meter that reports on each quarter minute, one that does so every third minute, one with stamps a few
// nanoseconds beside the edges, and one whose field is missing on them.
func onEdges() (points []querytest.Point) {
	for i := range int64(240) {
		values := querytest.Values(float64(i*i%23), float64(i*i%17), float64(i))
		points = append(points, querytest.Point{Meter: "007", Time: i * 15e9, Values: values}, querytest.Point{Meter: "north/1", Time: i*15e9 + i%3, Values: values})
		if i%12 == 0 {
			points = append(points, querytest.Point{Meter: "a.b", Time: i * 15e9, Values: values})
		}
		if i%4 == 0 {
			values = []point.Value{values[0], point.Missing, values[2]}
		}
		points = append(points, querytest.Point{Meter: "é", Time: i * 15e9, Values: values})
	}
	return points
}

func TestAPointOnABucketsEdgeStaysInItsWindowOnceItIsCold(t *testing.T) {
	c := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, meters, 754e9, 1999e9), onEdges())
	engine := NewEngine(query.NewReader(sched.Real{}, c))
	evaluate := func(r Request, tiers querytest.Tiers) (samples map[string]float64, warnings []string) {
		c.SetTiers(tiers)
		if err := engine.Evaluate(t.Context(), r, func(result parser.Value, n Notes) { samples, warnings = samplesOf(result), n.Warnings }); err != nil {
			t.Fatalf("%s with %+v: %v", r.Expr, tiers, err)
		}
		return samples, warnings
	}
	var requests []Request
	for _, expr := range append([]string{`voltage{meter=~"007|a.b"}`, `max(load{meter=~"007|a.b"}) < 16`, `changes(load{meter="a.b"}[7m])`}, overTime...) {
		for _, r := range []Request{every(0, 0, 1260), every(time.Minute, 0, 3540), every(3*time.Minute, 0, 3500)} {
			r.Expr = expr
			requests = append(requests, r)
		}
	}
	// This window begins at an edge, and ends in a hot bucket.
	requests = append(requests, Request{Expr: `sum_over_time(load[2807s])`, Start: time.Unix(3407, 0), End: time.Unix(3407, 0)})
	for _, r := range requests {
		hot, _ := evaluate(r, querytest.Tiers{})
		for _, below := range []int64{780e9, 1260e9, 1320e9, 3000e9} {
			got, warnings := evaluate(r, querytest.Tiers{ColdBelow: below})
			near := func(a, b float64) bool { return a == b || math.Abs(a-b) <= 1e-12*math.Abs(b) }
			if len(hot) == 0 || !maps.EqualFunc(got, hot, near) || warnings != nil {
				t.Errorf("%s by %v was %.300v, and cold below %d is %.300v %q", r.Expr, r.Step, fmt.Sprint(hot), below, fmt.Sprint(got), warnings)
			}
		}
	}
	for _, expr := range []string{`sum_over_time(load[1m])`, `sum(sum_over_time(load[1m]))`, `count_over_time(load[1261s])`} {
		r := Request{Expr: expr, Start: time.Unix(1260, 0), End: time.Unix(1260, 0)}
		if _, warnings := evaluate(r, querytest.Tiers{ColdBelow: hour, Unparted: true}); !slices.Equal(warnings, []string{edgesWarning}) {
			t.Errorf("%s over whole buckets warns %q", r.Expr, warnings)
		}
	}
}

func TestAPointOnABucketsEdgeKeepsItsBitsOnceItIsCold(t *testing.T) {
	values := []float64{math.Copysign(0, -1), 0, 0.1, -1e-9, 5e-10, 1.0 / 3, 5e-324, -0x1p-1022, 0x1p46 - 1, 0x1p46, 0x1p53 + 2, 0x1p900, -1e300}
	var points []querytest.Point
	for i, v := range values {
		points = append(points, querytest.Point{Meter: "007", Time: int64(i+1) * 60e9, Values: querytest.Values(v, math.Copysign(math.MaxFloat64, v), 1)})
	}
	c := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, meters), points)
	engine := NewEngine(query.NewReader(sched.Real{}, c))
	for _, expr := range []string{
		`voltage`, `load`, `1 / voltage`, `min(voltage)`, `sum(voltage)`, `last_over_time(voltage[1m])`, `quantile_over_time(1, voltage[1m])`,
		`min_over_time(voltage[1m])`, `max_over_time(voltage[1m])`, `sum_over_time(voltage[1m])`, `avg_over_time(voltage[1m])`,
	} {
		r := every(time.Minute, 60, 60*int64(len(values)))
		r.Expr = expr
		var hot, cold map[string]float64
		for i, samples := range []*map[string]float64{&hot, &cold} {
			c.SetTiers(querytest.Tiers{ColdBelow: int64(i) * hour})
			if err := engine.Evaluate(t.Context(), r, func(result parser.Value, _ Notes) { *samples = samplesOf(result) }); err != nil {
				t.Fatalf("%s: %v", expr, err)
			}
		}
		if len(hot) != len(values) || !maps.EqualFunc(hot, cold, func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }) {
			t.Errorf("%s was %v, and once cold is %v", expr, hot, cold)
		}
	}
}

func TestTheExtremeOfAShortWindowIsTheFirstOfTwoZeros(t *testing.T) {
	for _, first := range []float64{0, math.Copysign(0, -1)} {
		c := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, meters), []querytest.Point{
			{Meter: "007", Time: 50e9, Values: querytest.Values(first, 1, 1)},
			{Meter: "007", Time: 51e9, Values: querytest.Values(-first, 1, 1)},
		})
		engine, r := NewEngine(query.NewReader(sched.Real{}, c)), every(time.Minute, 60, 60)
		for _, r.Expr = range []string{`min_over_time(voltage[30s])`, `max_over_time(voltage[30s])`} {
			var got []float64
			err := engine.Evaluate(t.Context(), r, func(result parser.Value, _ Notes) { got = slices.Collect(maps.Values(samplesOf(result))) })
			if err != nil || len(got) != 1 || math.Float64bits(got[0]) != math.Float64bits(first) {
				t.Errorf("%s is %v (%v), and not %v", r.Expr, got, err, first)
			}
		}
	}
}
