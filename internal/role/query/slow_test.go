package query_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// The stores' clock gains 200 ms at each look, so a page that has to pass all the meters outlasts its call.
func TestALongStretchOfMetersWithNoRowEndsAPageAndTheReadFinishes(t *testing.T) {
	var points, want []querytest.Point
	rng := rand.New(rand.NewPCG(1, 1))
	for i := range 200_000 {
		for _, at := range []int64{begin, begin + 2*second} {
			points = append(points, querytest.Point{Meter: fmt.Sprintf("m%06d", i), Time: at, Values: querytest.Values(rng.Float64(), rng.Float64(), rng.Float64())})
		}
		if i == 7 || i >= 199_998 {
			want = append(want, querytest.Point{Meter: fmt.Sprintf("m%06d", i), Time: begin + second, Values: querytest.Values(1, 2, 3)})
		}
	}
	cluster := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rng, 1, ids), slices.Concat(points, want))
	cluster.Stores = slowServer()
	rows, _ := whole(t)(query.NewReader(sched.Real{}, cluster).Run(t.Context(), plan.Plan{Scan: point.Selector{From: begin + second, To: begin + 2*second}}))
	if err := accountFor(rows, want); err != nil {
		t.Error(err)
	}
}

func TestASlowPageThatEndsBetweenTwoAttemptsIsNotReadAgain(t *testing.T) {
	c := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 1, ids), nil)
	var message []byte
	askEverything(t.Context(), tapped{c, func(sent []byte) ([]byte, error) {
		message = sent
		return nil, nil
	}})
	err := sim.Run(1, func(w *sim.World) {
		server, got := query.NewServer(w.NewMachine("store").Boot(), nil), ""
		call := server.Admit(message, func([]byte, error) {})
		w.Sleep(2800 * time.Millisecond)
		call.Finish([]byte("page"), nil)
		w.Sleep(450 * time.Millisecond)
		if again := server.Admit(message, func(page []byte, _ error) { got = string(page) }); again != nil || got != "page" {
			t.Errorf("the repeat got %q", got)
		}
		if w.Sleep(time.Second); server.Admit(message, func([]byte, error) {}) == nil {
			t.Error("the page is still kept")
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// hungBucket is a cluster that answers only the calls of its reader's hot queries.
type hungBucket struct {
	*querytest.Cluster
	rt      sched.Runtime
	askedAt time.Duration // of the last hot query
}

func (h *hungBucket) CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if h.askedAt == h.rt.Elapsed() {
		return h.Cluster.CallGroup(group, kind, timeout, body...)
	}
	sched.Sleep(h.rt, timeout)
	return nil, rpc.Errorf(rpc.Unavailable, "no answer")
}

func TestReadsThatWaitForTheColdStoreHoldUpNoHotOnes(t *testing.T) {
	cluster, _ := moved(t, somePoints)
	cluster.Current.Clock.Time = begin + 50*second + int64(cluster.Current.Settings.HotRetention)
	err := sim.Run(1, func(w *sim.World) {
		rt := w.NewMachine("router").Boot()
		hung := &hungBucket{Cluster: cluster, rt: rt, askedAt: -1}
		reader := query.NewReader(rt, hung)
		for range 1000 {
			rt.Go(func() { _ = readFrom(t, reader, begin) })
			w.Sleep(5 * time.Millisecond)
		}
		rt.Go(func() {
			hung.askedAt = rt.Elapsed()
			if err := readFrom(t, reader, begin+70*second); err != nil {
				t.Error(err)
			}
		})
		w.Sleep(time.Minute)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestOneOwnerLeavesTurnsForAnother(t *testing.T) {
	turns := query.NewReader(sched.Real{}, nil).NewTurns(8)
	take := func(owner string) bool {
		ctx, cancel := context.WithTimeout(query.WithOwner(t.Context(), owner), 500*time.Millisecond)
		defer cancel()
		return turns.Take(ctx) == nil
	}
	taken := 0
	for take("analyst") {
		taken++
	}
	if taken != 6 || !take("dashboard") {
		t.Errorf("one owner has %d turns, and the other waits", taken)
	}
}

func TestThreeYearsByFiveMinutesFitAQuerysMemory(t *testing.T) {
	const steps, step = 1096 * 288, 5 * time.Minute
	var points []querytest.Point
	for i := range int64(steps) {
		points = append(points, querytest.Point{Meter: ids[i%2], Time: i * int64(step), Values: querytest.Values(1, 2, 3)})
	}
	cluster := querytest.New(querytest.Settings(step), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 1, ids), points)
	all := plan.Plan{Scan: point.Selector{To: steps * int64(step)}}
	if rows, _ := whole(t)(query.NewReader(sched.Real{}, cluster).Run(t.Context(), all.Grouped(plan.Group{Step: step}, plan.Summary{}))); len(rows) != steps {
		t.Errorf("got %d rows", len(rows))
	}
}

func TestALongReadOutlastsTheExpiryOfTimeThatHadNoRows(t *testing.T) {
	cluster, reader := moved(t, somePoints)
	cluster.SetTiers(querytest.Tiers{ColdBelow: begin + 5*bucket})
	reader.LimitPages(1)
	answer, err := reader.Run(t.Context(), plan.Plan{Scan: point.Selector{To: end}, Terms: plan.Terms{Wanted: 1}})
	cluster.SetTiers(querytest.Tiers{ColdBelow: begin + 5*bucket, RetainedFrom: begin})
	if rows, _ := whole(t)(answer, err); accountFor(rows, somePoints) != nil {
		t.Error(accountFor(rows, somePoints))
	}
}
