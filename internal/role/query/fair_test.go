package query_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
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
	"github.com/veltra-grid/wattshed/test/breadth"
)

// fleetRows is how many points a fleet has.
const fleetRows = 1200 * 400

// allTime is a bulk query, once the cluster's clock has been set.
var allTime = plan.Plan{Scan: point.Selector{To: begin + 1000*second}, Terms: plan.Terms{Timeout: 24 * time.Hour}}

var fleetPoints = sync.OnceValue(func() []querytest.Point {
	rng := rand.New(rand.NewPCG(1, 1))
	points := make([]querytest.Point, fleetRows)
	for i := range points {
		points[i] = querytest.Point{Meter: fmt.Sprintf("m%04d", i/400), Time: begin + int64(i%400)*second, Values: querytest.Values(rng.Float64(), rng.Float64(), rng.Float64())}
	}
	return points
})

// fleet returns a cluster of 1,200 meters, in which each group has one stretch of ids. Its points take 11 MB of pages.
func fleet(groups int) *querytest.Cluster {
	scheme := timeline.Scheme{Version: 1}
	for g := range groups {
		p := timeline.Partition{ID: timeline.PartitionID(g + 1), Group: timeline.GroupID(g + 1)}
		if g > 0 {
			p.Keys.Start = fmt.Sprintf("m%04d", g*1200/groups)
			scheme.Begins[g-1].Keys.End = p.Keys.Start
		}
		scheme.Begins = append(scheme.Begins, p)
	}
	c := querytest.New(querytest.Settings(10*time.Second), must(new(timeline.Timeline).Append(scheme)), fleetPoints())
	c.Current.Clock.Time, c.Current.Clock.Aged = end, end
	return c
}

// simulated runs a script with a router and stores on the simulator's clock.
func simulated(t *testing.T, c *querytest.Cluster, script func(*sim.World, *query.Reader)) {
	t.Helper()
	err := sim.Run(1, func(w *sim.World) {
		c.Stores = query.NewServer(w, nil)
		script(w, query.NewReader(w, c))
	})
	if err != nil {
		t.Fatal(err)
	}
}

func countRows(answer *query.Answer, err error) (n int, _ error) {
	if err != nil {
		return 0, err
	}
	defer answer.Close()
	for {
		rows, err := answer.Next()
		if rows == nil {
			return n, err
		}
		n += len(rows.Times)
	}
}

func TestMoreGroupsMakeAnOrderedReadFaster(t *testing.T) {
	took := map[int]time.Duration{}
	for _, groups := range []int{1, 6, 300} {
		c := fleet(groups)
		simulated(t, c, func(w *sim.World, reader *query.Reader) {
			reader.LimitPages(16 << 10)
			c.DuringPage = func(timeline.GroupID) { w.Sleep(100 * time.Millisecond) }
			began := w.Elapsed()
			if n, err := countRows(reader.Run(t.Context(), allTime)); n != fleetRows || err != nil {
				t.Errorf("%d groups gave %d rows: %v", groups, n, err)
			}
			took[groups] = w.Elapsed() - began
		})
	}
	// The groups share one store, which has eight turns.
	if took[6] > took[1]/5 || took[300] > took[1]/5 {
		t.Errorf("by the number of groups, the read took %v", took)
	}
}

func TestAColdScanLastsFromPageToPage(t *testing.T) {
	c, scans := fleet(1), [2]int{} // of the range, and of one meter
	c.SetTiers(querytest.Tiers{ColdBelow: allTime.To})
	c.OnColdScan = func(sel point.Selector) { scans[len(sel.Meters)]++ }
	simulated(t, c, func(_ *sim.World, reader *query.Reader) {
		reader.LimitPages(16 << 10)
		answer, err := reader.Run(t.Context(), allTime)
		// The first page has a short scan of its own. The next may first have to finish that page's last meter.
		if n, err := countRows(answer, err); n != fleetRows/10 || err != nil || answer.Explain().Pages < 100 || scans[0] > 2 || scans[1] > 1 {
			t.Errorf("%d rows in %d pages took %d scans: %v", n, answer.Explain().Pages, scans, err)
		}
	})
}

func TestTheSecondPageOfAListGoesOnWithTheFirstPagesScan(t *testing.T) {
	c, scans, list := fleet(1), 0, allTime
	c.SetTiers(querytest.Tiers{ColdBelow: allTime.To})
	c.OnColdScan = func(point.Selector) { scans++ }
	list.Meters = []string{"m0003", "m0007", "m0011"}
	simulated(t, c, func(_ *sim.World, reader *query.Reader) {
		reader.LimitPages(64)
		answer, err := reader.Run(t.Context(), list)
		if n, err := countRows(answer, err); n != 120 || err != nil || answer.Explain().Pages < 3 || scans != 1 {
			t.Errorf("%d rows in %d pages took %d scans: %v", n, answer.Explain().Pages, scans, err)
		}
	})
}

func TestABulkReadByShortStepsReadsLittleForItsFirstPage(t *testing.T) {
	for step, sparing := range map[time.Duration]bool{15 * time.Minute: true, time.Hour: true, 24 * time.Hour: false, 0: false} {
		c, firstReads := fleet(1), []int(nil)
		c.SetTiers(querytest.Tiers{ColdBelow: allTime.To})
		c.OnColdScan = func(sel point.Selector) { firstReads = append(firstReads, sel.FirstRead) }
		simulated(t, c, func(_ *sim.World, reader *query.Reader) {
			_, err := countRows(reader.Run(t.Context(), allTime.Grouped(plan.Group{Step: step, ByMeter: true}, plan.Summary{})))
			if err != nil || firstReads[0] > 0 != sparing {
				t.Errorf("with a step of %v, the scans expected to read %v bytes: %v", step, firstReads, err)
			}
		})
	}
}

func TestBulkQueriesThatStandStillGetAnotherRefusedBeforeAnyPage(t *testing.T) {
	c, pages := fleet(1), 0
	simulated(t, c, func(w *sim.World, reader *query.Reader) {
		c.DuringPage = func(timeline.GroupID) { pages++ }
		open, err := 0, error(nil)
		for ; err == nil; open++ {
			_, err = reader.Run(t.Context(), allTime.Grouped(plan.Group{ByMeter: true}, plan.Summary{}))
		}
		w.Sleep(time.Minute)
		before, began := pages, w.Elapsed()
		_, err = reader.Run(t.Context(), allTime)
		if took := w.Elapsed() - began; open <= 64 || rpc.CodeOf(err) != rpc.Overloaded || pages != before || took > 2*time.Second {
			t.Errorf("beside %d bulk queries, another took %d pages and %v: %v", open, pages-before, took, err)
		}
		history := allTime
		history.Meters = []string{"m0007"}
		reader.LimitPages(1 << 10)
		if n, err := countRows(reader.Run(t.Context(), history)); n != 400 || err != nil {
			t.Errorf("one meter's history gave %d rows: %v", n, err)
		}
	})
}

// small returns a Reader in a router of 128 MiB, in which few large queries fit.
func small(w *sim.World, c *querytest.Cluster) (*query.Reader, *admit.Budget) {
	reader, memory := query.NewReader(w, networked{c, w}), admit.NewMemory(w, 128<<20, false, true)
	reader.Within(memory, nil)
	return reader, memory.Queries
}

func TestBulkQueriesThatFindNoRoomAreAllAnsweredInTurn(t *testing.T) {
	c := fleet(1)
	simulated(t, c, func(w *sim.World, _ *query.Reader) {
		reader, memory := small(w, c)
		c.DuringPage = func(timeline.GroupID) { w.Sleep(3 * time.Second) }
		q, begun := allTime.Grouped(plan.Group{ByMeter: true}, plan.Summary{}), []int(nil)
		q.Keys.End = "m0100"
		_ = sched.Parallel(w, 64, 64, func(i int) error {
			w.Sleep(time.Duration(i) * 100 * time.Millisecond)
			answer, err := reader.Run(t.Context(), q)
			begun = append(begun, i)
			if n, err := countRows(answer, err); n != 100 || err != nil {
				t.Errorf("query %d gave %d rows: %v", i, n, err)
			}
			return nil
		})
		if late := slices.Index(begun, 63); late < 56 || w.Elapsed() < 20*time.Second || memory.Used() != 0 {
			t.Errorf("they began in the order %v, took %v, and left %d bytes in use", begun, w.Elapsed(), memory.Used())
		}
	})
}

func TestQueriesThatAllOutgrowTheirMemoryFinishOneAfterAnother(t *testing.T) {
	c := fleet(1)
	simulated(t, c, func(w *sim.World, _ *query.Reader) {
		reader, memory := small(w, c)
		reader.LimitPages(1 << 10)
		c.DuringPage = func(timeline.GroupID) { w.Sleep(time.Second) }
		q, most := allTime, int64(0)
		q.Keys.End = "m0015"
		_ = sched.Parallel(w, 4, 4, func(i int) error {
			answer, err := reader.Run(t.Context(), q)
			for reserved := 0; reserved < 11 && err == nil; reserved++ {
				_, err = answer.Next()
				err, most = cmp.Or(err, answer.Reserve(1<<20)), max(most, memory.Used())
			}
			if _, err := countRows(answer, err); err != nil {
				t.Errorf("query %d ended with %v", i, err)
			}
			return nil
		})
		if most > memory.Ceiling() || memory.Used() != 0 {
			t.Errorf("up to %d bytes of %d were in use, and %d still are", most, memory.Ceiling(), memory.Used())
		}
	})
}

func TestHundredsOfListsHoldUpNoQueryForOneMeter(t *testing.T) {
	c := fleet(1)
	simulated(t, c, func(w *sim.World, _ *query.Reader) {
		reader, begun, most := query.NewReader(w, networked{c, w}), 0, 0
		one := plan.Plan{Scan: point.Selector{Meters: []string{"m0007"}, From: begin, To: begin + second}}
		list := one
		for i := range 50 {
			list.Meters = append(list.Meters, fmt.Sprintf("m%04d", 10+i))
		}
		listing := true
		c.DuringPage = func(timeline.GroupID) {
			if begun++; listing {
				most = max(most, begun)
				w.Sleep(50 * time.Millisecond)
			}
			begun--
		}
		for range 300 {
			w.Go(func() {
				if n, err := countRows(reader.Run(t.Context(), list)); n != 51 || err != nil {
					t.Errorf("a list gave %d rows: %v", n, err)
				}
			})
		}
		w.Sleep(20 * time.Millisecond)
		began := w.Elapsed()
		listing = false
		if n, err := countRows(reader.Run(t.Context(), one)); n != 1 || err != nil || w.Elapsed()-began > 10*time.Millisecond || most != 8 {
			t.Errorf("beside %d begun lists, one meter gave %d rows in %v: %v", most, n, w.Elapsed()-began, err)
		}
		w.Sleep(time.Minute)
	})
}

func TestOldQueriesTakeEqualTurnsAndANewOnePassesThem(t *testing.T) {
	c := fleet(1)
	simulated(t, c, func(w *sim.World, _ *query.Reader) {
		c.DuringPage = func(timeline.GroupID) { w.Sleep(w.Between(time.Second, 3*time.Second)) }
		var served [200]int
		for i := range served {
			w.Go(func() {
				for ; ; served[i]++ {
					if _, err := c.CallGroup(1, rpc.KindQuery, 0, query.LargeCall(w.Rand(), 1<<40)); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		for range 100 {
			w.Sleep(time.Minute)
			began := w.Elapsed()
			if _, err := c.CallGroup(1, rpc.KindQuery, 0, query.LargeCall(w.Rand(), 0)); err != nil || w.Elapsed()-began > 6*time.Second {
				t.Errorf("a first page took %v, where each takes up to 3 s: %v", w.Elapsed()-began, err)
			}
		}
		for i, n := range served {
			if n < served[0]*9/10 || n > served[0]*11/10 {
				t.Errorf("query %d got %d pages, and the first got %d", i, n, served[0])
			}
		}
	})
}

// networked carries calls as nodes do: the store serves on a task of its own, and an attempt ends at its timeout.
type networked struct {
	*querytest.Cluster
	rt sched.Runtime
}

func (n networked) CallGroup(group timeline.GroupID, _ rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	var page []byte
	err, answered := rpc.Errorf(rpc.Unavailable, "no answer"), n.rt.NewSignal()
	n.rt.Go(func() {
		n.Deliver(group, body, func(p []byte, e error) {
			page, err = p, e
			answered.Notify()
		})
	})
	answered.Wait(timeout)
	return page, err
}

func TestABusyBucketIsWaitedForAndOneThatHangsIsNot(t *testing.T) {
	c := fleet(1)
	c.SetTiers(querytest.Tiers{ColdBelow: allTime.To})
	meters := breadth.Of(20, 100) // Each is a scan, and the queries poll through all the hours that those take.
	for _, busy := range []bool{true, false} {
		simulated(t, c, func(w *sim.World, _ *query.Reader) {
			held, most, memory := 0, 0, admit.NewMemory(w, 1<<30, true, false)
			c.Stores.Within(memory)
			c.OnColdScan = func(sel point.Selector) {
				held += sel.ReadAhead
				most = max(most, held)
				sel.Wait(func() { w.Sleep(time.Minute) })
				held -= sel.ReadAhead
			}
			if busy {
				c.Stores.BucketProgress = func() int64 { return int64(w.Elapsed() / (5 * time.Second)) }
			}
			some := allTime
			for i := range meters {
				some.Meters = append(some.Meters, fmt.Sprintf("m%04d", i))
			}
			began := w.Elapsed()
			_ = sched.Parallel(w, 100, 100, func(i int) error {
				q := some
				q.From = int64(i%2) * begin // every second one is small
				n, err := countRows(query.NewReader(w, networked{c, w}).Run(t.Context(), q))
				if busy && (err != nil || n != 40*meters) || !busy && (!strings.Contains(fmt.Sprint(err), "cold store") || w.Elapsed()-began > 10*time.Second) {
					t.Errorf("busy %v: %d rows after %v: %v", busy, n, w.Elapsed()-began, err)
				}
				return nil
			})
			if most > 192<<20 || int64(most) > memory.Pages.Ceiling() {
				t.Errorf("the scans held %d MiB", most>>20)
			}
		})
	}
}
