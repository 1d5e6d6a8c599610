package query_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestAStoreRefusesSmallCallsOnlyWhileItHoldsAsManyAsItMay(t *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		server, held := query.NewServer(w, nil), []*query.Call(nil)
		var refusal error
		for refusal == nil {
			held = append(held, server.Admit(query.SmallCall(w.Rand()), func(_ []byte, err error) { refusal = err }))
		}
		if large := server.Admit(query.LargeCall(w.Rand(), 0), func([]byte, error) {}); len(held) != 2049 || rpc.CodeOf(refusal) != rpc.Overloaded || large == nil {
			t.Errorf("small call %d got %v, and a large one %v", len(held), refusal, large != nil)
		}
		if held[0].Finish(nil, nil); server.Admit(query.SmallCall(w.Rand()), func([]byte, error) {}) == nil {
			t.Error("a small call is refused after another has ended")
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestASmallQueryWaitsForAFullStoreAsLongAsItMayTake(t *testing.T) {
	cluster, _ := moved(t, somePoints)
	err := sim.Run(1, func(w *sim.World) {
		reader := query.NewReader(w, &fullStore{Cluster: cluster, until: sched.After(w, time.Minute)})
		hasty, began := oneMeter(ids[0]), w.Elapsed()
		hasty.Timeout = 2 * time.Second
		if _, err := countRows(reader.Run(t.Context(), hasty)); err == nil || w.Elapsed()-began > 2*time.Second {
			t.Errorf("after %v a query with a timeout of 2 s ended with %v", w.Elapsed()-began, err)
		}
		if err := readFrom(t, reader, begin); err != nil || w.Elapsed()-began > 61*time.Second {
			t.Errorf("after %v the query ended with %v", w.Elapsed()-began, err)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func oneMeter(id string) plan.Plan {
	return plan.Plan{Scan: point.Selector{Meters: []string{id}, From: begin, To: begin + second}}
}

// counted counts the attempts of a router's calls.
type counted struct {
	networked
	attempts *int
}

func (c counted) CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	*c.attempts++
	return c.networked.CallGroup(group, kind, timeout, body...)
}

// Each kind is more than its router has memory for, or than its store has turns. The store needs 50 s for them.
func TestNoQueryFailsOnAStoreThatIsFarBehindAndWaitingCostsItLittle(t *testing.T) {
	const queries, betweenSlices = 1000, 50 * time.Millisecond
	list := oneMeter("m0000")
	for i := range 20 {
		list.Meters = append(list.Meters, fmt.Sprintf("m%04d", 1+i))
	}
	for name, q := range map[string]plan.Plan{"one meter": oneMeter("m0007"), "a list": list} {
		c := fleet(1)
		simulated(t, c, func(w *sim.World, _ *query.Reader) {
			c.Stores = query.NewServer(w, admit.NewScheduler(w, admit.Machine{StandBack: func() bool {
				w.Sleep(betweenSlices)
				return true
			}}))
			attempts := 0
			reader := query.NewReader(w, counted{networked{c, w}, &attempts})
			err := sched.Parallel(w, queries, queries, func(int) error {
				_, err := countRows(reader.Run(t.Context(), q))
				return err
			})
			if err != nil || attempts > 6*queries || w.Elapsed() < 40*time.Second {
				t.Errorf("%s: the queries took %v and %d attempts: %.300v", name, w.Elapsed(), attempts, err)
			}
		})
	}
}

func TestThousandsOfQueriesForAGroupThatIsFarBehindHoldUpNoneForAnother(t *testing.T) {
	for token, ctx := range map[string]context.Context{"no token": t.Context(), "one token": query.WithOwner(t.Context(), "grafana")} {
		c := fleet(2)
		simulated(t, c, func(w *sim.World, _ *query.Reader) {
			reader, answered := query.NewReader(w, trickling{c, w, new(time.Duration)}), 0
			for range 5000 {
				w.Go(func() {
					if _, err := countRows(reader.Run(ctx, oneMeter("m0007"))); err != nil {
						t.Error(err)
					}
					answered++
				})
			}
			for _, pause := range []time.Duration{time.Millisecond, time.Second, 2 * time.Second} {
				w.Sleep(pause)
				began := w.Elapsed()
				if _, err := countRows(reader.Run(ctx, oneMeter("m1007"))); err != nil || w.Elapsed() > began || answered > 4000 {
					t.Errorf("with %s, a query for the other group took %v, and came after %d: %v", token, w.Elapsed()-began, answered, err)
				}
			}
			if w.Sleep(3 * time.Second); answered != 5000 {
				t.Errorf("%d queries were answered", answered)
			}
		})
	}
}

// trickling is a cluster whose first group makes a page in each millisecond.
type trickling struct {
	*querytest.Cluster
	rt   sched.Runtime
	last *time.Duration
}

func (s trickling) CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if now := s.rt.Elapsed(); group == 1 {
		*s.last = max(*s.last, now) + time.Millisecond
		sched.Sleep(s.rt, *s.last-now)
	}
	return s.Cluster.CallGroup(group, kind, timeout, body...)
}

func TestSmallQueriesThatAllTurnOutLargeAreAllAnswered(t *testing.T) {
	c := fleet(1)
	simulated(t, c, func(w *sim.World, _ *query.Reader) {
		reader, memory := small(w, c)
		reader.LimitPages(2 << 10)
		c.DuringPage = func(timeline.GroupID) { w.Sleep(50 * time.Millisecond) }
		history := allTime
		history.From, history.Meters = begin, []string{"m0007"}
		err := sched.Parallel(w, 100, 100, func(int) error {
			n, err := countRows(reader.Run(t.Context(), history))
			if err == nil && n != 400 {
				return fmt.Errorf("got %d rows", n)
			}
			return err
		})
		if err != nil || memory.Used() != 0 {
			t.Errorf("%d bytes are still in use: %.300v", memory.Used(), err)
		}
	})
}

func TestAShortListPassesLongOnes(t *testing.T) {
	c := fleet(1)
	simulated(t, c, func(w *sim.World, _ *query.Reader) {
		c.DuringPage = func(timeline.GroupID) { w.Sleep(w.Between(100*time.Millisecond, 300*time.Millisecond)) }
		for range 200 {
			w.Go(func() {
				for {
					_, _ = c.CallGroup(1, rpc.KindQuery, 0, query.ListCall(w.Rand(), 200))
				}
			})
		}
		for range 10 {
			w.Sleep(10 * time.Second)
			began := w.Elapsed()
			if _, err := c.CallGroup(1, rpc.KindQuery, 0, query.ListCall(w.Rand(), 5)); err != nil || w.Elapsed()-began > 600*time.Millisecond {
				t.Errorf("it took %v, where a page takes up to 300 ms: %v", w.Elapsed()-began, err)
			}
		}
	})
}

func TestAPageThatWaitsForItsMajorityHoldsNoTurn(t *testing.T) {
	c := fleet(1)
	simulated(t, c, func(w *sim.World, _ *query.Reader) {
		served := 0
		for range 100 {
			w.Go(func() {
				call := c.Stores.Admit(query.ListCall(w.Rand(), 5), func([]byte, error) {})
				if call.AwaitTurn() == nil {
					_, _ = call.Serve(&spied{barren: barren{settings: &c.Current.Settings}})
					served++
				}
			})
		}
		if w.Sleep(time.Second); served != 100 {
			t.Errorf("%d pages were made while none was finished", served)
		}
	})
}
