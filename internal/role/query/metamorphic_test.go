package query_test

import (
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
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	second  = int64(time.Second)
	bucket  = 10 * second
	buckets = 30
	// Midnight, at which long chunks end, falls halfway.
	begin = 1_800_057_600*second - buckets/2*bucket
	end   = begin + buckets*bucket
)

var ids = []string{"007", "7", "a", "a\x00", "a/1", "a/2", "a/2/x", "b", "b\"\\\n", "é", "日本", "\U0010ffff"}

// world is one of the many ways in which a cluster can hold the same points.
type world struct {
	*querytest.Cluster
	reader *query.Reader
	rng    *rand.Rand
}

func newWorld(seed uint64, points []querytest.Point) *world {
	rng, settings := rand.New(rand.NewPCG(seed, 1)), querytest.Settings(time.Duration(bucket))
	settings.KeepRaw = rng.IntN(4) == 0
	thresholds := make([]int64, rng.IntN(60))
	for i := range thresholds {
		thresholds[i] = begin + rng.Int64N((end-begin)/second)*second
	}
	w := &world{Cluster: querytest.New(settings, querytest.Timeline(rng, 1+rng.IntN(5), ids, thresholds...), points), rng: rng}
	w.reader = query.NewReader(querytest.Unhurried{}, w)
	w.Stores = query.NewServer(querytest.Unhurried{}, admit.NewScheduler(sched.Real{}, admit.Machine{Cores: 3}))
	w.Stores.LimitStretches(1<<rng.IntN(16), 1<<rng.IntN(4))
	w.reader.LimitPages(1 << rng.IntN(14))
	return w
}

// driftTiers makes each group go cold at its own pace, between any two pages. No group goes cold past limit.
func (w *world) driftTiers(seed uint64, limit int64) {
	paces := map[timeline.GroupID]*rand.Rand{}
	w.SetTiers(querytest.Tiers{ColdBelow: begin})
	w.BeforePage = func(group timeline.GroupID, tiers *querytest.Tiers) error {
		if paces[group] == nil {
			paces[group] = rand.New(rand.NewPCG(seed, uint64(group)))
			tiers.ColdBelow += paces[group].Int64N(buckets/2) * bucket
		}
		tiers.ColdBelow = min(limit, tiers.ColdBelow+paces[group].Int64N(3)*bucket)
		return nil
	}
}

func randomSelector(rng *rand.Rand) point.Selector {
	sel := point.Selector{From: begin - bucket + rng.Int64N(end-begin)/second*second + rng.Int64N(2)}
	sel.To = sel.From + rng.Int64N(end-begin)/second*second + rng.Int64N(2)
	if rng.IntN(2) == 0 {
		sel.Keys = point.PrefixRange([]string{"", "", "a", "a/", "b", "z", "\U0010ffff"}[rng.IntN(7)])
		return sel
	}
	for range 1 + rng.IntN(4) {
		sel.Meters = append(sel.Meters, ids[rng.IntN(len(ids))])
	}
	slices.Sort(sel.Meters)
	sel.Meters = slices.Compact(sel.Meters)
	return sel
}

// The answers must equal those worked out from the points alone, whatever the splits, merges and moves, the
// size of pages, and the moments at which each group goes cold.
func TestAnswersDependOnlyOnThePoints(t *testing.T) {
	points := querytest.Points(rand.New(rand.NewPCG(1, 1)), ids, begin, end, 2*time.Second)
	for seed := range uint64(400) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, points)
			hotFrom := begin + w.rng.Int64N(buckets+1)*bucket
			w.Current.Clock.Time = hotFrom + w.rng.Int64N(bucket) + int64(w.Current.Settings.HotRetention)
			for _, check := range []func(*testing.T, plan.Plan, []querytest.Point){w.checkReadings, w.checkAggregate, w.checkLatest} {
				for range 3 {
					w.driftTiers(w.rng.Uint64(), hotFrom)
					check(t, plan.Plan{Scan: randomSelector(w.rng)}, points)
				}
			}
		})
	}
}

func (w *world) checkReadings(t *testing.T, q plan.Plan, points []querytest.Point) {
	rows, x := whole(t)(w.reader.Run(t.Context(), q))
	if x.From > q.From || x.From <= q.From-bucket || x.To < q.To || x.To >= q.To+bucket {
		t.Fatalf("%+v was answered for %+v", q, x)
	}
	if err := accountFor(rows, chosen(points, q.Scan, x)); err != nil {
		t.Fatalf("%+v: %v", q, err)
	}
	if w.Current.Settings.KeepRaw && slices.ContainsFunc(rows, func(r row) bool { return r.end != 0 }) {
		t.Fatal("a cluster that keeps raw points answered with a summary")
	}
}

func (w *world) checkAggregate(t *testing.T, q plan.Plan, points []querytest.Point) {
	step, byMeter := w.rng.Int64N(5)*bucket, w.rng.IntN(2) == 0
	rows, x := whole(t)(w.reader.Run(t.Context(), q.Grouped(plan.Group{Step: time.Duration(step), ByMeter: byMeter}, plan.Summary{})))
	sameRows(t, fmt.Sprint(q, step, byMeter), rows, aggregateOf(chosen(points, q.Scan, x), byMeter, func(t int64) (int64, int64) {
		if step == 0 {
			return x.From, x.To
		}
		return t - t%step, t - t%step + step
	}))
}

func (w *world) checkLatest(t *testing.T, q plan.Plan, points []querytest.Point) {
	rows, x := whole(t)(w.reader.Run(t.Context(), q.Reduced(plan.Last{})))
	// A meter's last row must hold all its points from the row's start on.
	starts := map[string]int64{}
	for _, r := range rows {
		starts[r.meter] = r.time
	}
	last := slices.DeleteFunc(chosen(points, q.Scan, x), func(p querytest.Point) bool { return p.Time < starts[p.Meter] })
	if err := accountFor(rows, last); err != nil || len(starts) != len(rows) {
		t.Fatalf("%+v: %d rows for %d meters: %v", q, len(rows), len(starts), err)
	}
}
