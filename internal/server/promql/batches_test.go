package promql

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	suite "github.com/veltra-grid/wattshed/test/breadth"
)

func TestBatchesOfMetersGiveWhatAllAtOnceDo(t *testing.T) {
	points := slices.DeleteFunc(reports(time.Millisecond), func(p querytest.Point) bool { return (p.Time/int64(7*time.Minute)+int64(len(p.Meter)))%3 == 1 })
	for i, p := range points {
		if len(p.Meter) == 3 {
			p.Values[2] = []point.Value{point.NegativeZero, point.FromFloat(0)}[i%3%2]
		}
	}
	cluster := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, meters, 754e9, 1999e9), points)
	cluster.SetTiers(querytest.Tiers{ColdBelow: hour / 4})
	reader := query.NewReader(sched.Real{}, cluster)
	reader.Within(admit.NewMemory(sched.Real{}, 0, true, true), admit.NewScheduler(sched.Real{}, admit.Machine{Cores: 2 * maxBatches}))
	engine := NewEngine(reader)
	engine.pushesDown = false
	for expr, wanted := range map[string]int{
		`sum(avg_over_time(load[5m]))`: 1, `avg(load * voltage) / 1000`: 1, `count(voltage < 230) / count(voltage)`: 1, `-(load > 2) ^ 2`: 1,
		`max(sqrt(load - 3)) - min(ln(load - 3))`: 2, `topk(3, max_over_time(load[3m]))`: 1, `bottomk(1, sqrt(load))`: 1, `sort_desc(topk(20, load))`: 1,
		`min_over_time(voltage[2m]) < 221`: 1, `min_over_time(temperature[2m]) < 1`: 1, `load{meter=~"north/.*|é.*"} unless voltage{meter!="north/2"} > 230`: 1,
		`present_over_time(load[20m]) unless present_over_time(load[2m])`: 1, `sum by (__name__) ({meter=~".+"} > 5)`: 1, `sum(load @ end() - load offset 2m)`: 1,
		`max(sum by (meter) ({meter=~".+"}))`: 1, `sum(max_over_time((load > time() / 1000)[10m:2m]))`: 1, `load > scalar(avg(abs(load)))`: 1,
		`count(load{meter="none"} > 0) or vector(0)`: 1, `load{meter="007"} > ignoring (meter) load{meter="é"}`: 0, `load > on () group_left avg(load)`: 0,
		`sum by (area) (label_replace(load, "area", "$1", "meter", "(.*)/.*"))`: 1, `count by (x) (label_join(load > 2, "x", "-", "meter", "__name__"))`: 1,
		`max_over_time(sum(abs(load))[5m:1m])`: 0, `absent(load > 100)`: 0, `sum(label_replace(load{meter="é"}, "meter", "", "meter", ".*"))`: 0,
	} {
		var parts []part
		parsed, _ := engine.plain.ParseExpr(expr)
		if cutParts(parsed, &parts, true); len(parts) != wanted {
			t.Errorf("%s has the parts %v", expr, parts)
		}
		for _, r := range []Request{every(0, 0, 2400), every(time.Minute, 1800, 4200), every(7*time.Minute, 60, 3500), every(17*time.Second, 2203, 3500)}[:4*min(1, wanted)] {
			var got, want map[string]float64
			var gotNotes, wantNotes Notes
			r.Expr = expr
			wantErr := engine.Evaluate(t.Context(), r, func(result parser.Value, notes Notes) { want, wantNotes = samplesOf(result), notes })
			for _, engine.batchSamples = range []int64{1, 150, 1 << 20} {
				err := engine.inBatches(t.Context(), r, func(result parser.Value, notes Notes) { got, gotNotes = samplesOf(result), notes })
				alike := func(a, b float64) bool {
					return math.IsNaN(a) && math.IsNaN(b) || math.Signbit(a) == math.Signbit(b) && (a == b || math.Abs(a-b) <= 1e-9*math.Abs(b))
				}
				if (err == nil) != (wantErr == nil) || !maps.EqualFunc(got, want, alike) || !slices.Equal(gotNotes.Warnings, wantNotes.Warnings) {
					t.Errorf("%s at steps of %v, in batches of %d:\n got %.300v %v %v\nwant %.300v %v %v", expr, r.Step, engine.batchSamples,
						fmt.Sprint(got), gotNotes, err, fmt.Sprint(want), wantNotes, wantErr)
				}
			}
		}
	}
}

func TestAFleetThatDoesNotFitTheEngineIsRankedSummedAndFiltered(t *testing.T) {
	fleet := make([]querytest.Point, maxSamples/seriesSamples+1)
	for i := range fleet {
		fleet[i] = querytest.Point{Meter: fmt.Sprintf("m%06d", i), Time: hour, Values: querytest.Values(230, float64(i), 20)}
	}
	engine := NewEngine(query.NewReader(sched.Real{}, querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, meters), fleet)))
	for expr, want := range map[string]string{
		`topk(1, max_over_time(load[5m]))`: `{meter="m200000"} => 200000 @[3600000]`, `sum(avg_over_time(load[5m]))`: `{} => 20000100000 @[3600000]`,
		`count(sum by (digit) (label_replace(load, "digit", "$1", "meter", ".*(.)")))`: `{} => 10 @[3600000]`,
		`load < 1`: `{__name__="load", meter="m000000"} => 0 @[3600000]`, `load >= 0`: errTooManySamples.Error(),
	} {
		r, got := every(0, 0, 3600), ""
		r.Expr = expr
		if err := engine.Evaluate(t.Context(), r, func(result parser.Value, _ Notes) { got = result.String() }); err != nil {
			got = err.Error()
		}
		if got != want {
			t.Errorf("%s gave %.200s", expr, got)
		}
	}
}

func TestAChartOfAFleetIsAnsweredWhicheverLimitItFirstMeets(t *testing.T) {
	suite.FullOnly(t, "it evaluates millions of samples")
	for expr, size := range map[string]int{`count(voltage > 207)`: 2500, `sum(sum_over_time(load{meter!~"test/.*"}[5m]))`: 9000} {
		var fleet []querytest.Point
		for i := range size {
			meter, values := fmt.Sprintf("m%04d", i), querytest.Values(230, 1, 20)
			for at := hour; at <= hour+1000*int64(time.Minute); at += int64(5 * time.Minute) {
				fleet = append(fleet, querytest.Point{Meter: meter, Time: at, Values: values})
			}
		}
		engine := NewEngine(query.NewReader(sched.Real{}, querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, meters), fleet)))
		r, got := every(time.Minute, 3600, 3600+999*60), []float64{}
		r.Expr = expr
		err := engine.Evaluate(t.Context(), r, func(result parser.Value, _ Notes) { got = slices.Collect(maps.Values(samplesOf(result))) })
		if err != nil || !slices.Equal(got, slices.Repeat([]float64{float64(size)}, 1000)) {
			t.Errorf("%s gave %.100s: %v", expr, fmt.Sprint(got), err)
		}
	}
}

// inBatches evaluates a request as if it were too large.
func (e *Engine) inBatches(ctx context.Context, r Request, use func(parser.Value, Notes)) error {
	return e.attempt(ctx, &r, func(ctx context.Context) error { return e.evaluateInParts(ctx, r, errTooManySamples, use) })
}

func TestQueriesOfTheFleetLeaveTurnsForSmallOnes(t *testing.T) {
	line, _ := new(timeline.Timeline).Append(timeline.Scheme{Version: 1, Begins: []timeline.Partition{
		{ID: 1, Group: 1, Keys: point.KeyRange{End: "m"}}, {ID: 2, Group: 2, Keys: point.KeyRange{Start: "m"}},
	}})
	stores := heldGroup{querytest.New(querytest.Settings(time.Minute), line, reports(0)), make(chan struct{}, 100), make(chan struct{})}
	stores.Current.Clock.Time = 24 * hour
	engine := NewEngine(query.NewReader(sched.Real{}, stores))
	var fleets sync.WaitGroup
	defer fleets.Wait()
	defer close(stores.released)
	for range 3 * maxRunning {
		fleets.Go(func() {
			if err := engine.Evaluate(t.Context(), Request{Expr: `max_over_time(load[1d])`, End: time.Unix(0, 24*hour)}, func(parser.Value, Notes) {}); err != nil {
				t.Error(err)
			}
		})
	}
	for range maxBulk {
		<-stores.called
	}
	time.Sleep(100 * time.Millisecond) // for any others to take their turns
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if err := engine.Evaluate(ctx, Request{Expr: `load{meter="007"}`, End: time.Unix(600, 0)}, func(parser.Value, Notes) {}); err != nil {
		t.Error(err)
	}
}

// heldGroup is a cluster whose second group answers only once it is released.
type heldGroup struct {
	*querytest.Cluster
	called, released chan struct{}
}

func (h heldGroup) CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if group == 2 {
		select {
		case h.called <- struct{}{}:
		case <-h.released: // A store that is full is asked again and again, and nobody counts those calls.
		}
		<-h.released
	}
	return h.Cluster.CallGroup(group, kind, timeout, body...)
}

func TestAMeanIsTheSameWhetherTheLoaderOrTheEngineDivides(t *testing.T) {
	cluster := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, meters, 754e9, 1999e9), reports(time.Millisecond))
	cluster.SetTiers(querytest.Tiers{ColdBelow: hour / 4})
	engine := NewEngine(query.NewReader(sched.Real{}, cluster))
	for _, window := range []string{"load[1m]", "load[2m] offset 3m", `voltage{meter=~"north/.*|007"}[6m]`, "load[5m] @ 1200", "load[30m]"} {
		for _, r := range []Request{every(0, 0, 960), every(0, 0, 2400), every(time.Minute, 600, 3000), every(6*time.Minute, 60, 3500)} {
			var results []map[string]float64
			for _, r.Expr = range []string{"avg_over_time(" + window + ")", "sum_over_time(" + window + ") / count_over_time(" + window + ")"} {
				if err := engine.Evaluate(t.Context(), r, func(result parser.Value, _ Notes) { results = append(results, samplesOf(result)) }); err != nil {
					t.Fatal(r.Expr, err)
				}
			}
			if len(results[0]) == 0 || !maps.Equal(results[0], results[1]) {
				t.Errorf("%s at steps of %v:\n got %.300v\nwant %.300v", window, r.Step, results[0], results[1])
			}
		}
	}
}
