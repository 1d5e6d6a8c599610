package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

const oneDay = 24 * oneHour

func kindOf(t *testing.T, text string) point.FieldKind {
	kind, err := point.ParseFieldKind(text)
	if err != nil {
		t.Fatal(err)
	}
	return kind
}

func readingsOf(from, every int64, values ...float64) (points []querytest.Point) {
	for i, v := range values {
		points = append(points, querytest.Point{Meter: "d", Time: from + int64(i)*every, Values: querytest.Values(v, v, v)})
	}
	return points
}

func seriesOf(n int, value func(i int) float64) (values []float64) {
	for i := range n {
		values = append(values, value(i))
	}
	return values
}

// coolBelow makes the time before some cold, by the tiers and by the view's clock.
func coolBelow(c *querytest.Cluster, below int64) {
	now := max(below, c.Current.Clock.Horizon) + oneHour
	c.Current.Clock.Time, c.Current.Settings.HotRetention = now, time.Duration(now-below)
	c.SetTiers(querytest.Tiers{ColdBelow: below})
}

// declare gives the meter d some facts.
func declare(c *querytest.Cluster, facts energy.Facts) {
	for _, e := range facts.Exchanges {
		c.ImportExchanges(labels.Exchange{Meter: "d", Field: c.Current.Settings.Fields[0], At: e.At, Final: e.Final.Float(), Initial: e.Initial.Float()})
	}
	for _, rate := range facts.Rates {
		c.ImportLabels([]string{"_rate"}, []querytest.LabelRow{{Meter: "d", From: rate.From, Values: []string{fmt.Sprint(rate.Value)}}})
	}
	for _, interval := range facts.Intervals {
		c.ImportLabels([]string{"_interval"}, []querytest.LabelRow{{Meter: "d", From: interval.From, Values: []string{fmt.Sprint(interval.Value.Seconds(), "s")}}})
	}
}

// energyRow is a row of an answer, and whether the answer warns.
type energyRow struct {
	value, imported, exported, breaks, part float64
	estimated, warned                       bool
}

func energyRows(t *testing.T, c query.Agent, q querytest.EnergyQuery) (all map[int64]energyRow, _ error) {
	a, err := query.NewReader(querytest.Unhurried{}, c).Run(t.Context(), q.Planned())
	if err != nil {
		return nil, err
	}
	defer a.Close()
	all = map[int64]energyRow{}
	rows, err := a.Next()
	for ; rows != nil; rows, err = a.Next() {
		for i, at := range rows.Times {
			figure := func(column int) float64 {
				if column >= len(rows.Values) {
					return 0
				}
				return rows.Values[column][i].Float()
			}
			all[at] = energyRow{figure(1), figure(2), figure(3), figure(5), figure(6), figure(4) != 0, len(a.Remarks()) > 0}
		}
	}
	return all, err
}

func TestTheManualsCasesOfEnergy(t *testing.T) {
	const tenToTen = longBegin + 9*oneHour + 11*fiveMinutes
	exchange := func(at int64, final, initial float64) energy.Facts {
		return energy.Facts{Exchanges: []energy.Exchange{{At: at, Final: point.FromFloat(final), Initial: point.FromFloat(initial)}}}
	}
	exchanged, daily := readingsOf(tenToTen, fiveMinutes, 8000, 8004, 120, 123), readingsOf(longBegin, oneDay, 100, 112, 424, 436)
	hourly := readingsOf(longBegin-oneHour, 15*second, seriesOf(26*240, func(i int) float64 { return float64(500 + i/240*2) })...)
	depot := readingsOf(longBegin, 3*fiveMinutes, seriesOf(97, func(i int) float64 { return 37.5 * float64(i+1) })...)
	halfHourly := readingsOf(longBegin, oneHour/2, slices.Repeat([]float64{2}, 48)...)
	for _, c := range []struct {
		name, kind string
		points     []querytest.Point
		facts      energy.Facts
		days       int64
		want       energyRow
	}{
		{"a", "register", readingsOf(tenToTen, fiveMinutes, 215.6, 215.7, 215.6, 215.8), energy.Facts{}, 1, energyRow{0.2, 0.2, 0, 1, 0.2, true, true}},
		{"b", "register", exchanged, energy.Facts{}, 1, energyRow{7, 7, 0, 1, 7, true, true}},
		{"b, declared", "register", exchanged, exchange(tenToTen+430*second, 8005, 118), 1, energyRow{value: 10, imported: 10, warned: true}},
		{"b, declared wrongly", "register", exchanged, exchange(tenToTen+430*second, 9005, 118), 1, energyRow{7, 7, 0, 1, 7, true, true}},
		{"c", "register", daily, energy.Facts{}, 3, energyRow{value: 336, imported: 336}},
		{"c, declared", "register", daily, exchange(longBegin+36*oneHour, 118, 418), 3, energyRow{value: 36, imported: 36}},
		{"d", "register", hourly, energy.Facts{}, 1, energyRow{value: 48, imported: 48}},
		{"e", "register", depot, energy.Facts{}, 1, energyRow{breaks: 96, estimated: true}},
		{"e, declared", "register", depot, energy.Facts{Rates: []energy.Dated[float64]{{Value: 200}}}, 1, energyRow{value: 3600, imported: 3600}},
		{"f", "net", readingsOf(tenToTen, fiveMinutes, 0.9, 0.3, 0.8), energy.Facts{}, 1, energyRow{value: -0.1, imported: 0.5, exported: 0.6, warned: true}},
		{"g", "counter", readingsOf(tenToTen, fiveMinutes, 0, 3, 7, 0, 2, 1, 4), energy.Facts{}, 1, energyRow{value: 13, imported: 13, warned: true}},
		{"h", "energy_end", readingsOf(longBegin, oneDay, 7, 0.5), energy.Facts{}, 1, energyRow{value: 0.5, imported: 0.5}},
		{"h, at the start", "energy", readingsOf(longBegin, oneDay, 7, 0.5), energy.Facts{}, 1, energyRow{value: 7, imported: 7}},
		{"i", "power", halfHourly, energy.Facts{}, 1, energyRow{value: 24, imported: 24, warned: true}},
		{"i, declared", "power", halfHourly, energy.Facts{Intervals: []energy.Dated[time.Duration]{{Value: 30 * time.Minute}}}, 1, energyRow{value: 48, imported: 48}},
	} {
		for _, coldBelow := range []int64{longBegin - oneDay, tenToTen + 2*fiveMinutes, longEnd} {
			cluster := energyCluster(kindOf(t, c.kind), alternating(t), c.points)
			cluster.Current.Clock.Horizon = longEnd
			coolBelow(cluster, coldBelow)
			declare(cluster, c.facts)
			var q querytest.EnergyQuery
			q.From, q.To = longBegin, longBegin+c.days*oneDay
			if rows, err := energyRows(t, cluster, q); err != nil || len(rows) != 1 || rows[longBegin] != c.want {
				t.Errorf("case %s, cold below hour %d, gives %+v, want %+v: %v", c.name, (coldBelow-longBegin)/oneHour, rows, c.want, err)
			}
		}
	}
}

// The register is so small that its return is sound after so long a standstill.
func TestHoursOfFalseZerosAreMarkedInEveryRangeThoughTheirEndIsNoBreak(t *testing.T) {
	const perHour = 240
	points := readingsOf(longBegin, 15*second, seriesOf(40*perHour, func(i int) float64 {
		if 2*perHour < i && i < 9*perHour-5 {
			return 0
		}
		return float64(150_000+i*5) / 1000
	})...)
	c := energyCluster(kindOf(t, "register"), alternating(t, longBegin+4*oneHour), points)
	for _, coldBelow := range []int64{longBegin - oneDay, longEnd} {
		coolBelow(c, coldBelow)
		for hour := range int64(12) {
			q := querytest.EnergyQuery{Group: plan.Group{Step: time.Hour}}
			q.From, q.To = longBegin+hour*oneHour, longBegin+(hour+1)*oneHour
			if rows, err := energyRows(t, c, q); math.Abs(rows[q.From].value-1.2) > 1e-9 || rows[q.From].estimated != (1 <= hour && hour < 9) {
				t.Errorf("hour %d gives %+v: %v", hour, rows, err)
			}
			checkAgainstOracle(t, c, q, points, energy.Facts{}, coldBelow)
		}
	}
}

// One end of each fault is a sound step, hours from the other.
func TestTheSoundStepThatUndoesAFallIsMarkedAndTheHoursBetweenAreNot(t *testing.T) {
	const perHour, first, last = 240, 2, 25
	for _, off := range []int{-800, 800} {
		points := readingsOf(longBegin, 15*second, seriesOf(30*perHour, func(i int) float64 {
			if first*perHour+perHour/2 <= i && i < last*perHour+perHour/2 {
				return float64(5e6+i*5+off) / 1000
			}
			return float64(5e6+i*5) / 1000
		})...)
		c := energyCluster(kindOf(t, "register"), alternating(t, longBegin+9*oneHour), points)
		for _, coldBelow := range []int64{longBegin - oneDay, longBegin + 5*oneHour, longEnd} {
			coolBelow(c, coldBelow)
			for _, hour := range []int64{0, first, 12, last, 27} {
				q := querytest.EnergyQuery{Group: plan.Group{Step: time.Hour}}
				q.From, q.To = longBegin+hour*oneHour, longBegin+(hour+1)*oneHour
				rows, err := energyRows(t, c, q)
				if row := rows[q.From]; row.estimated != (hour == first || hour == last) || !row.estimated && row.value != 1.2 {
					t.Errorf("off by %d Wh, hour %d gives %+v: %v", off, hour, row, err)
				}
			}
		}
	}
}

// The manual states this limit of the rule.
func TestASoundStepThatUndoesAFallAfterOverADayCountsAsTheRegisterShowsIt(t *testing.T) {
	const perHour, falls, returns = 240, 2, 27
	points := readingsOf(longBegin, 15*second, seriesOf(30*perHour, func(i int) float64 {
		if falls*perHour+perHour/2 <= i && i < returns*perHour+perHour/2 {
			return float64(5e6+i*5-800) / 1000
		}
		return float64(5e6+i*5) / 1000
	})...)
	c := energyCluster(kindOf(t, "register"), alternating(t), points)
	for _, coldBelow := range []int64{longBegin - oneDay, longEnd} {
		coolBelow(c, coldBelow)
		q := querytest.EnergyQuery{Group: plan.Group{Step: time.Hour}}
		q.From, q.To = longBegin, longBegin+29*oneHour
		rows, err := energyRows(t, c, q)
		if fall, back := rows[longBegin+falls*oneHour], rows[longBegin+returns*oneHour]; !fall.estimated || back.estimated || back.value != 2 {
			t.Errorf("the fall gives %+v, and the return %+v: %v", fall, back, err)
		}
	}
}

// A store books the middle of a run with no break by itself. A fall in another group must still mark all that it can.
func TestAFallInAnotherGroupMarksTheEndsOfALongSoundRun(t *testing.T) {
	const hours, leaves, returns = 240, 40, 200
	for _, gap := range []int64{60 * second, 30 * 60 * second} {
		perHour := int(oneHour / gap)
		points := readingsOf(longBegin, gap, seriesOf(hours*perHour+1, func(i int) float64 {
			// The steps around each move fall, by less than the others rise.
			return float64(1000+i*4-5*min(1, i/(leaves*perHour))-5*min(1, i/(returns*perHour))) / 10
		})...)
		c := energyCluster(kindOf(t, "register"), alternating(t, longBegin+leaves*oneHour, longBegin+returns*oneHour), points)
		for _, coldBelow := range []int64{longBegin - oneDay, longBegin + 11*oneDay} {
			coolBelow(c, coldBelow)
			q := querytest.EnergyQuery{Group: plan.Group{Step: time.Hour}, Hold: time.Hour}
			q.From, q.To = longBegin, longBegin+hours*oneHour
			checkAgainstOracle(t, c, q, points, energy.Facts{}, coldBelow)
		}
	}
}

// A store books the middle of a long range by itself, and leaves its ends to the router. The false zeros cross from one to the other.
func TestALongRangeKeepsTheEnergyOfAFalseStandstillWhereverItLies(t *testing.T) {
	const hours, perHour = 144, 60
	for first := 13; first < hours-36; first += 12 {
		points := readingsOf(longBegin, oneHour/perHour, seriesOf(hours*perHour+1, func(i int) float64 {
			if first*perHour <= i && i < (first+23)*perHour {
				return 0
			}
			return float64(1000+i) / 50
		})...)
		c := energyCluster(kindOf(t, "register"), alternating(t), points)
		for _, coldBelow := range []int64{longBegin - oneDay, longBegin + 7*oneDay} {
			coolBelow(c, coldBelow)
			q := querytest.EnergyQuery{Group: plan.Group{Step: time.Hour}}
			q.From, q.To = longBegin, longBegin+hours*oneHour
			rows, err := energyRows(t, c, q)
			for hour := first; hour < first+23; hour++ {
				if row := rows[longBegin+int64(hour)*oneHour]; math.Abs(row.value-1.2) > 1e-9 || !row.estimated {
					t.Fatalf("with zeros from hour %d, hour %d gives %+v: %v", first, hour, row, err)
				}
			}
		}
	}
}

func TestAnExchangeThatASummaryHidesIsExactOrMarked(t *testing.T) {
	points := readingsOf(longBegin, 15*second, seriesOf(400, func(i int) float64 { return float64(10_000+i) / 100 })...)
	for _, c := range []struct {
		kind   string
		final  float64
		marked bool
	}{
		{"register", 100.7, false}, {"register", 101.2, false}, {"register", 100.695, false},
		{"register", 105.7, true}, {"register", 100.6, true}, {"net", 100.7, false}, {"net", 100.65, true},
	} {
		var tiers []energyRow
		var listed []int
		for _, coldBelow := range []int64{longBegin - oneDay, longEnd} {
			cluster := energyCluster(kindOf(t, c.kind), alternating(t), points)
			coolBelow(cluster, coldBelow)
			exchange := energy.Exchange{At: longBegin + 70*15*second + 1, Final: point.FromFloat(c.final), Initial: point.FromFloat(100.7)}
			declare(cluster, energy.Facts{Exchanges: []energy.Exchange{exchange}})
			var q querytest.EnergyQuery
			q.From, q.To = longBegin, longBegin+oneDay
			rows, err := energyRows(t, cluster, q)
			if err != nil {
				t.Fatal(err)
			}
			tiers, listed = append(tiers, rows[longBegin]), append(listed, countBreaks(t, cluster, q))
		}
		if listed[1] < listed[0] {
			t.Errorf("a %s that ends at %v has %d breaks hot, and %d cold", c.kind, c.final, listed[0], listed[1])
		}
		if hot, cold := tiers[0], tiers[1]; cold.estimated != c.marked || !cold.estimated && cold != hot {
			t.Errorf("a %s that ends at %v gives %+v hot, and %+v cold", c.kind, c.final, hot, cold)
		}
	}
}

func countBreaks(t *testing.T, c *querytest.Cluster, q querytest.EnergyQuery) (count int) {
	a, err := query.NewReader(querytest.Unhurried{}, c).Run(t.Context(), q.Reduced(plan.Breaks{}))
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	rows, err := a.Next()
	for ; rows != nil; rows, err = a.Next() {
		count += len(rows.Times)
	}
	if err != nil {
		t.Fatal(err)
	}
	return count
}

func TestAMeterWithNoReadingNearTheRangeCountsForTheFeedersOfItsTime(t *testing.T) {
	const day = longBegin + 10*oneDay
	var points []querytest.Point
	for _, meter := range []string{"a", "b", "c", "d"} {
		for _, p := range readingsOf(longBegin, 30*oneDay, 100, 820) {
			p.Meter = meter
			points = append(points, p)
		}
	}
	c := energyCluster(kindOf(t, "register"), alternating(t), points)
	c.Current.Clock.Time, c.Current.Clock.Horizon = longBegin+31*oneDay, longBegin+31*oneDay
	c.ImportLabels([]string{"feeder"}, []querytest.LabelRow{
		{Meter: "a", Values: []string{"F1"}}, {Meter: "a", From: day + 6*oneHour, Values: []string{"F2"}}, {Meter: "a", From: day + 8*oneHour, Values: []string{"F3"}},
		{Meter: "c", Values: []string{"F3"}},
	})
	want := map[string]float64{"F1": 6, "F2": 2, "F3": 40, "": 48}
	var q querytest.EnergyQuery
	q.From, q.To = day, day+oneDay
	for feeder, share := range want {
		q.Tests = []plan.Test{plan.Is("feeder", feeder)}
		if estimated, unplaced := totalsOf(t, c, q); estimated || unplaced != share {
			t.Errorf("the feeder %q has %v unplaced, want %v, and estimated is %v", feeder, unplaced, share, estimated)
		}
	}
}

func TestAHoldIsHonouredExactlyOrRefused(t *testing.T) {
	c := energyCluster(kindOf(t, "power"), alternating(t), readingsOf(longBegin+second, 15*second, slices.Repeat([]float64{3600}, 9)...))
	q := querytest.EnergyQuery{Hold: 31 * time.Second}
	q.From, q.To = longBegin, longBegin+oneHour
	if rows, err := energyRows(t, c, q); err != nil || rows[longBegin] != (energyRow{value: 151, imported: 151}) {
		t.Errorf("hot readings give %+v: %v", rows, err)
	}
	coolBelow(c, longEnd)
	if _, err := energyRows(t, c, q); rpc.CodeOf(err) != rpc.Invalid || !strings.Contains(err.Error(), "hold=5m") {
		t.Errorf("cold readings give %v", err)
	}
	q.Hold = 301 * time.Second
	if rows, err := energyRows(t, c, q); err != nil || rows[longBegin].value != 421 {
		t.Errorf("a hold of over a bucket gives %+v: %v", rows, err)
	}
}

func TestEnergyIsServedBeforeTheClusterHasFormat5(t *testing.T) {
	rising := seriesOf(600, func(i int) float64 { return float64(100 + i) })
	for _, c := range []struct {
		kind   string
		values []float64
		want   energyRow
	}{
		{"power", slices.Repeat([]float64{6}, 600), energyRow{value: 54, imported: 54}},
		{"register", rising, energyRow{value: 540, imported: 540}},
		{"register", slices.Concat(rising[:297], []float64{0}, rising[298:]), energyRow{540, 540, 0, 2, 540, true, false}},
	} {
		for _, coldBelow := range []int64{longBegin, longEnd} {
			old := energyCluster(kindOf(t, c.kind), alternating(t, longBegin+5*oneHour), readingsOf(longBegin, 60*second, c.values...))
			old.Current.Format = cluster.FormatSteps - 1
			coolBelow(old, coldBelow)
			var q querytest.EnergyQuery
			q.From, q.To = longBegin, longBegin+9*oneHour
			if rows, err := energyRows(t, old, q); rows[longBegin] != c.want {
				t.Errorf("a %s gives %+v, want %+v: %v", c.kind, rows, c.want, err)
			}
		}
	}
}

// A history is a register's readings, and what it had truly counted at each. Values are in Wh.
type history struct {
	times, shown, used []int64
	facts              energy.Facts
	// faulty is set if it has a fault that has not been declared.
	faulty bool
}

// troubledHistory returns one whose faults each cause a break, and last under a day.
func troubledHistory(rng *rand.Rand, clean bool) (h history) {
	every := []int64{15, 15, 60, 300, 900, 3600}[rng.IntN(6)] * second
	readings, pace := max(700, min(9000, 6*oneDay/every)), max(1, []int64{200, 3000, 40_000}[rng.IntN(3)]*every/oneHour)
	updatesEvery := []int64{1, 1, max(1, oneHour/every)}[rng.IntN(3)]
	level, used, pending, spell := 5e6+rng.Int64N(5e6), int64(0), int64(0), int64(0)
	var falsify func(int64) int64
	for i, at := int64(0), longBegin; i < readings; i, at = i+1, at+every {
		if pending += rng.Int64N(2 * pace); i%updatesEvery == 0 {
			level, used, pending = level+pending, used+pending, 0
		}
		if spell--; spell < -200 && i < readings-200 && rng.Int64N(readings) < 4 {
			switch fault := rng.IntN(9); {
			case fault == 0 || clean:
				initial := 5e6 + rng.Int64N(5e6)
				exchange := energy.Exchange{At: at - rng.Int64N(every), Final: point.FromDecimal(level, 3), Initial: point.FromDecimal(initial, 3)}
				h.facts.Exchanges, level, spell = append(h.facts.Exchanges, exchange), initial, 0
			case fault == 1:
				level, spell, h.faulty = level/2, 0, true
			case fault == 2 || fault > 6:
				// It reads a little low or high, so one of its ends may be a sound step.
				off := (3*pace*updatesEvery + 1 + rng.Int64N(900)) * []int64{-1, -1, 1}[rng.IntN(3)]
				longest := []int64{95, min(readings-i-100, oneDay/every-1)}[min(1, fault-2)]
				spell, falsify, h.faulty = 1+rng.Int64N(longest), func(wh int64) int64 { return wh + off }, true
			default:
				falsify = []func(int64) int64{
					func(int64) int64 { return 0 }, func(int64) int64 { return 4_294_967_295 },
					func(wh int64) int64 { return 10 * wh }, func(wh int64) int64 { return wh + 4e5 },
				}[fault-3]
				spell, h.faulty = 1+rng.Int64N(min(readings-i-100, oneDay/every-1))>>rng.IntN(8), true
			}
		}
		h.times, h.shown, h.used = append(h.times, at), append(h.shown, level), append(h.used, used)
		if spell > 0 {
			h.shown[i] = falsify(level)
		}
	}
	return h
}

// usedBy returns the kWh that the register had counted by a time.
func (h *history) usedBy(at int64) float64 {
	i, _ := slices.BinarySearch(h.times, at)
	if i == 0 || i == len(h.times) {
		return float64(h.used[min(i, len(h.used)-1)]) / 1000
	}
	return (float64(h.used[i]) - float64(h.used[i]-h.used[i-1])*float64(h.times[i]-at)/float64(h.times[i]-h.times[i-1])) / 1000
}

func TestEveryRowIsWhatTheRegisterTrulyCountedOrIsMarked(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 11))
			h, kind := troubledHistory(rng, seed%4 == 0), kindOf(t, "register")
			var points []querytest.Point
			for i, at := range h.times {
				points = append(points, readingsOf(at, 0, float64(h.shown[i])/1000)...)
			}
			hours := (h.times[len(h.times)-1] - longBegin) / oneHour
			moves := []int64{longBegin + rng.Int64N(hours*3600)*second, longBegin + rng.Int64N(hours*3600)*second}
			slices.Sort(moves)
			c := energyCluster(kind, alternating(t, moves[:rng.IntN(3)]...), points)
			declare(c, h.facts)
			for _, coldBelow := range []int64{longBegin, longBegin + rng.Int64N(hours)*oneHour, longBegin + (hours+1)*oneHour} {
				coolBelow(c, coldBelow)
				for i := range 5 {
					q := querytest.EnergyQuery{Group: plan.Group{Step: time.Hour}, Hold: time.Hour}
					if q.From, q.To = longBegin, longBegin+hours*oneHour; i > 0 {
						q.From += rng.Int64N(hours) * oneHour
						q.To = min(q.To, q.From+(1+rng.Int64N(3))*oneHour)
					}
					h.check(t, c, q)
					checkAgainstOracle(t, c, q, points, h.facts, coldBelow)
				}
			}
		})
	}
}

func (h *history) check(t *testing.T, c *querytest.Cluster, q querytest.EnergyQuery) {
	rows, err := energyRows(t, c, q)
	for at := q.From; at < q.To; at += oneHour {
		row, found := rows[at]
		used := h.usedBy(at+oneHour) - h.usedBy(at)
		// What is not in doubt must have been used.
		if err != nil || !found || row.estimated && !h.faulty || !row.estimated && math.Abs(row.value-used) > 1e-6 || row.value-row.part > used+1e-6 {
			t.Fatalf("hour %d of those from %d has %+v, and the register counted %v: %v", (at-longBegin)/oneHour, (q.From-longBegin)/oneHour, row, used, err)
		}
	}
}

// checkAgainstOracle checks the energy of the meter d, and any breaks.
func checkAgainstOracle(t *testing.T, c *querytest.Cluster, q querytest.EnergyQuery, points []querytest.Point, facts energy.Facts, coldBelow int64) {
	t.Helper()
	settings, reader := &c.Current.Settings, query.NewReader(querytest.Unhurried{}, c)
	want := querytest.EnergyOracle{
		Kind: settings.FieldKinds[settings.Fields[0]], From: q.From, To: q.To, Hold: int64(q.Hold), Facts: map[string]energy.Facts{"d": facts},
		Grain: fiveMinutes, ColdBelow: coldBelow, Present: c.Current.Clock.Now(),
		RowOf: func(_ string, at int64) (querytest.EnergyRow, bool) {
			return querytest.EnergyRow{Time: at - at%int64(q.Step)}, true
		},
	}
	want.Add(points, 0)
	a, err := reader.Run(t.Context(), q.Planned())
	if err == nil {
		defer a.Close()
		err = want.Check(a)
	}
	if err == nil && want.Kind.Quantity.IsTotal() {
		if a, err = reader.Run(t.Context(), q.Reduced(plan.Breaks{})); err == nil {
			defer a.Close()
			err = want.CheckBreaks(a)
		}
	}
	if err != nil {
		t.Fatalf("%v from minute %d to %d, cold below %d: %v", want.Kind, (q.From-longBegin)/60e9, (q.To-longBegin)/60e9, (coldBelow-longBegin)/60e9, err)
	}
}

func TestEveryKindFollowsTheManualWithAnyFacts(t *testing.T) {
	kinds := []string{"power", "power_end", "energy", "energy_end", "register:modulus=300", "net", "counter"}
	for seed := range uint64(140) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng, kind := rand.New(rand.NewPCG(seed, 12)), kindOf(t, kinds[seed%7])
			every, wh := []int64{60, 100, 1800, 7200}[rng.IntN(4)]*second, int64(20_000)
			var points []querytest.Point
			for at := longBegin; at < longEnd; at += every * (1 + rng.Int64N(200)/199*rng.Int64N(40)) {
				switch step := rng.Int64N(900); {
				case !kind.Quantity.IsTotal():
					wh = step - 200
				case kind.Quantity == point.Net:
					wh += step - 450 + rng.Int64N(900)/899*90_000
				default:
					wh = (wh*min(1, rng.Int64N(700)) + step + rng.Int64N(900)/899*9000) % 300_000
				}
				points = append(points, readingsOf(at, 0, float64(wh)/1000)...)
			}
			someTime := func() int64 { return longBegin + rng.Int64N(longHours*12)*fiveMinutes }
			var facts energy.Facts
			if rng.IntN(3) > 0 {
				facts.Intervals = []energy.Dated[time.Duration]{{From: someTime() * rng.Int64N(2), Value: time.Duration(every)}}
			} else {
				facts.Rates = []energy.Dated[float64]{{From: someTime(), Value: 9000}}
			}
			c := energyCluster(kind, alternating(t, []int64{someTime() + 7*second}[:rng.IntN(2)]...), points)
			declare(c, facts)
			for range 6 {
				q, coldBelow := querytest.EnergyQuery{Group: plan.Group{Step: []time.Duration{5, 60, 1440}[rng.IntN(3)] * time.Minute}}, someTime()
				if q.From, q.To = someTime(), longEnd; rng.IntN(2) == 0 {
					q.From, q.To, coldBelow = longBegin+oneDay, longEnd-oneDay, longEnd
				}
				coolBelow(c, coldBelow)
				checkAgainstOracle(t, c, q, points, facts, coldBelow)
			}
		})
	}
}
