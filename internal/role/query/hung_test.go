package query_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

func TestABurstOfReadsThatWaitForTheColdStoreLeavesHotReads(t *testing.T) {
	const hotFrom, hang = begin + 100*second, 6 * time.Second
	oneCold, oneHot := point.Selector{Meters: ids[:1], From: begin, To: hotFrom}, point.Selector{Meters: ids[:1], From: hotFrom, To: hotFrom + second}
	allCold, allHot := point.Selector{To: hotFrom}, point.Selector{From: hotFrom, To: hotFrom + 86400*second}
	feeder := plan.Filter{Tests: []plan.Test{plan.Is("feeder", "F1")}}
	for name, waiting := range map[string]plan.Plan{
		"small and cold": {Scan: oneCold}, "large and cold": {Scan: allCold},
		"small by label": {Scan: oneHot, Filter: feeder}, "large by label": {Scan: allHot, Filter: plan.Filter{Tests: []plan.Test{plan.Is("feeder", "")}}},
	} {
		for token, ctx := range map[string]context.Context{"no token": t.Context(), "one token": query.WithOwner(t.Context(), "grafana")} {
			c, _ := moved(t, somePoints)
			c.Current.Clock.Time = hotFrom + int64(c.Current.Settings.HotRetention)
			c.SetTiers(querytest.Tiers{ColdBelow: hotFrom})
			simulated(t, c, func(w *sim.World, reader *query.Reader) {
				c.ImportLabels([]string{"feeder"}, []querytest.LabelRow{{Meter: ids[0], Values: []string{"F1"}}})
				back := w.Elapsed() + hang
				c.OnColdScan = func(point.Selector) { w.Sleep(back - w.Elapsed()) }
				c.Stores.OpenLabels = func(labels.Version) (*labels.File, error) {
					w.Sleep(back - w.Elapsed())
					return nil, errors.New("timed out")
				}
				for range 600 {
					w.Go(func() { _, _ = countRows(reader.Run(ctx, waiting)) })
				}
				w.Sleep(100 * time.Millisecond)
				for _, sel := range []point.Selector{oneHot, allHot} {
					began := w.Elapsed()
					if _, err := countRows(reader.Run(ctx, plan.Plan{Scan: sel})); err != nil || w.Elapsed()-began > time.Second {
						t.Errorf("beside reads that are %s, with %s, a hot read of %q took %v: %v", name, token, sel.Meters, w.Elapsed()-began, err)
					}
				}
				w.Sleep(time.Minute)
			})
		}
	}
}
