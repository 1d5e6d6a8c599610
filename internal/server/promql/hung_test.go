package promql

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestQueriesThatWaitForTheColdStoreLeaveTurnsForHotOnes(t *testing.T) {
	engine, cluster := halfCold()
	cluster.Current.Clock.Time = hour/2 + int64(cluster.Current.Settings.HotRetention)
	back := make(chan struct{})
	cluster.OnColdScan = func(point.Selector) { <-back }
	ask := func(ctx context.Context, at int64) {
		r := every(0, 0, at)
		r.Expr = "load"
		if err := engine.Evaluate(ctx, r, func(parser.Value, Notes) {}); err != nil {
			t.Errorf("at %d: %v", at, err)
		}
	}
	var cold sync.WaitGroup
	for range maxRunning {
		cold.Go(func() { ask(t.Context(), 600) })
		cold.Go(func() {
			_, _ = engine.Meters(t.Context(), Listing{Selectors: []string{"load"}, To: hour / 4, Limit: 1})
		})
	}
	time.Sleep(200 * time.Millisecond) // for them to take what turns they can
	patience, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	ask(patience, 3000)
	close(back)
	cold.Wait()
}
