package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// slowLink carries pages one after another, at 250 kB a second. As in a real call, an attempt
// has a third of the time, and a page that it gives up is sent all the same.
type slowLink struct {
	*querytest.Cluster
	rt        sched.Runtime
	busyUntil time.Duration
}

func (l *slowLink) CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	page, err := l.Cluster.CallGroup(group, kind, timeout, body...)
	for range 3 {
		l.busyUntil = max(l.busyUntil, l.rt.Elapsed()) + time.Duration(len(page))*4*time.Microsecond
		if wait := l.busyUntil - l.rt.Elapsed(); wait < timeout/3 {
			sched.Sleep(l.rt, wait)
			return page, err
		}
		sched.Sleep(l.rt, timeout/3)
	}
	return nil, rpc.Errorf(rpc.Unavailable, "no answer")
}

const manyRows = 200_000

func manyPoints(settings cluster.Settings) *querytest.Cluster {
	var points []querytest.Point
	rng := rand.New(rand.NewPCG(1, 1))
	for i := range manyRows {
		meter := fmt.Sprintf("%c%03d", 'a'+i%6, i/6%100)
		points = append(points, querytest.Point{Meter: meter, Time: begin + int64(i/600)*second, Values: querytest.Values(rng.Float64(), rng.Float64(), rng.Float64())})
	}
	return querytest.New(settings, querytest.Timeline(rng, 1, ids), points)
}

func TestALargeAnswerFinishesOverASlowLinkFromTheStores(t *testing.T) {
	stores := manyPoints(querytest.Settings(time.Minute))
	exportThrough(t, func(rt sched.Runtime) query.Agent { return &slowLink{Cluster: stores, rt: rt} })
}

// exportThrough expects to read all of manyPoints.
func exportThrough(t *testing.T, agent func(sched.Runtime) query.Agent) {
	err := sim.Run(1, func(w *sim.World) {
		rt := w.NewMachine("router").Boot()
		rt.Go(func() {
			reader := query.NewReader(rt, agent(rt))
			answer, err := reader.Run(t.Context(), plan.Plan{Scan: point.Selector{From: begin, To: begin + 1000*second}})
			got := 0
			if err == nil {
				defer answer.Close()
				var rows *query.Rows
				for rows, err = answer.Next(); rows != nil; rows, err = answer.Next() {
					got += len(rows.Times)
				}
			}
			if err != nil || got != manyRows {
				t.Errorf("got %d of %d rows: %v", got, manyRows, err)
			}
		})
		w.Sleep(time.Hour)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestASlowColdStoreShrinksNoPages(t *testing.T) {
	stores, pages := manyColdPoints(), 0
	exportThrough(t, func(rt sched.Runtime) query.Agent {
		stores.Stores = query.NewServer(rt, nil)
		stores.DuringPage = func(timeline.GroupID) {
			pages++
			sched.Sleep(rt, 900*time.Millisecond)
		}
		return stores
	})
	if pages > 15 {
		t.Errorf("5 MB took %d pages", pages)
	}
}

func manyColdPoints() *querytest.Cluster {
	settings := querytest.Settings(time.Minute)
	settings.KeepRaw = true
	stores := manyPoints(settings)
	stores.SetTiers(querytest.Tiers{ColdBelow: (begin + 2000*second) / (60 * second) * (60 * second)})
	return stores
}

func TestAColdAnswerFinishesOverASlowLinkToo(t *testing.T) {
	stores := manyColdPoints()
	exportThrough(t, func(rt sched.Runtime) query.Agent { return &slowLink{Cluster: stores, rt: rt} })
}

// dyingLeader fails its first call, long after the call's time, as when it dies while a page is arriving.
type dyingLeader struct {
	*querytest.Cluster
	rt   sched.Runtime
	dead bool
}

func (l *dyingLeader) CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if l.dead {
		return l.Cluster.CallGroup(group, kind, timeout, body...)
	}
	l.dead = true
	sched.Sleep(l.rt, 2*timeout)
	return nil, rpc.Errorf(rpc.Unavailable, "no connection")
}

func TestAPageThatBreaksOffAfterLongProgressIsAskedForAgain(t *testing.T) {
	stores := manyPoints(querytest.Settings(time.Minute))
	exportThrough(t, func(rt sched.Runtime) query.Agent { return &dyingLeader{Cluster: stores, rt: rt} })
}

// fullLink carries 80 kB a second, and reports its slow pages.
type fullLink struct {
	*querytest.Cluster
	rt        sched.Runtime
	congested time.Duration
	pages     []int
}

func (l *fullLink) Congested() time.Duration { return l.congested }

func (l *fullLink) CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	page, err := l.Cluster.CallGroup(group, kind, timeout, body...)
	took := time.Duration(len(page)) * time.Second / 80_000
	sched.Sleep(l.rt, took)
	if took > time.Second/2 {
		l.congested += took - time.Second/2
	}
	l.pages = append(l.pages, len(page))
	return page, err
}

func TestColdPagesShrinkOnALinkThatIsFull(t *testing.T) {
	link := &fullLink{Cluster: manyColdPoints()}
	exportThrough(t, func(rt sched.Runtime) query.Agent {
		link.rt = rt
		return link
	})
	if late := slices.Max(link.pages[len(link.pages)/2:]); late > 80_000 {
		t.Errorf("a late page has %d bytes, and fills the link for over a second", late)
	}
}

// sharedLink carries the pages of all groups at 64 kB a second, in order. A store whose page has to wait for 3 s loses its connection.
type sharedLink struct {
	*querytest.Cluster
	rt                   sched.Runtime
	busyUntil, congested time.Duration
}

func (l *sharedLink) Congested() time.Duration { return l.congested }

func (l *sharedLink) CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	page, err := l.Cluster.CallGroup(group, kind, timeout, body...)
	if l.busyUntil-l.rt.Elapsed() > 3*time.Second {
		sched.Sleep(l.rt, timeout)
		return nil, rpc.Errorf(rpc.Unavailable, "no connection")
	}
	took := time.Duration(len(page)) * time.Second / 64_000
	l.busyUntil = max(l.busyUntil, l.rt.Elapsed()) + took
	sched.Sleep(l.rt, l.busyUntil-l.rt.Elapsed())
	l.congested += took
	return page, err
}

func TestStoresThatShareASlowLinkAllGetTheirPagesThrough(t *testing.T) {
	c := fleet(6)
	// The second begins as a small query, and so with larger pages.
	for _, from := range []int64{0, begin} {
		simulated(t, c, func(w *sim.World, _ *query.Reader) {
			q := allTime
			q.From = from
			if n, err := countRows(query.NewReader(w, &sharedLink{Cluster: c, rt: w}).Run(t.Context(), q)); n != fleetRows || err != nil {
				t.Errorf("from %d: %d rows: %v", from, n, err)
			}
		})
	}
}
