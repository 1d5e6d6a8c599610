package promql

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// restingMeters report for an hour. One value in so many is one of the zeros. The others are positive voltages, negative
// loads and missing temperatures.
func restingMeters(rng *rand.Rand, oneIn int, zeros ...float64) (points []querytest.Point) {
	for _, meter := range meters {
		for at := int64(0); at < hour; at += 10e9 {
			values := []float64{1 + float64(rng.IntN(9)), -1 - float64(rng.IntN(9)), math.NaN()}
			for f := range values {
				if rng.IntN(oneIn) == 0 {
					values[f] = zeros[rng.IntN(len(zeros))]
				}
			}
			points = append(points, querytest.Point{Meter: meter, Time: at, Values: querytest.Values(values...)})
		}
	}
	return points
}

func TestAnExtremeOfZeroHasTheSignThatPrometheusGivesIt(t *testing.T) {
	hotOnly := []string{`min(voltage)`, `sum(temperature)`, `avg(temperature)`, `max(load)`, `max(temperature{meter!="007"})`, `min(min_over_time(voltage[70s]))`, `max_over_time(load[90s] offset 7s)`}
	anyTier := []string{
		`min_over_time(voltage[5m])`, `max_over_time(load[1m])`, `min_over_time(temperature[10m])`, `max_over_time(temperature{meter!~"north/.*"}[7m])`,
		`min(min_over_time(voltage[5m]))`, `max(max_over_time(load[3m]))`, `max(max_over_time(temperature[10m]))`, `min(max_over_time(temperature[2m]))`,
		`max(max_over_time(load{meter=~"north/.*|s.*"}[5m]))`, `min(min_over_time(voltage{meter=~"é|a.b"}[5m]))`, `min(min_over_time(voltage{meter="007"}[20m] @ 1800))`,
		`max_over_time(max(max_over_time(load[2m]))[10m:3m])`, `max by (meter) (max_over_time(load[4m]))`,
	}
	for seed, oneIn := range []int{2, 7, 40} {
		points := restingMeters(rand.New(rand.NewPCG(uint64(seed), 9)), oneIn, 0, math.Copysign(0, -1))
		for coldBelow, exprs := range map[int64][]string{0: append(hotOnly, anyTier...), hour / 2: anyTier, hour: anyTier} {
			// The meters change groups inside buckets. Where those are hot, they may also come back within the same one.
			var thresholds []int64
			for at := int64(25e9); at < hour; at += 60e9 {
				if thresholds = append(thresholds, at); at > coldBelow {
					thresholds = append(thresholds, at+20e9)
				}
			}
			line := querytest.Timeline(rand.New(rand.NewPCG(uint64(seed), 1)), 3, meters, thresholds...)
			cluster := querytest.New(querytest.Settings(time.Minute), line, points)
			cluster.SetTiers(querytest.Tiers{ColdBelow: coldBelow})
			engine := NewEngine(query.NewReader(sched.Real{}, cluster))
			for _, expr := range exprs {
				for _, r := range []Request{every(0, 0, 2040), every(time.Minute, 0, 3600), every(10*time.Minute, 0, 3600)} {
					r.Expr = expr
					got, want, err := bothAnswers(t, engine, points, r)
					if err != nil || !maps.EqualFunc(got, want, func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }) {
						t.Errorf("%s by %v, one zero in %d, cold below %d: %v\n got %.300v\nwant %.300v", expr, r.Step, oneIn, coldBelow, err, fmt.Sprint(got), fmt.Sprint(want))
					}
				}
			}
		}
	}
}

func TestMetersThatRestAtAPlainZeroAreReadOnce(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 9))
	cluster, pages := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rng, 1, meters), restingMeters(rng, 3, 0)), 0
	cluster.BeforePage = func(timeline.GroupID, *querytest.Tiers) error { pages++; return nil }
	engine := NewEngine(query.NewReader(sched.Real{}, cluster))
	for _, expr := range []string{`max_over_time(load[5m])`, `min_over_time(voltage[5m])`} {
		pages = 0
		if got := outcome(t, engine, every(5*time.Minute, 0, 3600), expr); got != "answered []" || pages != 1 {
			t.Errorf("%s was %s in %d pages", expr, got, pages)
		}
	}
}

func BenchmarkExtremesOfZero(b *testing.B) {
	for name, zeros := range map[string][]float64{"plain": {0}, "both": {0, math.Copysign(0, -1)}} {
		rng := rand.New(rand.NewPCG(1, 9))
		var fleet []querytest.Point
		for i := range 100 {
			for _, p := range restingMeters(rng, 3, zeros...) {
				p.Meter = fmt.Sprint(i, p.Meter)
				fleet = append(fleet, p)
			}
		}
		engine := NewEngine(query.NewReader(sched.Real{}, querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rng, 1, meters), fleet)))
		for _, expr := range []string{`max_over_time(load[10m])`, `max(max_over_time(load[10m]))`} {
			b.Run(name+"/"+expr, func(b *testing.B) {
				r := every(10*time.Minute, 0, 3600)
				for r.Expr = expr; b.Loop(); {
					if err := engine.Evaluate(b.Context(), r, func(parser.Value, Notes) {}); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

func TestAZeroWhoseSignIsUnknownGetsAWarning(t *testing.T) {
	points := restingMeters(rand.New(rand.NewPCG(1, 9)), 2, 0, math.Copysign(0, -1))
	var returns []int64 // Meters change groups twice in each bucket.
	for at := int64(15e9); at < hour; at += 60e9 {
		returns = append(returns, at, at+20e9)
	}
	for name, c := range map[string]struct {
		thresholds []int64
		olderBelow int64
		warns      bool
	}{
		"in this release's buckets":         {},
		"in older buckets":                  {olderBelow: hour, warns: true},
		"after older buckets":               {olderBelow: hour / 60},
		"of meters that left and came back": {thresholds: returns, warns: true},
	} {
		line := querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 2, meters, c.thresholds...)
		cluster := querytest.New(querytest.Settings(time.Minute), line, points)
		cluster.SetTiers(querytest.Tiers{ColdBelow: hour, OlderBelow: c.olderBelow})
		engine := NewEngine(query.NewReader(sched.Real{}, cluster))
		for _, expr := range []string{`min_over_time(voltage[1m])`, `max(max_over_time(load[1m]))`} {
			if got := outcome(t, engine, every(time.Minute, 600, 3600), expr); strings.Contains(got, zerosWarning) != c.warns {
				t.Errorf("%s %s was %s", expr, name, got)
			}
		}
	}
}
