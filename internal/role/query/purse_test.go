package query_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// manySteps returns a cluster, and a query of its one meter's energy that has so many rows.
func manySteps(t *testing.T, rows time.Duration) (*querytest.Cluster, plan.Plan) {
	c := energyCluster(point.FieldKind{Quantity: point.Power}, alternating(t), steadyPoints("a", longBegin, longBegin+oneHour, fiveMinutes))
	q := querytest.EnergyQuery{Group: plan.Group{Step: time.Hour / rows}}
	q.Meters, q.From, q.To = []string{"a"}, longBegin, longBegin+oneHour
	return c, q.Planned()
}

func TestReportsThatWaitForMemoryHoldNoneThatTheyLack(t *testing.T) {
	const queries, rows, uncounted = 40, 60_000, 24 << 20
	c, q := manySteps(t, rows)
	simulated(t, c, func(w *sim.World, _ *query.Reader) {
		reader, memory := small(w, c)
		before, beyond := liveHeap(), int64(0)
		w.Go(func() {
			w.Sleep(time.Second)
			beyond = liveHeap() - before - memory.Used()
		})
		err := sched.Parallel(w, queries, queries, func(i int) error {
			w.Sleep(time.Duration(i) * time.Millisecond)
			answer, err := reader.Run(t.Context(), q)
			w.Sleep(1500 * time.Millisecond)
			if n, err := countRows(answer, err); n != rows {
				return fmt.Errorf("%d rows: %w", n, err)
			}
			return nil
		})
		if err != nil || beyond > uncounted || memory.Used() != 0 {
			t.Errorf("the heap had %d MiB more than was granted, and %d bytes are still in use: %.300v", beyond>>20, memory.Used(), err)
		}
	})
}

func TestAPageThatItsStoreCouldNeverHoldIsRefusedForGood(t *testing.T) {
	c, q := manySteps(t, 100_000)
	simulated(t, c, func(w *sim.World, reader *query.Reader) {
		c.Stores.Within(admit.NewMemory(w, 64<<20, true, false))
		if _, err := countRows(reader.Run(t.Context(), q)); rpc.CodeOf(err) != rpc.Invalid || w.Elapsed() > time.Second {
			t.Errorf("after %v the query ended with %v", w.Elapsed(), err)
		}
	})
}

func TestTheQueryThatAnAnswerNeedsWaitsForNoneThatWaitForThatAnswer(t *testing.T) {
	c, inner := fleet(1), allTime.Grouped(plan.Group{ByMeter: true}, plan.Summary{})
	inner.Keys.End = "m0015"
	simulated(t, c, func(w *sim.World, _ *query.Reader) {
		reader, memory := small(w, c)
		err := sched.Parallel(w, 12, 12, func(int) error {
			answer, err := reader.Run(t.Context(), oneMeter("m0007"))
			if err != nil {
				return err
			}
			defer answer.Close()
			for i := 0; i < 6 && err == nil; i++ {
				w.Sleep(100 * time.Millisecond)
				err = answer.Reserve(1 << 20)
			}
			if w.Sleep(100 * time.Millisecond); err == nil {
				_, err = countRows(reader.Run(answer.Inner(), inner))
			}
			return err
		})
		if err != nil || memory.Used() != 0 {
			t.Errorf("%d bytes are still in use: %.300v", memory.Used(), err)
		}
	})
}

func TestTheSmallQueryThatAnAnswerNeedsWaitsForNoLargeOne(t *testing.T) {
	c := fleet(1)
	simulated(t, c, func(w *sim.World, _ *query.Reader) {
		reader, _ := small(w, c)
		_ = sched.Parallel(w, 5, 5, func(i int) error {
			answer := must(reader.Run(t.Context(), oneMeter("m0007")))
			defer answer.Close()
			for step := 0; i > 0 && step < 12 && answer.Reserve(1<<20) == nil; step++ {
				w.Sleep(time.Millisecond)
			}
			if w.Sleep(time.Second); i > 0 {
				w.Sleep(time.Second)
			} else if _, err := countRows(reader.Run(answer.Inner(), oneMeter("m0008"))); err != nil || w.Elapsed() > time.Second {
				t.Errorf("after %v it ended with %v", w.Elapsed(), err)
			}
			return nil
		})
	})
}

func TestWorkThatFindsNoRoomBeginsAgainAndShutsOutNoModestWork(t *testing.T) {
	c, tooLarge := fleet(1), errors.New("too large")
	simulated(t, c, func(w *sim.World, _ *query.Reader) {
		reader, memory := small(w, c)
		most := int64(0)
		growTo := func(bytes int) error {
			return reader.Afford(t.Context(), func(ctx context.Context) error {
				hold := query.NewHold(ctx)
				for i := 1; i <= 10; i++ {
					if _, err := countRows(reader.Run(ctx, oneMeter("m0007"))); err != nil {
						return err
					} else if err := hold.GrowTo(bytes*i/10, tooLarge); err != nil {
						return err
					}
				}
				defer hold.Busy()()
				most = max(most, memory.Used())
				w.Sleep(time.Duration(bytes>>20) * time.Second)
				return nil
			})
		}
		err := sched.Together(w, func() error {
			return sched.Parallel(w, 50, 50, func(i int) error { return growTo(reader.QueryMemory() * (1 + i%10) / 10) })
		}, func() error {
			w.Sleep(time.Second)
			if began, err := w.Elapsed(), growTo(500<<10); err != nil || w.Elapsed() > began {
				return fmt.Errorf("modest work took %v: %w", w.Elapsed()-began, err)
			}
			return nil
		})
		if err != nil || most > memory.Ceiling() || !errors.Is(growTo(reader.QueryMemory()+1), tooLarge) || memory.Used() != 0 {
			t.Errorf("up to %d bytes of %d were in use, and %d still are: %.300v", most, memory.Ceiling(), memory.Used(), err)
		}
	})
}
