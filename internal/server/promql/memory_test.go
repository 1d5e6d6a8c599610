package promql

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// twoGroups has the ids below "m" in its first group.
func twoGroups(points []querytest.Point) *querytest.Cluster {
	line, _ := new(timeline.Timeline).Append(timeline.Scheme{Version: 1, Begins: []timeline.Partition{
		{ID: 1, Group: 1, Keys: point.KeyRange{End: "m"}}, {ID: 2, Group: 2, Keys: point.KeyRange{Start: "m"}},
	}})
	return querytest.New(querytest.Settings(time.Minute), line, points)
}

// onSmallRouter returns an engine in 256 MiB, on 5,000 meters with a point in each of the first 20 minutes.
func onSmallRouter() (*Engine, *admit.Budget) {
	var points []querytest.Point
	for i := range 5000 * 20 {
		points = append(points, querytest.Point{Meter: fmt.Sprintf("m%05d", i/20), Time: int64(1+i%20) * 60e9, Values: querytest.Values(230, 2, 20)})
	}
	reader, memory := query.NewReader(sched.Real{}, twoGroups(points)), admit.NewMemory(sched.Real{}, 256<<20, false, true)
	reader.Within(memory, nil)
	return NewEngine(reader), memory.Queries
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // A pool keeps its items through one.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func withLabels(expr string, n int) string {
	for i := range n {
		expr = fmt.Sprintf(`label_replace(%s, "l%d", "%s", "meter", ".*")`, expr, i, strings.Repeat("x", 1000))
	}
	return expr
}

func TestAQueryHasBeenGrantedTheMemoryOfItsResult(t *testing.T) {
	engine, memory := onSmallRouter()
	for _, expr := range []string{`voltage`, `abs(voltage) * load`, `rate(load[5m])`, withLabels(`load`, 1)} {
		r := every(20*time.Second, 60, 1200)
		r.Expr = expr
		before := liveHeap()
		err := engine.Evaluate(t.Context(), r, func(result parser.Value, _ Notes) {
			if taken := liveHeap() - before; taken > memory.Used()+2<<20 {
				t.Errorf("%.40s has taken %d KiB, and been granted %d", expr, taken>>10, memory.Used()>>10)
			}
			runtime.KeepAlive(result)
		})
		if err != nil || memory.Used() != 0 {
			t.Errorf("%.40s has left %d bytes in use: %v", expr, memory.Used(), err)
		}
	}
}

func TestWhatNoQueryOfARouterMayHoldIsRefusedOrReducedInBatches(t *testing.T) {
	engine, _ := onSmallRouter()
	for expr, want := range map[string]string{
		withLabels(`load`, 6): "more than its memory", "count(" + withLabels(`load`, 6) + ")": "answered",
		`count_values("` + strings.Repeat("v", 500_000) + `", vector(time()))`: "more than its memory",
		`load{meter=~"` + strings.Repeat(`\\pL`, 5000) + `"}`:                  "patterns need more than its memory",
	} {
		r := every(0, 0, 1200)
		if strings.HasPrefix(expr, "count_values") {
			r = every(time.Second, 0, 200)
		}
		if got := outcome(t, engine, r, expr); !strings.Contains(got, want) {
			t.Errorf("%.60s was %.200s", expr, got)
		}
	}
}

func TestQueriesThatWaitForOneGroupHoldUpNoneForAnother(t *testing.T) {
	stores := heldGroup{twoGroups(reports(0)), make(chan struct{}, 100), make(chan struct{})}
	engine := NewEngine(query.NewReader(sched.Real{}, stores))
	ask := func(ctx context.Context, expr string) {
		if err := engine.Evaluate(ctx, Request{Expr: expr, End: time.Unix(600, 0)}, func(parser.Value, Notes) {}); err != nil {
			t.Errorf("%s: %v", expr, err)
		}
	}
	var held sync.WaitGroup
	defer held.Wait()
	defer close(stores.released)
	for range 2 * maxRunning {
		held.Go(func() { ask(t.Context(), `abs(load{meter="north/1"})`) })
	}
	for range maxRunning {
		<-stores.called
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	ask(ctx, `abs(load{meter="007"})`)
}
