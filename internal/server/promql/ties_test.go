package promql

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// tiedMeters has 30 meters whose values are all zero. Voltages are 0 in odd meters and -0 in even ones, and loads the reverse.
// Temperatures are -0, but for m00 once it has been switched from F9 to F8 at 10 minutes. Higher meters have lower feeders.
func tiedMeters() *network {
	n, zeros := new(network), []float64{math.Copysign(0, -1), 0}
	var ids []string
	for i := range 30 {
		ids = append(ids, fmt.Sprintf("m%02d", i))
		n.labels = append(n.labels, querytest.LabelRow{Meter: ids[i], Values: []string{fmt.Sprint("F", 9-i/4)}})
		for at := int64(5e9); at < hour/2; at += 60e9 {
			temperature := zeros[0]
			if i == 0 && at > 600e9 {
				temperature = 0
			}
			n.points = append(n.points, querytest.Point{Meter: ids[i], Time: at, Values: querytest.Values(zeros[i%2], zeros[1-i%2], temperature)})
		}
	}
	n.Cluster = querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, ids), n.points)
	n.ImportLabels([]string{"feeder"}, append(n.labels, querytest.LabelRow{Meter: "m00", From: 600e9, Values: []string{"F8"}}))
	n.engine = NewEngine(query.NewReader(sched.Real{}, n.Cluster))
	return n
}

func TestTiesAreBrokenAlikeHoweverAQueryIsEvaluated(t *testing.T) {
	n, minus := tiedMeters(), math.Copysign(0, -1)
	for expr, want := range map[string]map[string]float64{
		`quantile(0, voltage)`:                             {`{}`: 0},
		`quantile(0.3, min_over_time(voltage[2m]))`:        {`{}`: 0},
		`quantile(1, load * 2)`:                            {`{}`: 0},
		`quantile(0.5, temperature{meter!="m00"} * 2)`:     {`{}`: minus},
		`min(voltage)`:                                     {`{}`: minus},
		`max(load)`:                                        {`{}`: 0},
		`min(voltage * 2)`:                                 {`{}`: minus},
		`max(load{feeder!=""} * 2)`:                        {`{}`: 0},
		`max(max_over_time(voltage{feeder!=""}[2m]))`:      {`{}`: minus},
		`min(min_over_time(temperature{feeder!=""}[20m]))`: {`{}`: 0},
		`min(min by (feeder) (voltage{meter=~"m1[12]"}))`:  {`{}`: 0},
		`max_over_time(min(voltage * 2)[2m:1m])`:           {`{}`: minus},
		`topk(2, voltage * 2)`:                             {`{meter="m00"}`: minus, `{meter="m01"}`: 0},
		`topk(scalar(count(load)) / 12, voltage * 2)`:      {`{meter="m00"}`: minus, `{meter="m01"}`: 0},
		`topk(scalar(count(load)) / 31, voltage * 2)`:      {},
		`bottomk by (feeder) (scalar(max_over_time(group(load)[2m:1m])), 1 + load{feeder=~"F[23]"})`: {`{feeder="F2", meter="m28"}`: 1, `{feeder="F3", meter="m24"}`: 1},
		`count_over_time(topk(time() / 60 % 2 + 1, load * 2)[2m:1m])`:                                {`{meter="m00"}`: 2, `{meter="m01"}`: 1},
		`bottomk(1, count_over_time(load{feeder!=""}[20m]) > bool 0)`:                                {`{feeder="F8", meter="m00"}`: 1},
		`topk without (meter) (1, 1 + load{feeder=~"F[23]"})`:                                        {`{feeder="F2", meter="m28"}`: 1, `{feeder="F3", meter="m24"}`: 1},
		`bottomk by (meter) (1, present_over_time(load{meter="m00",feeder!=""}[20m]))`:               {`{feeder="F8", meter="m00"}`: 1},
	} {
		for _, n.batchSamples = range []int64{100, batchSamples} {
			for _, r := range []Request{every(0, 0, 900), every(time.Minute, 900, 1200)} {
				samples := map[string]float64{}
				for at := int64(900); at <= r.End.Unix(); at += 60 {
					for metric, value := range want {
						samples[fmt.Sprint(metric, " ", at*1000)] = value
					}
				}
				r.Expr = expr
				t.Run(expr, func(t *testing.T) {
					for way, got := range n.eachWay(t, r) {
						requireAlike(t, r, way, got, samples, alike)
					}
				})
			}
		}
	}
}
