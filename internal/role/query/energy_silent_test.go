package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
)

func TestARegisterIsSilentThoughItsMeterSendsOtherFields(t *testing.T) {
	// Half of the meters send it every hour, half never, and three only at the ends. Neither half may count as silent.
	const meters, far = 2*9000 + 3, 20 * oneHour
	var points []querytest.Point
	for m := range meters {
		for i := range int64(14) {
			p := querytest.Point{Meter: fmt.Sprintf("%05d", m), Time: longBegin + i*far/2, Values: querytest.Values(float64(100+i), 230, 1)}
			if i%2 == 1 || m < 3 && i%12 != 0 || m >= 3 && m%2 == 0 {
				p.Values[0] = point.Missing
			}
			points = append(points, p)
		}
	}
	c := energyCluster(point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1}, alternating(t), points)
	for _, coldBelow := range []int64{longBegin, longBegin + 8*far} {
		c.Current.Clock.Time, c.Current.Settings.HotRetention = longBegin+12*far, time.Duration(longBegin+12*far-coldBelow)
		c.SetTiers(querytest.Tiers{ColdBelow: coldBelow})
		var q querytest.EnergyQuery
		q.From, q.To = longBegin+2*far, longBegin+4*far
		if estimated, unplaced := totalsOf(t, c, q); estimated || unplaced != 3*4 {
			t.Errorf("cold %v: %v is unplaced, and estimated is %v", coldBelow > longBegin, unplaced, estimated)
		}
	}
}

// wholeBill returns an answer's rows, totals and warnings as text.
func wholeBill(t *testing.T, c *querytest.Cluster, q querytest.EnergyQuery) (lines []string) {
	t.Helper()
	a, err := query.NewReader(querytest.Unhurried{}, c).Run(t.Context(), q.Planned())
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	rows, err := a.Next()
	for ; rows != nil; rows, err = a.Next() {
		lines = append(lines, fmt.Sprintf("%s %q %v %v", rows.Meter, rows.Labels, rows.Times, rows.Values))
	}
	if err != nil {
		t.Fatal(err)
	}
	return slices.Concat(lines, []string{fmt.Sprint(a.Figures.TotalValues)}, a.Remarks())
}

// patchyFeeders returns meters that are away for days, or send other fields then, and whose labels change or end.
func patchyFeeders(rng *rand.Rand, days int64) (ids []string, points []querytest.Point, rows []querytest.LabelRow) {
	for m := range 12 {
		id, leaves := string(rune('a'+m)), rng.Int64N(2*days*24)
		returns, sendsOthers := leaves+rng.Int64N(days*24), rng.IntN(2) == 0
		for hour := rng.Int64N(4) / 3 * rng.Int64N(2*days*24); hour < days*24; hour++ {
			p := querytest.Point{Meter: id, Time: longBegin + hour*oneHour + 7*second, Values: querytest.Values(float64(100+hour), 230, 1)}
			away := leaves <= hour && hour < returns
			if away || rng.IntN(8) == 0 {
				p.Values[0] = point.Missing
			}
			if !away || sendsOthers {
				points = append(points, p)
			}
		}
		ids = append(ids, id)
		for from := int64(0); from < longBegin+days*oneDay; from = max(from, longBegin) + (1+rng.Int64N(days*24))*oneHour {
			rows = append(rows, querytest.LabelRow{Meter: id, From: from, Values: []string{[]string{"F1", "F1", "F2", ""}[rng.IntN(4)]}})
		}
	}
	return ids, points, rows
}

// Before FormatQuiet, a feeder's meters are all listed three times.
func TestAFeedersQuietMetersGiveTheBillThatListingAllDoes(t *testing.T) {
	const days = 12
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 89))
		ids, points, rows := patchyFeeders(rng, days)
		c := energyCluster(kindOf(t, "register"), querytest.Timeline(rng, 3, ids, longBegin+rng.Int64N(days*24)*oneHour), points)
		coldBelow, now := longBegin+rng.Int64N(days)*oneDay, longBegin+days*oneDay
		c.Current.Clock.Time, c.Current.Clock.Horizon, c.Current.Settings.HotRetention = now, now, time.Duration(now-coldBelow)
		c.SetTiers(querytest.Tiers{ColdBelow: coldBelow})
		c.ImportLabels([]string{"feeder"}, rows)
		for range 6 {
			var q querytest.EnergyQuery
			q.From = longBegin + rng.Int64N((days-4)*24)*oneHour
			q.To, q.Tests, q.ByMeter = q.From+(1+rng.Int64N(48))*oneHour, []plan.Test{plan.Is("feeder", "F1")}, rng.IntN(2) == 0
			switch rng.IntN(4) {
			case 0:
				q.Meters = ids[2:9]
			case 1:
				q.Keys = point.KeyRange{Start: "c", End: "k"}
			}
			c.Current.Format = cluster.FormatQuiet - 1
			want := wholeBill(t, c, q)
			c.Current.Format = cluster.FormatQuiet
			if got := wholeBill(t, c, q); !slices.Equal(got, want) {
				t.Fatalf("seed %d, %+v:\n got %q\nwant %q", seed, q, got, want)
			}
		}
	}
}

func TestAFeederWhoseMetersAllReportIsListedOnce(t *testing.T) {
	c := energyCluster(kindOf(t, "register"), alternating(t), steadyPoints("d", longBegin, longBegin+6*oneDay, fiveMinutes))
	c.Current.Clock.Time, c.Current.Clock.Horizon = longBegin+6*oneDay, longBegin+6*oneDay
	c.ImportLabels([]string{"feeder"}, []querytest.LabelRow{{Meter: "d", Values: []string{"F1"}}})
	var pages atomic.Int64
	c.DuringPage = func(timeline.GroupID) { pages.Add(1) }
	var q querytest.EnergyQuery
	q.From, q.To, q.Tests, q.Keys = longBegin+3*oneDay, longBegin+3*oneDay+oneHour, []plan.Test{plan.Is("feeder", "F1")}, point.PrefixRange("d")
	if bill := wholeBill(t, c, q); len(bill) != 2 || pages.Load() != 2 {
		t.Errorf("%d pages gave %q", pages.Load(), bill)
	}
}

func TestASilentMeterWhoseLabelsEndWithinTheRangeCountsUntilThen(t *testing.T) {
	const day = longBegin + 10*oneDay
	monthly := readingsOf(longBegin, 30*oneDay, 100, 820)
	c := energyCluster(kindOf(t, "register"), alternating(t), slices.Concat(monthly, steadyPoints("e", longBegin, longBegin+30*oneDay, fiveMinutes)))
	c.Current.Clock.Time, c.Current.Clock.Horizon = longBegin+31*oneDay, longBegin+31*oneDay
	c.ImportLabels([]string{"feeder"}, []querytest.LabelRow{
		{Meter: monthly[0].Meter, Values: []string{"F1"}}, {Meter: monthly[0].Meter, From: day + 6*oneHour, Values: []string{""}},
		{Meter: "e", Values: []string{"F1"}},
	})
	var q querytest.EnergyQuery
	q.From, q.To, q.Tests = day, day+oneDay, []plan.Test{plan.Is("feeder", "F1")}
	if estimated, unplaced := totalsOf(t, c, q); estimated || unplaced != 6 {
		t.Errorf("%v is unplaced, and estimated is %v", unplaced, estimated)
	}
}
