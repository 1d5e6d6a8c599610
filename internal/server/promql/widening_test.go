package promql

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
)

// widenedValues returns a meter's voltages in a window, with all those of each cold summary that it overlaps.
func widenedValues(points []querytest.Point, meter string, from, to int64) (values []float64) {
	const width = int64(time.Minute)
	for _, p := range points {
		inWindow := from < p.Time && p.Time <= to
		if start := point.AlignDown(p.Time, width); p.Time < hour/2 && p.Time != start {
			inWindow = start < to && from < start+width
		}
		if inWindow && p.Meter == meter && p.Values[0] != point.Missing {
			values = append(values, p.Values[0].Float())
		}
	}
	return values
}

func TestAChartsWindowThatCutsColdBucketsTakesThemWhole(t *testing.T) {
	engine, _ := halfCold()
	points, field := reports(0), querytest.Settings(0).Fields[0]
	sum := func(values []float64) (total float64) {
		for _, v := range values {
			total += v
		}
		return total
	}
	functions := map[string]func([]float64) float64{
		"min": slices.Min[[]float64], "max": slices.Max[[]float64], "sum": sum,
		"count": func(v []float64) float64 { return float64(len(v)) }, "avg": func(v []float64) float64 { return sum(v) / float64(len(v)) },
	}
	const start, end = 1200, 2400
	for name, figure := range functions {
		for _, c := range []struct{ window, step int64 }{{80, 80}, {20, 20}, {50, 80}, {200, 80}, {70, 10}} {
			want := map[string]float64{}
			for _, meter := range meters {
				for at := int64(start); at <= end; at += c.step {
					if values := widenedValues(points, meter, (at-c.window)*1e9, at*1e9); len(values) > 0 {
						want[fmt.Sprint(labels.FromStrings("meter", meter), at*1000)] = figure(values)
					}
				}
			}
			var got map[string]float64
			var said string
			r := every(time.Duration(c.step)*time.Second, start, end)
			r.Expr = fmt.Sprintf("%s_over_time(%s[%ds])", name, field, c.window)
			err := engine.Evaluate(t.Context(), r, func(result parser.Value, notes Notes) { got, said = samplesOf(result), fmt.Sprint(notes.Warnings) })
			near := func(a, b float64) bool { return math.Abs(a-b) <= 1e-9*max(1, math.Abs(b)) }
			switch meetsTwice := c.window > c.step && name != "min" && name != "max"; {
			case meetsTwice && (err == nil || !strings.Contains(err.Error(), "cuts the cold bucket")):
				t.Errorf("%s by %d s is not refused: %v", r.Expr, c.step, err)
			case !meetsTwice && (err != nil || !strings.Contains(said, "were widened") || !maps.EqualFunc(got, want, near)):
				t.Errorf("%s by %d s: %v %s\n got %.300s\nwant %.300s", r.Expr, c.step, err, said, fmt.Sprint(got), fmt.Sprint(want))
			}
		}
	}
}
