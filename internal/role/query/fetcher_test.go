package query_test

import (
	"fmt"
	"math/rand/v2"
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

// toilingGroups take about as long for each byte of a page as stores do for the days of a cold year.
type toilingGroups struct {
	pacedGroups
}

func (g toilingGroups) CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	const onLink = 15 * time.Millisecond
	page, err := g.Cluster.CallGroup(group, kind, timeout, body...)
	if err != nil || len(page) == 0 {
		return page, err
	}
	work := 20*time.Millisecond + time.Duration(len(page))*time.Microsecond
	sched.Sleep(g.rt, work+onLink)
	return query.Prolong(page, work)
}

// interleavedGroups returns a cluster in which each of 15 groups has four partitions, with 10 MB of pages in all.
func interleavedGroups(t *testing.T) (c *querytest.Cluster, rows int) {
	const groups, partitions, metersEach, rowsEach = 15, 60, 33, 230
	scheme, rng := timeline.Scheme{Version: 1}, rand.New(rand.NewPCG(1, 1))
	var points []querytest.Point
	for p := range partitions {
		prefix := string(rune('A' + p))
		scheme.Begins = append(scheme.Begins, timeline.Partition{ID: timeline.PartitionID(p + 1), Group: timeline.GroupID(p%groups + 1), Keys: point.PrefixRange(prefix)})
		for m := range metersEach {
			for meter, i := fmt.Sprintf("%s%03d", prefix, m), int64(0); i < rowsEach; i++ {
				points = append(points, querytest.Point{Meter: meter, Time: begin + i, Values: querytest.Values(rng.Float64(), rng.Float64(), rng.Float64())})
			}
		}
	}
	scheme.Begins[0].Keys.Start, scheme.Begins[partitions-1].Keys.End = "", ""
	line, err := new(timeline.Timeline).Append(scheme)
	if err != nil {
		t.Fatal(err)
	}
	return querytest.New(querytest.Settings(time.Duration(bucket)), line, points), len(points)
}

func TestAllGroupsWorkWhileTheWindowIsStillSmall(t *testing.T) {
	const rowTime = 2 * time.Microsecond
	c, stored := interleavedGroups(t)
	var took time.Duration
	read := 0
	err := sim.Run(1, func(w *sim.World) {
		rt := w.NewMachine("router").Boot()
		c.Stores = query.NewServer(rt, nil)
		rt.Go(func() {
			began := rt.Elapsed()
			a, err := query.NewReader(rt, toilingGroups{pacedGroups{c, rt}}).Run(t.Context(), plan.Plan{Scan: point.Selector{From: begin, To: end}})
			if err != nil {
				t.Error(err)
				return
			}
			defer a.Close()
			for rows, _ := a.Next(); rows != nil; rows, _ = a.Next() {
				sched.Sleep(rt, time.Duration(len(rows.Times))*rowTime)
				read, took = read+len(rows.Times), rt.Elapsed()-began
			}
		})
		w.Sleep(time.Hour)
	})
	if waited := took - time.Duration(read)*rowTime; err != nil || read != stored || waited > 600*time.Millisecond {
		t.Errorf("the reader got %d of %d rows, and waited for %v of simulated time: %v", read, stored, waited, err)
	}
}

func TestTheForksOfOneGroupAllWorkUntilTheEnd(t *testing.T) {
	const cores, pageTime = 4, 35 * time.Millisecond
	var scheme timeline.Scheme
	var points []querytest.Point
	for p := range cores {
		prefix := string(rune('A' + p))
		scheme.Begins = append(scheme.Begins, timeline.Partition{ID: timeline.PartitionID(p + 1), Group: 1, Keys: point.PrefixRange(prefix)})
		for m := range 1000 {
			points = append(points, querytest.Point{Meter: fmt.Sprintf("%s%03d", prefix, m), Time: begin, Values: querytest.Values(1, 2, 3)})
		}
	}
	scheme.Version, scheme.Begins[0].Keys.Start, scheme.Begins[cores-1].Keys.End = 1, "", ""
	c := querytest.New(querytest.Settings(time.Duration(bucket)), must(new(timeline.Timeline).Append(scheme)), points)
	err := sim.Run(1, func(w *sim.World) {
		rt := w.NewMachine("router").Boot()
		c.Stores = query.NewServer(rt, admit.NewScheduler(rt, admit.Machine{Cores: cores}))
		rt.Go(func() {
			reader := query.NewReader(rt, toilingGroups{pacedGroups{c, rt}})
			reader.LimitPages(1 << 10)
			a := must(reader.Run(t.Context(), everything.Reduced(plan.Last{})))
			rows, err := countRows(a, nil)
			if atOnce := float64(time.Duration(a.Pages())*pageTime) / float64(rt.Elapsed()); err != nil || rows != len(points) || atOnce < 0.75*cores {
				t.Errorf("%d rows came in %d pages, %.1f at once: %v", rows, a.Pages(), atOnce, err)
			}
		})
		w.Sleep(time.Hour)
	})
	if err != nil {
		t.Error(err)
	}
}
