package query_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// A bill is all that an answer about one meter says.
type bill struct {
	rows      map[int64]billRow
	unplaced  float64
	estimated bool
	warnings  string
}

type billRow struct {
	meters, value, imported, breaks float64
	estimated                       bool
}

func billOf(t *testing.T, c query.Agent, q plan.Plan) bill { return billFor(t.Context(), t, c, q) }

func billFor(ctx context.Context, t *testing.T, c query.Agent, q plan.Plan) bill {
	t.Helper()
	a, err := query.NewReader(querytest.Unhurried{}, c).Run(ctx, q)
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	b := bill{rows: map[int64]billRow{}}
	rows, err := a.Next()
	for ; rows != nil; rows, err = a.Next() {
		for i, at := range rows.Times {
			var f [7]float64
			for column, values := range rows.Values {
				f[column] = values[i].Float()
			}
			b.rows[at] = billRow{f[0], f[1], f[2], f[5], f[4] != 0}
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	totals := a.Figures.TotalValues
	b.estimated, b.unplaced, b.warnings = totals[0] != point.Zero, totals[2].Float(), strings.Join(a.Remarks(), "\n")
	return b
}

func (b bill) total() float64 {
	sum := b.unplaced
	for _, row := range b.rows {
		sum += row.value
	}
	return sum
}

func energyBetween(from, to int64, step, hold time.Duration) plan.Plan {
	q := querytest.EnergyQuery{Group: plan.Group{Step: step}, Hold: hold}
	q.From, q.To = from, to
	return q.Planned()
}

// coolWithNoKind is coolBelow, for a field whose kind is declared only afterwards.
func coolWithNoKind(t *testing.T, c *querytest.Cluster, below int64) {
	kinds := c.Current.Settings.FieldKinds
	c.Current.Settings.FieldKinds = nil
	coolBelow(c, longEnd+oneDay)
	whole(t)(query.NewReader(querytest.Unhurried{}, c).Run(t.Context(), plan.Plan{Scan: point.Selector{To: longEnd}}))
	c.Current.Settings.FieldKinds = kinds
	coolBelow(c, below)
}

// unevenMeter returns four days of readings with gaps, stamps that wander, and for a total some falls and exchanges.
func unevenMeter(rng *rand.Rand, kind point.FieldKind) (points []querytest.Point, facts energy.Facts) {
	every, wander := []int64{60, 300, 900, 3600}[rng.IntN(4)]*second, 1+rng.Int64N(2)*5*second
	if rng.IntN(3) > 0 {
		facts.Intervals = []energy.Dated[time.Duration]{{Value: time.Duration(every)}}
	}
	wh, phase := int64(5e6), rng.Int64N(2)*rng.Int64N(every/second)*second
	for at := longBegin + phase; at < longBegin+4*oneDay; {
		points = append(points, readingsOf(at+rng.Int64N(wander)/1e6*1e6, 0, float64(wh)/1000)...)
		gap := every
		if rng.Int64N(12*oneHour) < every {
			gap *= 2 + rng.Int64N(1<<rng.IntN(6))
		}
		switch rise := rng.Int64N(900); {
		case !kind.Quantity.IsTotal():
			wh = rise - 200
		case gap > every && rng.IntN(2) == 0:
			initial := 4e6 + rng.Int64N(2e6)
			facts.Exchanges = append(facts.Exchanges, energy.Exchange{At: at + gap/2, Final: point.FromDecimal(wh+rise, 3), Initial: point.FromDecimal(initial, 3)})
			wh = initial + rng.Int64N(900)
		case rng.Int64N(12*oneDay) < every:
			wh -= 1e6
		default:
			wh += rise
		}
		at += gap
	}
	return points, facts
}

func TestAnyCutOfARangeInEitherTierAddsUpToTheWholeOrIsMarked(t *testing.T) {
	kinds := []string{"power", "power_end", "energy", "energy_end", "register", "net", "counter"}
	for seed := range uint64(breadth.Of(84, 420)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng, kind := rand.New(rand.NewPCG(seed, 13)), kindOf(t, kinds[seed%7])
			points, facts := unevenMeter(rng, kind)
			someTime := func() int64 { return longBegin + rng.Int64N(5*24)*oneHour }
			c := energyCluster(kind, alternating(t, []int64{someTime() + 7*second}[:rng.IntN(2)]...), points)
			declare(c, facts)
			from, to := longBegin-oneHour, longBegin+5*oneDay
			step, hold := []time.Duration{5 * time.Minute, time.Hour}[rng.IntN(2)], []time.Duration{0, 0, 3 * time.Hour}[rng.IntN(3)]
			c.Current.Clock.Horizon = to + oneDay
			coolBelow(c, longBegin-oneDay)
			hot := billOf(t, c, energyBetween(from, to, step, hold))
			noKind := seed/7%3 == 2
			if coolBelow(c, someTime()); noKind {
				coolWithNoKind(t, c, someTime())
			}
			cuts := slices.Compact(slices.Sorted(slices.Values([]int64{from, someTime(), someTime(), someTime(), someTime(), to})))
			sum, marked := 0.0, false
			for i := 1; i < len(cuts); i++ {
				part := billOf(t, c, energyBetween(cuts[i-1], cuts[i], step, hold))
				sum, marked = sum+part.total(), marked || part.estimated
				for at := cuts[i-1]; at < cuts[i]; at += int64(step) {
					got, want := part.rows[at], hot.rows[at]
					if !got.estimated && !got.isNear(want) {
						t.Fatalf("%v: minute %d has %+v, and %+v in the whole hot range", kind, (at-longBegin)/60e9, got, want)
					}
					if got.estimated && !noKind && !want.estimated {
						t.Fatalf("%v: minute %d is marked, and is not in the whole hot range", kind, (at-longBegin)/60e9)
					}
					if len(part.rows) > 0 && got.meters < 1-1e-9 && at > points[0].Time && !kind.Quantity.IsInterval() && !part.estimated && part.warnings == "" {
						t.Fatalf("%v: minute %d is not covered, and the answer has no warning", kind, (at-longBegin)/60e9)
					}
				}
			}
			if (!marked || !noKind) && math.Abs(sum-hot.total()) > 1e-6 {
				t.Errorf("%v: the parts add up to %v, and the whole is %v", kind, sum, hot.total())
			}
		})
	}
}

func (r billRow) isNear(other billRow) bool {
	return math.Abs(r.meters-other.meters)+math.Abs(r.value-other.value)+math.Abs(r.imported-other.imported) < 1e-7 && r.breaks == other.breaks && r.estimated == other.estimated
}

// inBothTiers checks a cluster whose present is a day after longEnd.
func inBothTiers(t *testing.T, kind string, points []querytest.Point, facts energy.Facts, check func(*testing.T, *querytest.Cluster)) {
	for tier, coldBelow := range map[string]int64{"hot": longBegin - oneDay, "cold": longEnd} {
		t.Run(kind+" "+tier, func(t *testing.T) {
			c := energyCluster(kindOf(t, kind), alternating(t), slices.Clone(points))
			c.Current.Clock.Horizon, c.Current.Settings.ColdURL = longEnd+oneDay, "test"
			coolBelow(c, coldBelow)
			declare(c, facts)
			check(t, c)
		})
	}
}

func TestMissingIntervalsShowInMetersAndInAWarning(t *testing.T) {
	for _, every := range []int64{60 * second, fiveMinutes, 3 * fiveMinutes} {
		points := slices.DeleteFunc(steadyPoints("d", longBegin, longBegin+6*oneDay, every), func(p querytest.Point) bool { return p.Time/every%6 == 3 })
		for _, kind := range []string{"energy", "energy_end"} {
			inBothTiers(t, kind, points, energy.Facts{Intervals: []energy.Dated[time.Duration]{{Value: time.Duration(every)}}}, func(t *testing.T, c *querytest.Cluster) {
				for _, hold := range []time.Duration{0, time.Hour} {
					b := billOf(t, c, energyBetween(longBegin+oneDay, longBegin+5*oneDay, 0, hold))
					if row := b.rows[longBegin+oneDay]; math.Abs(row.meters-5.0/6) > 1e-9 || b.estimated || !strings.Contains(b.warnings, "lacks readings") {
						t.Errorf("intervals of %v give %+v", time.Duration(every), b)
					}
				}
			})
		}
	}
}

func TestAMeterThatFallsSilentIsNeverLeftOutWithNoWarning(t *testing.T) {
	const day = longBegin + 4*oneDay
	for name, m := range map[string]struct {
		silent point.Span
		want   string
	}{
		"dies within it":   {point.Span{From: day + 12*oneHour, To: longEnd}, "lacks readings"},
		"died before it":   {point.Span{From: day - 20*oneHour, To: longEnd}, " "},
		"is away for days": {point.Span{From: day - 3*oneDay, To: day + 12*oneHour}, "further apart"},
		"is new":           {point.Span{From: 0, To: day + 12*oneHour}, ""},
		"comes later":      {point.Span{From: 0, To: day + 3*oneDay}, ""},
	} {
		points := slices.DeleteFunc(steadyPoints("d", longBegin, longEnd, fiveMinutes), func(p querytest.Point) bool { return m.silent.Contains(p.Time) })
		for _, kind := range []string{"power", "power_end", "register"} {
			inBothTiers(t, kind, append(points, steadyPoints("a", longBegin, longEnd, fiveMinutes)...), energy.Facts{}, func(t *testing.T, c *querytest.Cluster) {
				for _, meters := range [][]string{nil, {"a", "d", "never"}} {
					q := energyBetween(day, day+oneDay, 0, 0)
					q.Meters = meters
					if b := billOf(t, c, q); !strings.Contains(b.warnings, m.want) || m.want == "" && b.warnings != "" {
						t.Errorf("a meter that %s gives the warnings %q among %q", name, b.warnings, meters)
					}
				}
			})
		}
	}
}

func TestABillNamesAMeterThatHasStoppedSendingItsFieldOrDiedInColdTime(t *testing.T) {
	points := slices.Concat(steadyPoints("a", longBegin, longEnd, fiveMinutes), steadyPoints("d", longBegin, longEnd, fiveMinutes), steadyPoints("e", longBegin, longEnd, oneHour))
	for i, p := range points {
		if p.Meter == "e" || p.Meter == "d" && p.Time > longBegin+5*oneDay+12*oneHour {
			points[i].Values = querytest.Values(math.NaN(), 1, 1)
		}
	}
	q := energyBetween(longBegin+7*oneDay, longBegin+8*oneDay, 0, 0)
	for _, kind := range []string{"power", "energy", "register"} {
		c := energyCluster(kindOf(t, kind), alternating(t), append(steadyPoints("b", longBegin, longBegin+oneDay, fiveMinutes), points...))
		c.Current.Settings.ColdURL = "test"
		coolBelow(c, longBegin+2*oneDay)
		if q.Meters, q.ByMeter = nil, true; !strings.Contains(billOf(t, c, q).warnings, `: "d";`) {
			t.Errorf("the bill of a %s is %+v", kind, billOf(t, c, q))
		}
		for meter, warns := range map[string]bool{"b": true, "c": false, "d": true, "e": false} {
			if q.Meters, q.ByMeter = []string{"a", meter}, false; (billOf(t, c, q).warnings != "") != warns {
				t.Errorf("the %s of a and %s is %+v", kind, meter, billOf(t, c, q))
			}
		}
	}
}

func TestABillNamesTheLabelledMetersThatItLacks(t *testing.T) {
	points := append(steadyPoints("a", longBegin, longEnd, fiveMinutes), steadyPoints("d", longBegin, longBegin+oneHour, fiveMinutes)...)
	inBothTiers(t, "register", points, energy.Facts{}, func(t *testing.T, c *querytest.Cluster) {
		c.ImportLabels([]string{"feeder"}, []querytest.LabelRow{{Meter: "a", Values: []string{"F1"}}, {Meter: "b", Values: []string{"F1"}}, {Meter: "d", Values: []string{"F1"}}})
		q := energyBetween(longBegin+6*oneDay, longBegin+7*oneDay, 0, 0)
		if q.ByMeter = true; !strings.Contains(billOf(t, c, q).warnings, `: "b", "d";`) {
			t.Errorf("the bill is %+v", billOf(t, c, q))
		}
	})
}

func TestThePresentLacksNoReadings(t *testing.T) {
	for _, kind := range []string{"power", "power_end", "register"} {
		c := energyCluster(kindOf(t, kind), alternating(t), steadyPoints("d", longBegin, longEnd, fiveMinutes))
		c.Current.Clock.Time, c.Current.Clock.Horizon = longEnd+4*fiveMinutes, longEnd+4*fiveMinutes
		if b := billOf(t, c, energyBetween(longEnd-oneDay, longEnd+oneDay, 0, 0)); b.warnings != "" {
			t.Errorf("a %s warns %q", kind, b.warnings)
		}
	}
}

func TestAnExchangeFixesTheRegisterAtItsInstant(t *testing.T) {
	const at, monthEnd = longBegin + 3*oneDay, longBegin + 4*oneDay
	for final, want := range map[float64]billRow{8600: {meters: 1, value: 610, imported: 610}, 7990: {meters: 1, value: 40.0 / 3, imported: 40.0 / 3, estimated: true}} {
		exchange := energy.Exchange{At: at, Final: point.FromFloat(final), Initial: point.Zero}
		inBothTiers(t, "register", readingsOf(longBegin, 6*oneDay, 8000, 30), energy.Facts{Exchanges: []energy.Exchange{exchange}}, func(t *testing.T, c *querytest.Cluster) {
			if row := billOf(t, c, energyBetween(longBegin, monthEnd, 0, 60*24*time.Hour)).rows[longBegin]; !row.isNear(want) {
				t.Errorf("a final reading of %v gives %+v", final, row)
			}
			if b := billOf(t, c, energyBetween(longBegin, monthEnd, 0, 0)); !want.estimated && (b.rows[longBegin].value != 600 || b.unplaced != 10) {
				t.Errorf("the default hold gives %+v", b)
			}
		})
	}
}

func breaksBetween(from, to int64) plan.Plan {
	return plan.Plan{Scan: point.Selector{From: from, To: to}}.Reduced(plan.Breaks{})
}

func TestABreakCountsInTheRangeThatListsIt(t *testing.T) {
	const midnight = longBegin + oneDay
	inBothTiers(t, "register", readingsOf(midnight-2*fiveMinutes, fiveMinutes, 8000, 8001, 100, 101), energy.Facts{}, func(t *testing.T, c *querytest.Cluster) {
		for from, want := range map[int64]int{longBegin: 1, midnight: 0} {
			counted, listed := billOf(t, c, energyBetween(from, from+oneDay, 0, 0)).rows[from].breaks, billOf(t, c, breaksBetween(from, from+oneDay)).rows
			if counted != float64(want) || len(listed) != want {
				t.Errorf("day %d counts %v breaks, and lists %v", (from-longBegin)/oneDay, counted, listed)
			}
		}
	})
}

func TestTimeThatWentColdWithNoKindListsNoInventedBreak(t *testing.T) {
	for _, fall := range []float64{7900, 0.05} {
		values := seriesOf(2000, func(i int) float64 { return float64(800_000+i)/100 - fall*float64(min(1, i/610)) })
		c := energyCluster(kindOf(t, "register"), alternating(t), readingsOf(longBegin, 15*second, values...))
		coolWithNoKind(t, c, longEnd)
		if b := billOf(t, c, breaksBetween(longBegin, longBegin+oneDay)); len(b.rows) > 0 || !b.estimated || !strings.Contains(b.warnings, "may lack breaks") {
			t.Errorf("a fall of %v gives %+v", fall, b)
		}
	}
}

func TestAShortHoldOverColdIntervalsIsRefused(t *testing.T) {
	c := energyCluster(kindOf(t, "energy"), alternating(t), steadyPoints("d", longBegin, longBegin+oneHour, 90*second))
	coolBelow(c, longEnd)
	_, err := query.NewReader(querytest.Unhurried{}, c).Run(t.Context(), energyBetween(longBegin, longBegin+oneHour, 0, time.Minute))
	if err == nil || !strings.Contains(err.Error(), "hold=5m") {
		t.Errorf("it gives %v", err)
	}
}

func TestALoneReadingOnItsBucketsEdgeNeedsNoKind(t *testing.T) {
	c := energyCluster(kindOf(t, "register"), alternating(t), readingsOf(longBegin, 3*fiveMinutes, seriesOf(97, func(i int) float64 { return float64(i) })...))
	coolWithNoKind(t, c, longEnd)
	if b := billOf(t, c, energyBetween(longBegin, longBegin+oneDay, 0, 0)); b.estimated || b.total() != 96 {
		t.Errorf("the bill is %+v", b)
	}
}

func TestASoundExchangeOfANetTotalIsNoBreakInEitherTier(t *testing.T) {
	const reset = 4333
	values := seriesOf(8640, func(i int) float64 {
		wave := (i+8000-reset)%200 - 100
		return float64(4*max(wave, -wave)-398+900*min(1, max(0, reset-i))) / 1000
	})
	exchange := energy.Exchange{At: longBegin + reset*10*second - 5*second, Final: point.FromFloat(0.9), Initial: point.Zero}
	inBothTiers(t, "net", readingsOf(longBegin, 10*second, values...), energy.Facts{Exchanges: []energy.Exchange{exchange}}, func(t *testing.T, c *querytest.Cluster) {
		for at, row := range billOf(t, c, energyBetween(longBegin, longBegin+oneDay, time.Hour, 0)).rows {
			if row.breaks > 0 || row.estimated && at != longBegin+12*oneHour {
				t.Errorf("hour %d has %+v", (at-longBegin)/oneHour, row)
			}
		}
	})
}
