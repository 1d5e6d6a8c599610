package query_test

import (
	"cmp"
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
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// Some meters move between groups and most do not, and pages end anywhere.
func TestWhatStoresSiftOutChangesNoAnswer(t *testing.T) {
	var meters []string
	for i := range 200 {
		meters = append(meters, fmt.Sprintf("m%03d", i))
	}
	points := querytest.Points(rand.New(rand.NewPCG(1, 1)), meters, begin, end, 5*time.Second)
	for seed := range breadth.Of[uint64](30, 150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 2))
			// The early thresholds only make partitions.
			var thresholds []int64
			for i := range rng.Int64N(15) {
				thresholds = append(thresholds, i*second)
			}
			for range rng.IntN(4) {
				thresholds = append(thresholds, begin+rng.Int64N(end-begin)/second*second)
			}
			w := &world{Cluster: querytest.New(querytest.Settings(time.Duration(bucket)), querytest.Timeline(rng, 1+rng.IntN(4), meters, thresholds...), points), rng: rng}
			w.Stores = query.NewServer(querytest.Unhurried{}, admit.NewScheduler(sched.Real{}, admit.Machine{Cores: 1 + rng.IntN(3)}))
			w.reader = query.NewReader(querytest.Unhurried{}, w)
			w.reader.LimitPages(1 << rng.IntN(10))
			w.reader.LimitWork(1 << (4 + rng.IntN(10)))
			q := everything
			if rng.IntN(3) == 0 {
				q.Meters = meters
			}
			for range 3 {
				w.driftTiers(rng.Uint64(), begin+rng.Int64N(buckets)*bucket)
				w.checkBandAndTop(t, q, points)
			}
			w.BeforePage = nil
			w.SetTiers(querytest.Tiers{})
			w.checkSilent(t, q, points)
		})
	}
}

func (w *world) checkBandAndTop(t *testing.T, q plan.Plan, points []querytest.Point) {
	step := []int64{0, bucket, 4 * bucket}[w.rng.IntN(3)]
	all := slices.DeleteFunc(aggregateOf(points, true, func(t int64) (int64, int64) {
		if step == 0 {
			return begin, end
		}
		return t - t%step, t - t%step + step
	}), func(r row) bool { return r.fields[1].count == 0 })
	sums := q.Grouped(plan.Group{Step: time.Duration(step), ByMeter: true}, plan.Summary{})
	high := 7 - 0.002*float64(int(1)<<w.rng.IntN(8))
	sameRows(t, "band", rowsOf(t, w.reader, outsideOf(sums, 1, -1.999, high)),
		slices.DeleteFunc(slices.Clone(all), func(r row) bool { return r.fields[1].min >= -1.999 && r.fields[1].max <= high }))
	// The part of a row has a lower count than the whole, and most rows tie.
	n, sign := 1+w.rng.IntN(4), 1-2*w.rng.IntN(2)
	slices.SortStableFunc(all, func(a, b row) int { return sign * cmp.Compare(a.fields[1].count, b.fields[1].count) })
	sameRows(t, "top", rowsOf(t, w.reader, topOf(sums, n, plan.Ranking{Field: 1, By: plan.Count, Ascending: sign > 0})), all[:n])
}

func (w *world) checkSilent(t *testing.T, q plan.Plan, points []querytest.Point) {
	since := begin + w.rng.Int64N(end-begin)
	var want []querytest.Point
	for i, p := range points {
		if p.Time < since && (i+1 == len(points) || points[i+1].Meter != p.Meter) {
			want = append(want, p)
		}
	}
	q.Keep = plan.Before{Since: since}
	if rows := rowsOf(t, w.reader, q.Reduced(plan.Last{})); accountFor(rows, want) != nil {
		t.Errorf("silent: %v", accountFor(rows, want))
	}
}

func TestStoresSendFewRowsForTopAndDecodeOneField(t *testing.T) {
	c := fleet(2)
	c.SetTiers(querytest.Tiers{ColdBelow: begin + 10*bucket})
	var skipped point.FieldSet
	c.OnColdScan = func(sel point.Selector) { skipped |= sel.Skip }
	simulated(t, c, func(_ *sim.World, reader *query.Reader) {
		reader.LimitPages(4 << 10)
		reader.LimitWork(10_000)
		sums := allTime.Grouped(plan.Group{ByMeter: true, Step: 10 * time.Second}, plan.Summary{})
		answer := must(reader.Run(t.Context(), topOf(sums, 1, plan.Ranking{Field: 1, By: plan.Max})))
		// All the rows would take 3 MB.
		if sent := answer.Explain().PageBytes; sent > 200_000 || skipped&7 != 5 {
			t.Errorf("the stores sent %d bytes, and skipped the fields %b", sent, skipped&7)
		}
	})
}

// staleRouter has a view of its own.
type staleRouter struct {
	*querytest.Cluster
	view *cluster.View
}

func (r *staleRouter) View() *cluster.View { return r.view }

func TestAnAnswerBeginsWithEveryFieldAndKeepsItsColumns(t *testing.T) {
	c, _ := moved(t, somePoints)
	c.SetTiers(querytest.Tiers{ColdBelow: begin + 5*bucket})
	addFields := func(n int) {
		for fields := &c.Current.Settings.Fields; len(*fields) < n; {
			*fields = append(slices.Clip(*fields), fmt.Sprint("f", len(*fields)))
		}
	}
	simulated(t, c, func(w *sim.World, _ *query.Reader) {
		router := &staleRouter{c, new(*c.Current)}
		reader := query.NewReader(w, router)
		reader.LimitPages(100)
		addFields(40)
		w.Go(func() {
			w.Sleep(time.Second)
			router.view = new(*c.Current)
		})
		answer := must(reader.Run(t.Context(), everything))
		c.BeforePage = func(timeline.GroupID, *querytest.Tiers) error { addFields(point.MaxFields); return nil }
		count := 0
		for rows := must(answer.Next()); rows != nil; rows = must(answer.Next()) {
			if rows.Raw() && (len(rows.Values) != 40 || rows.Values[39][0] != point.Missing) || !rows.Raw() && (len(rows.Fields) != 40 || rows.Fields[39].Counts[0] != 0) {
				t.Fatalf("an answer with the fields %v has the rows %+v", answer.Fields, rows)
			}
			for i := range rows.Times {
				if count++; !rows.Raw() {
					count += int(rows.Counts[i]) - 1
				}
			}
		}
		if count != len(somePoints) {
			t.Errorf("the answer has %d of %d points", count, len(somePoints))
		}
	})
}

func rowsOf(t *testing.T, reader *query.Reader, p plan.Plan) []row {
	rows, _ := whole(t)(reader.Run(t.Context(), p))
	return rows
}

func outsideOf(p plan.Plan, field int, low, high float64) plan.Plan {
	p.Keep = plan.Outside{Field: field, Low: low, High: high}
	return p
}

func topOf(p plan.Plan, n int, ranking plan.Ranking) plan.Plan {
	p.Order, p.Limit = &ranking, n
	return p
}
