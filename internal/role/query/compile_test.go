package query_test

import (
	"testing"

	"fmt"
	"math/rand/v2"
	"time"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestAPlanWhosePartsDoNotGoTogetherIsRefused(t *testing.T) {
	n, all := newNetwork(1), everything
	sums, feeder := all.Grouped(plan.Group{ByMeter: true}, plan.Summary{}), []string{"feeder"}
	windows := func(change func(*plan.Windows)) plan.Plan {
		w := plan.Windows{First: end, Count: 1, Reach: 1}
		change(&w)
		return all.Reduced(w)
	}
	for name, p := range map[string]plan.Plan{
		"a band of points":        outsideOf(all, 0, 1, 2),
		"a band of no field":      outsideOf(sums, 3, 1, 2),
		"a ranking of points":     topOf(all, 1, plan.Ranking{}),
		"a ranking with no limit": topOf(sums, 0, plan.Ranking{}),
		"a ranking by no field":   topOf(sums, 1, plan.Ranking{Field: 3}),
		"a limit on points":       {Scan: all.Scan, Limit: 1},
		"a ranking with labels":   topOf(all.Grouped(plan.Group{ByMeter: true, By: feeder}, plan.Summary{}), 1, plan.Ranking{}),
		"thinned points by label": all.Grouped(plan.Group{By: feeder}, plan.LastOfSteps{}),
		"a filtered feed":         all.Where(plan.Contains("a")).Reduced(plan.Changes{}),
		"a test of no label":      all.Where(plan.Is("job", "x")),
		"a bad pattern":           all.Where(plan.Matches(plan.ID, "(")),
		"no windows":              windows(func(w *plan.Windows) { w.Count = 0 }),
		"windows of no field":     windows(func(w *plan.Windows) { w.Field = 3 }),
		"a rank above 1":          windows(func(w *plan.Windows) { w.Across.Rank = 2 }),
	} {
		if _, err := n.reader.Run(t.Context(), p); rpc.CodeOf(err) != rpc.Invalid {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestFurtherTestsOnlyNarrowAPlan(t *testing.T) {
	n := newNetwork(1)
	own := everything.Where(plan.Is("feeder", "F1", "F2"))
	sameRows(t, "a second list", rowsOf(t, n.reader, own.Where(plan.Is("feeder", "F2", "F3"))), rowsOf(t, n.reader, everything.Where(plan.Is("feeder", "F2"))))
	if rows := rowsOf(t, n.reader, own.Where(plan.Is("feeder"))); len(rows) > 0 || len(rowsOf(t, n.reader, own)) == 0 {
		t.Errorf("an empty list chose %d rows", len(rows))
	}
}

func TestAMeterWithAThousandSeriesOfEveryWindowIsRefused(t *testing.T) {
	var points []querytest.Point
	var rows []querytest.LabelRow
	for i := range int64(1000) {
		points = append(points, querytest.Point{Meter: "a", Time: begin + i*bucket, Values: querytest.Values(1, 2, 3)})
		rows = append(rows, querytest.LabelRow{Meter: "a", From: begin + i*bucket, Values: []string{fmt.Sprint(i)}})
	}
	c := querytest.New(querytest.Settings(time.Duration(bucket)), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 1, ids), points)
	c.ImportLabels([]string{"feeder"}, rows)
	w := plan.Windows{First: begin + 1000*bucket, Count: 10_000, Step: time.Second, Reach: 24 * time.Hour, Function: plan.LastValue}
	for _, byMeter := range []bool{true, false} {
		_, err := countRows(query.NewReader(sched.Real{}, c).Run(t.Context(), plan.Plan{}.Grouped(plan.Group{ByMeter: byMeter, By: []string{"feeder"}}, w)))
		if rpc.CodeOf(err) != rpc.Invalid {
			t.Errorf("by meter %v, it gave %v", byMeter, err)
		}
	}
}
