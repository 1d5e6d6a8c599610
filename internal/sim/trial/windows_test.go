package trial

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/test/breadth"
)

const gridHotRetention = 30 * time.Second

// sampleKey names a figure of an answer. The meter is empty in that of a group.
type sampleKey struct {
	meter, feeder string
	time          int64
}

// filtered returns a plan with some tests or with the Access of its reader, and whether those choose a meter on a feeder.
func (g *grid) filtered() (p plan.Plan, chooses func(meter, feeder string) bool) {
	switch g.Random.IntN(5) {
	case 4:
		p.Access = plan.Access{Prefix: pick(g.World, "", g.meters[1][:1]), Labels: []plan.Test{plan.Is("feeder", "F1", "F2")}}
		return p, func(meter, feeder string) bool {
			return strings.HasPrefix(meter, p.Access.Prefix) && (feeder == "F1" || feeder == "F2")
		}
	case 0:
		return p.Where(plan.Is("feeder", "F1")), func(_, feeder string) bool { return feeder == "F1" }
	case 1:
		return p.Where(plan.Test{Label: "feeder", Form: plan.Pattern, Texts: []string{"F[01]"}, Not: true}),
			func(_, feeder string) bool { return feeder != "F0" && feeder != "F1" }
	case 2:
		return p.Where(plan.Matches(plan.ID, ".*1.*")), func(meter, _ string) bool { return strings.Contains(meter, "1") }
	}
	return p, func(_, _ string) bool { return true }
}

func (g *grid) feederAt(p querytest.Point) string {
	return strings.Join(querytest.LabelsAt(g.rows, p.Meter, p.Time), "")
}

// samplesOf works out each series' windows from the points, which are in order. For a limited reader, the others do not exist.
func (g *grid) samplesOf(w plan.Windows, limited bool, chooses func(meter, feeder string) bool) map[sampleKey]float64 {
	samples := map[sampleKey]float64{}
	for window := range w.Count {
		end, values, current := w.End(window), map[sampleKey][]float64{}, map[string]sampleKey{}
		for _, p := range g.points {
			if key := (sampleKey{p.Meter, g.feederAt(p), end}); end-int64(w.Reach) < p.Time && p.Time <= end && (!limited || chooses(key.meter, key.feeder)) {
				values[key], current[p.Meter] = append(values[key], p.Values[w.Field].Float()), key
			}
		}
		for key, list := range values {
			figures := map[plan.Function]float64{plan.Current: list[len(list)-1], plan.LastValue: list[len(list)-1], plan.MaxOf: slices.Max(list), plan.CountOf: float64(len(list))}
			if sample := figures[w.Function]; chooses(key.meter, key.feeder) && (w.Function != plan.Current || current[key.meter] == key) && sample > w.Then[0].Constant {
				samples[key] = sample
			}
		}
	}
	return samples
}

// checkWindows holds a plan of windows against the points and the labels, and reports whether it was answered.
func (g *grid) checkWindows() (answered bool) {
	p, chooses := g.filtered()
	w := plan.Windows{
		Field: g.Random.IntN(3), Function: pick(g.World, plan.Current, plan.LastValue, plan.MaxOf, plan.CountOf), Across: plan.Aggregate{Kind: plan.Total},
		Count: pick(g.World, 1, 4), Step: time.Second, Reach: pick(g.World, 2*time.Second, 9*time.Second, 33*time.Second), Then: []plan.Operation{{Operator: plan.Above, Constant: 1}},
	}
	w.First = g.Now() - int64(w.Count-1)*int64(w.Step)
	p = p.Grouped(plan.Group{ByMeter: g.Chance(0.5), By: []string{"feeder"}}, w)
	want := map[sampleKey]float64{}
	for key, sample := range g.samplesOf(w, p.Access.IsLimited(), chooses) {
		if !p.ByMeter {
			key.meter = ""
		}
		want[key] += sample
	}
	g.run("asking for windows", func(h *host) error {
		got, err := keyedFigures(h, p, func(rows *query.Rows, i int) float64 { return rows.Samples[i] })
		if answered = err == nil; rpc.CodeOf(err) == rpc.Invalid {
			g.require(w.First-int64(w.Reach) < g.Now()-int64(gridHotRetention), "%+v was refused while it was hot: %v", p, err)
			return nil
		}
		g.require(err != nil || maps.EqualFunc(got, want, func(a, b float64) bool { return math.Abs(a-b) < 1e-9 }), "%+v gave\n%v, and should give\n%v", p, got, want)
		return err
	})
	return answered
}

// checkLabelledRows requires that each point counts once, in either tier, in a row that has the feeder of its time.
func (g *grid) checkLabelledRows() {
	p, chooses := g.filtered()
	p.To, p.ByMeter, p.By = point.AlignDown(g.Now(), int64(time.Second)), true, []string{"feeder"}
	want := map[sampleKey]float64{}
	for _, stored := range g.points {
		if feeder := g.feederAt(stored); stored.Time < p.To && chooses(stored.Meter, feeder) {
			want[sampleKey{stored.Meter, feeder, point.AlignDown(stored.Time, int64(time.Second))}]++
		}
	}
	g.run("asking for rows with their labels", func(h *host) error {
		counts, err := keyedFigures(h, p, func(rows *query.Rows, i int) float64 {
			if rows.Raw() {
				return 1
			}
			return float64(rows.Counts[i])
		})
		got := map[sampleKey]float64{}
		for key, count := range counts {
			got[sampleKey{key.meter, key.feeder, point.AlignDown(key.time, int64(time.Second))}] += count
		}
		g.require(err != nil || maps.Equal(got, want), "%+v gave\n%v, and should give\n%v", p, got, want)
		return err
	})
}

// checkOwnLatest requires a limited reader to get the last own row of each meter that is its own at the end of a range. The range may end
// before a meter's return to the feeder, or just after it.
func (g *grid) checkOwnLatest() {
	const bucket = int64(time.Second)
	p := plan.Plan{}.Reduced(plan.Last{})
	p.To, p.Access = point.AlignDown(g.Now()-g.Random.Int64N(int64(g.Elapsed()))/2, bucket)-2*bucket, plan.Access{Labels: []plan.Test{plan.Is("feeder", "F0", "F1")}}
	owns := func(meter string, at int64) bool {
		return p.Access.Owns([]string{"feeder"}, []string{g.feederAt(querytest.Point{Meter: meter, Time: at})})
	}
	want := map[string]int64{}
	for _, stored := range g.points {
		if stored.Time < p.To && owns(stored.Meter, stored.Time) && owns(stored.Meter, p.To-1) {
			want[stored.Meter] = point.AlignDown(stored.Time, bucket)
		}
	}
	g.run("asking for a limited reader's last rows", func(h *host) error {
		rows, err := keyedFigures(h, p, func(*query.Rows, int) float64 { return 1 })
		got := map[string]int64{}
		for key := range rows {
			got[key.meter] = point.AlignDown(key.time, bucket)
		}
		g.require(err != nil || len(rows) == len(want) && maps.Equal(got, want), "%+v gave\n%v, and should give\n%v", p, rows, want)
		return err
	})
}

// keyedFigures adds up a figure of each row of a plan's answer.
func keyedFigures(h *host, p plan.Plan, figure func(rows *query.Rows, i int) float64) (map[sampleKey]float64, error) {
	answer, err := h.reader.Run(query.WithAccess(context.Background(), p.Access), p)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	for figures := map[sampleKey]float64{}; ; {
		rows, err := answer.Next()
		if rows == nil {
			return figures, err
		}
		for i, t := range rows.Times {
			figures[sampleKey{string(rows.Meter), strings.TrimSuffix(string(rows.Labels), "\x00"), t}] += figure(rows, i)
		}
	}
}

func TestWindowsAndLabelledRowsAreRightThroughCutoversImportsAndFaults(t *testing.T) {
	for seed := range uint64(breadth.Of(2, 24)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inSaver(t, gridHotRetention, func(s *saver) {
				for range seed { // The saver's world always has the same seed.
					s.Random.Uint64()
				}
				g, calm, answered := newGrid(s), false, 0
				g.relabel()
				s.Go(func() { g.keepShaking(&calm) })
				for s.Elapsed() < 90*time.Second {
					g.report()
					querytest.Sort(g.points)
					s.Sleep(time.Millisecond + time.Duration(s.Random.Int64N(int64(time.Second))))
					switch {
					case s.Chance(0.1):
						g.relabel()
					case s.Chance(0.1): //nolint:gocritic // Each case draws anew.
						g.checkLabelledRows()
						for range 3 {
							g.checkOwnLatest()
						}
					case g.checkWindows():
						answered++
					}
				}
				calm = true
				s.require(answered > 20, "only %d plans of windows were answered", answered)
				s.require(len(named(s.cold.Objects, ".sum.")) > 0 && s.hosts[0].reader.View().Timeline.Version() > 5, "nothing went cold, or few ranges moved")
			}, withKinds)
		})
	}
}
