package query_test

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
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

var (
	somePoints = querytest.Points(rand.New(rand.NewPCG(2, 2)), ids, begin, end, time.Second)
	everything = plan.Plan{Scan: point.Selector{From: begin, To: end}}
)

// moved returns a cluster in which all meters move from group 1 to group 2 in the middle of a bucket.
func moved(t *testing.T, points []querytest.Point) (*querytest.Cluster, *query.Reader) {
	line, err := new(timeline.Timeline).Append(
		timeline.Scheme{Version: 1, Begins: []timeline.Partition{{ID: 1, Group: 1}}},
		timeline.Scheme{Version: 2, Effective: begin + 105*second, Ends: []timeline.PartitionID{1}, Begins: []timeline.Partition{{ID: 2, Group: 2}}},
	)
	if err != nil {
		t.Fatal(err)
	}
	c := querytest.New(querytest.Settings(time.Duration(bucket)), line, points)
	return c, query.NewReader(sched.Real{}, c)
}

func TestExtentIsOneThatEveryGroupCanServe(t *testing.T) {
	asked := point.Selector{From: begin + 33*second, To: begin + 177*second}
	hot, cold := int64(querytest.Settings(0).HotRetention), int64(querytest.Settings(0).ColdRetention)
	for name, c := range map[string]struct {
		time, aged int64
		noColdTier bool
		first      querytest.Tiers // of group 1; group 2 is all hot
		want       query.Extent
	}{
		"young bounds stand":  {time: asked.From + hot, want: query.Extent{From: asked.From, To: asked.To}},
		"an old from":         {time: asked.From + hot + 1, want: query.Extent{From: begin + 30*second, To: asked.To}},
		"both old":            {time: end + hot, want: query.Extent{From: begin + 30*second, To: begin + 180*second}},
		"no cold tier":        {time: end + cold, aged: end + cold, noColdTier: true, want: query.Extent{From: asked.From, To: asked.To}},
		"a stale view":        {first: querytest.Tiers{ColdBelow: begin + 40*second}, want: query.Extent{From: begin + 30*second, To: asked.To}},
		"a very stale view":   {first: querytest.Tiers{ColdBelow: end}, want: query.Extent{From: begin + 30*second, To: begin + 180*second}},
		"expired by the time": {aged: begin + 55*second + cold, want: query.Extent{From: asked.From, To: asked.To, RetainedFrom: begin + 50*second}},
		"dropped by one group": {
			first: querytest.Tiers{ColdBelow: begin + 120*second, RetainedFrom: begin + 120*second},
			want:  query.Extent{From: begin + 30*second, To: asked.To, RetainedFrom: begin + 120*second},
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, reader := moved(t, somePoints)
			cluster.Current.Clock.Time, cluster.Current.Clock.Aged = c.time, c.aged
			if c.noColdTier {
				cluster.Current.Settings.ColdURL = ""
			}
			cluster.BeforePage = func(group timeline.GroupID, tiers *querytest.Tiers) error {
				if group == 1 {
					*tiers = c.first
				}
				return nil
			}
			rows, x := whole(t)(reader.Run(t.Context(), plan.Plan{Scan: asked}))
			if err := accountFor(rows, chosen(somePoints, asked, x)); err != nil || x != c.want {
				t.Fatalf("extent %+v, want %+v: %v", x, c.want, err)
			}
		})
	}
}

func TestTimeThatExpiredEarlyCostsOnlyItsOwnGroupsPoints(t *testing.T) {
	for _, bound := range []int64{begin + 150*second, end} {
		left := slices.DeleteFunc(slices.Clone(somePoints), func(p querytest.Point) bool { return begin+105*second <= p.Time && p.Time < bound })
		twin, twinReader := moved(t, left)
		twin.SetTiers(querytest.Tiers{ColdBelow: end})
		cluster, reader := moved(t, somePoints)
		cluster.BeforePage = func(group timeline.GroupID, tiers *querytest.Tiers) error {
			if tiers.ColdBelow = end; group == 2 {
				tiers.RetainedFrom, tiers.ExpiredEarly = bound, true
			}
			return nil
		}
		// The first pages are shifted, since the range cuts a cold bucket.
		q := plan.Plan{Scan: point.Selector{From: begin + second, To: end}}
		for name, ask := range map[string]func(*query.Reader) (*query.Answer, error){
			"readings": func(r *query.Reader) (*query.Answer, error) { return r.Run(t.Context(), q) },
			"latest":   func(r *query.Reader) (*query.Answer, error) { return r.Run(t.Context(), q.Reduced(plan.Last{})) },
			"a sum": func(r *query.Reader) (*query.Answer, error) {
				return r.Run(t.Context(), q.Grouped(plan.Group{}, plan.Summary{}))
			},
		} {
			want, _ := whole(t)(ask(twinReader))
			rows, x := whole(t)(ask(reader))
			if sameRows(t, name, rows, want); x.RetainedFrom != bound {
				t.Errorf("%s has the extent %+v", name, x)
			}
		}
	}
}

func TestBucketWhoseSidesAreInDifferentTiersIsOneRow(t *testing.T) {
	var points []querytest.Point
	for i := range int64(10) {
		points = append(points, querytest.Point{Meter: "a", Time: begin + (100+i)*second, Values: querytest.Values(float64(i), 0, 0)})
	}
	want := aggregateOf(points, true, func(int64) (int64, int64) { return begin + 100*second, begin + 110*second })
	for _, cold := range []timeline.GroupID{1, 2} {
		cluster, reader := moved(t, points)
		cluster.BeforePage = func(group timeline.GroupID, tiers *querytest.Tiers) error {
			if group == cold {
				tiers.ColdBelow = end
			}
			return nil
		}
		rows, _ := whole(t)(reader.Run(t.Context(), everything))
		sameRows(t, "readings", rows, want)
		rows, _ = whole(t)(reader.Run(t.Context(), everything.Reduced(plan.Last{})))
		sameRows(t, "latest", rows, want)
	}
}

func TestExtremeRanges(t *testing.T) {
	cluster, reader := moved(t, somePoints)
	cluster.SetTiers(querytest.Tiers{ColdBelow: begin + 5*bucket})
	for _, from := range []int64{math.MinInt64, -1, 0, begin, math.MaxInt64 - 1} {
		for _, to := range []int64{from, from + 1, math.MaxInt64} {
			q := plan.Plan{Scan: point.Selector{From: from, To: to}}
			for _, g := range []plan.Group{{}, {Step: math.MaxInt64 / time.Hour * time.Hour}, {Period: plan.Day, Zone: time.UTC}, {Period: plan.Month, Zone: time.UTC}} {
				rows, x := whole(t)(reader.Run(t.Context(), q.Grouped(g, plan.Summary{})))
				count := 0
				for _, r := range rows {
					count += int(r.count)
				}
				if want := len(chosen(somePoints, q.Scan, x)); count != want || x.From > from || x.To < to {
					t.Errorf("[%d, %d) by %+v: %d points in %+v, want %d", from, to, g, count, x, want)
				}
			}
		}
	}
}

func TestStepMustFitOnlyTheColdDataThatItMeets(t *testing.T) {
	cluster, reader := moved(t, somePoints)
	odd := plan.Group{Step: 7 * time.Second}
	cluster.SetTiers(querytest.Tiers{ColdBelow: begin})
	whole(t)(reader.Run(t.Context(), plan.Plan{Scan: point.Selector{To: end}}.Grouped(odd, plan.Summary{})))
	cluster.SetTiers(querytest.Tiers{ColdBelow: begin + bucket})
	if _, err := reader.Run(t.Context(), everything.Grouped(odd, plan.Summary{})); rpc.CodeOf(err) != rpc.Invalid || !strings.Contains(err.Error(), "10s") {
		t.Fatalf("got %v, want a refusal that names the bucket", err)
	}
}

func TestAnswerThatCannotBeWholeFails(t *testing.T) {
	for name, fault := range map[string]func(*querytest.Tiers, context.CancelFunc) error{
		"a group is lost":       func(*querytest.Tiers, context.CancelFunc) error { return errors.New("no leader") },
		"a bound goes cold":     func(tiers *querytest.Tiers, _ context.CancelFunc) error { tiers.ColdBelow = end; return nil },
		"the start expires":     func(tiers *querytest.Tiers, _ context.CancelFunc) error { tiers.RetainedFrom = end; return nil },
		"the client goes away ": func(_ *querytest.Tiers, cancel context.CancelFunc) error { cancel(); return nil },
	} {
		cluster, reader := moved(t, somePoints)
		ctx, cancel := context.WithCancel(t.Context())
		pages := 0
		cluster.BeforePage = func(_ timeline.GroupID, tiers *querytest.Tiers) error {
			pages++
			if pages > 10 {
				return fault(tiers, cancel)
			}
			return nil
		}
		reader.LimitPages(1)
		answer, err := reader.Run(ctx, plan.Plan{Scan: point.Selector{From: begin + 1, To: end}})
		if err != nil {
			t.Fatal(err)
		}
		if rows, err := drain(answer); err == nil || rpc.CodeOf(err) != rpc.Unavailable || len(rows) == 0 {
			t.Errorf("%s: %d rows ended with %v", name, len(rows), err)
		}
	}
}

func TestDeadlineAndAdmission(t *testing.T) {
	cluster, _ := moved(t, somePoints)
	err := sim.Run(1, func(w *sim.World) {
		reader := query.NewReader(w.NewMachine("router").Boot(), cluster)
		reader.LimitPages(1)
		slow := everything
		slow.Timeout = time.Second
		var open []*query.Answer
		answer, err := reader.Run(t.Context(), slow)
		for ; err == nil; answer, err = reader.Run(t.Context(), everything) {
			open = append(open, answer)
		}
		if rpc.CodeOf(err) != rpc.Overloaded {
			t.Errorf("with %d answers open: %v, want overloaded", len(open), err)
		}
		if _, err := drain(open[0]); err == nil || !strings.Contains(err.Error(), "timeout") {
			t.Errorf("an answer past its deadline ended with %v", err)
		}
		if _, err := reader.Run(t.Context(), everything); err != nil {
			t.Errorf("after an answer was closed: %v", err)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// One bucket here is larger than a page, and has more steps than one query's memory can hold.
func TestDenseMeter(t *testing.T) {
	points, values := make([]querytest.Point, 600_000), querytest.Values(1, 2, 3)
	for i := range points {
		points[i] = querytest.Point{Meter: "a", Time: begin + int64(i), Values: values}
	}
	_, reader := moved(t, points)
	answer, err := reader.Run(t.Context(), everything.Grouped(plan.Group{ByMeter: true}, plan.Summary{}))
	if rows, _ := whole(t)(answer, err); accountFor(rows, points) != nil || answer.Explain().Pages < 3 {
		t.Errorf("got %+v from %+v", rows, answer.Explain())
	}
	answer, err = reader.Run(t.Context(), everything.Grouped(plan.Group{Step: 1}, plan.Summary{}))
	if err == nil {
		_, err = drain(answer)
	}
	if rpc.CodeOf(err) != rpc.Invalid || !strings.Contains(err.Error(), "memory") {
		t.Errorf("got %v, want a refusal that names memory", err)
	}
}

// slowStores have a clock on which any scan takes too long.
type slowStores struct {
	sched.Real
	ticks atomic.Int64
}

func (s *slowStores) Elapsed() time.Duration {
	return time.Duration(s.ticks.Add(1)) * 200 * time.Millisecond
}

func slowServer() *query.Server {
	rt := new(slowStores)
	return query.NewServer(rt, admit.NewScheduler(rt, admit.Machine{Cores: 8}))
}

func TestASlowScanEndsItsPageEarlyAndStillFinishes(t *testing.T) {
	cluster, reader := moved(t, somePoints)
	cluster.Stores = slowServer()
	answer, err := reader.Run(t.Context(), everything)
	if rows, _ := whole(t)(answer, err); accountFor(rows, somePoints) != nil || answer.Explain().Pages <= 2 {
		t.Errorf("got %d rows from %+v", len(rows), answer.Explain())
	}
}

func TestExplainNamesWhatWasRead(t *testing.T) {
	cluster, reader := moved(t, somePoints)
	cluster.SetTiers(querytest.Tiers{ColdBelow: begin + 2*bucket})
	for from, want := range map[int64][]any{
		begin:           {[]timeline.PartitionID{1, 2}, []timeline.Version{1, 2}, []string{"hot", "cold"}},
		end - 10*bucket: {[]timeline.PartitionID{2}, []timeline.Version{2}, []string{"hot"}},
	} {
		answer, err := reader.Run(t.Context(), plan.Plan{Scan: point.Selector{From: from, To: end}})
		whole(t)(answer, err)
		if e := answer.Explain(); !reflect.DeepEqual([]any{e.Partitions, e.Schemes, e.Tiers}, want) {
			t.Errorf("got %+v, want %v", e, want)
		}
	}
}

func TestFoldingTheTimelineChangesNeitherTheAnswerNorItsExplanation(t *testing.T) {
	rng, thresholds := rand.New(rand.NewPCG(5, 5)), make([]int64, timeline.FoldStep+20)
	for i := range thresholds {
		thresholds[i] = begin + int64(i)*2*second
	}
	line := querytest.Timeline(rng, 4, ids, thresholds...)
	cluster := querytest.New(querytest.Settings(time.Duration(bucket)), line, somePoints)
	folded, volume, err := line.Fold()
	if err != nil {
		t.Fatal(err)
	}
	cluster.Folded = *volume
	ask := func(line *timeline.Timeline, sel point.Selector) []any {
		cluster.Current.Timeline = line
		answer, err := query.NewReader(sched.Real{}, cluster).Run(t.Context(), plan.Plan{Scan: sel})
		rows, _ := whole(t)(answer, err)
		return []any{rows, answer.Explain().Partitions, answer.Explain().Schemes}
	}
	for range 50 {
		if sel := randomSelector(rng); !reflect.DeepEqual(ask(folded, sel), ask(line, sel)) {
			t.Fatalf("%+v names %v, and should name %v", sel, ask(folded, sel)[1:], ask(line, sel)[1:])
		}
	}
}

func TestQuestionsSeeEachMeterWhole(t *testing.T) {
	cluster, reader := moved(t, somePoints)
	cluster.SetTiers(querytest.Tiers{ColdBelow: begin + 12*bucket})
	totals := aggregateOf(somePoints, true, func(int64) (int64, int64) { return begin, end })
	sums := everything.Grouped(plan.Group{ByMeter: true}, plan.Summary{})
	outside := slices.DeleteFunc(slices.Clone(totals), func(r row) bool { return r.fields[1].min >= -1.99 && r.fields[1].max <= 6.99 })
	if len(outside) == 0 || len(outside) == len(totals) {
		t.Fatal("the band tells no meters apart")
	}
	sameRows(t, "band", rowsOf(t, reader, outsideOf(sums, 1, -1.99, 6.99)), outside)
	for n := 1; n < len(ids)+2; n++ {
		want := slices.Clone(totals)
		slices.SortStableFunc(want, func(a, b row) int { return int(1000*b.fields[1].sum - 1000*a.fields[1].sum) })
		got := rowsOf(t, reader, topOf(sums, n, plan.Ranking{Field: 1, By: plan.Sum}))
		sameRows(t, "top by sum", got, want[:min(n, len(want))])
		// Most meters tie on this one.
		slices.SortStableFunc(slices.Replace(want, 0, len(want), totals...), func(a, b row) int { return int(a.fields[2].min - b.fields[2].min) })
		got = rowsOf(t, reader, topOf(sums, n, plan.Ranking{Field: 2, By: plan.Min, Ascending: true}))
		sameRows(t, "bottom by min", got, want[:min(n, len(want))])
	}
}
