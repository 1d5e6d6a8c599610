package query_test

import (
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

func TestEnergyOfARangeOutsideAllTimeIsEmpty(t *testing.T) {
	none := math.NaN()
	points := append(readingsOf(longBegin, fiveMinutes, 1, 2), querytest.Point{Meter: "e", Time: longBegin, Values: querytest.Values(none, 1, 1)})
	c := energyCluster(kindOf(t, "register"), alternating(t), points)
	for _, span := range []point.Span{{From: -30 * oneDay, To: -oneHour}, {From: math.MinInt64, To: math.MinInt64 + 1}, {From: math.MaxInt64, To: math.MaxInt64}} {
		q := querytest.EnergyQuery{Group: plan.Group{Period: plan.Month, Zone: time.UTC}}
		q.From, q.To = span.From, span.To
		if rows, err := energyRows(t, c, q); len(rows) > 0 || err != nil || query.CutsSteps(q.Group, q.From, q.To) {
			t.Errorf("%+v gives %v, or cuts a step: %v", span, rows, err)
		}
	}
}

func TestEnergyOfAWokenRouterHasTheNewestReadingsAndKind(t *testing.T) {
	for _, meters := range [][]string{{"d"}, nil} {
		for _, every := range []int64{oneHour, 5 * oneDay} {
			c := energyCluster(kindOf(t, "register"), alternating(t), readingsOf(longBegin, every, 0, 60))
			q := querytest.EnergyQuery{Hold: 10 * 24 * time.Hour / time.Duration(5*oneDay/every)}
			q.Meters, q.From, q.To = meters, longBegin, longBegin+every/2
			old := *c.Current
			old.Clock.Horizon, old.Settings.FieldKinds = longBegin+every-10*second, cluster.FieldKinds{old.Settings.Fields[0]: kindOf(t, "power")}
			// Stores take readings past the horizon of a view that is confirmed, if they have pledges.
			c.Current.Clock.Horizon = old.Clock.Horizon
			if rows, err := energyRows(t, querytest.Behind(c, &old, nil), q); err != nil || rows[q.From] != (energyRow{value: 30, imported: 30}) {
				t.Errorf("readings of %q that are %v apart give %+v: %v", meters, time.Duration(every), rows, err)
			}
			q.Hold = 0
			if estimated, _ := totalsOf(t, querytest.Behind(c, &old, rpc.Errorf(rpc.Unavailable, "nobody answers")), q); !estimated {
				t.Error("the answer of a view that cannot be confirmed is no estimate")
			}
			if _, unplaced := totalsOf(t, querytest.Behind(c, &old, nil), q); unplaced != 30 {
				t.Errorf("%v of the rise of %q is unplaced", unplaced, meters)
			}
		}
	}
}

// importing is a cluster that takes an import just after it has first named its files.
type importing struct {
	*querytest.Cluster
	once  sync.Once
	then  func()
	asked atomic.Int64
}

func (c *importing) CallGroup(id timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	reply, err := c.Cluster.CallGroup(id, kind, timeout, body...)
	if kind == rpc.KindLabels {
		c.asked.Add(1)
		c.once.Do(c.then)
	}
	return reply, err
}

func TestEnergyUsesOneVersionOfTheExchanges(t *testing.T) {
	c := energyCluster(kindOf(t, "register"), alternating(t), readingsOf(longBegin, 6*oneDay, 1000, 0))
	c.Current.Settings.ColdURL = "test"
	exchange := func(final float64) {
		c.ImportExchanges(labels.Exchange{Meter: "d", Field: c.Current.Settings.Fields[0], At: longBegin + 4*oneDay, Final: final})
	}
	var q querytest.EnergyQuery
	q.From, q.To = longBegin+2*oneDay, longBegin+3*oneDay
	exchange(1120)
	_, want := totalsOf(t, c, q)
	agent := &importing{Cluster: c, then: func() { exchange(1240) }}
	if _, unplaced := totalsOf(t, agent, q); unplaced != want || want == 0 || agent.asked.Load() != 1 {
		t.Errorf("%v is unplaced, and %v by the first version, which was asked for %d times", unplaced, want, agent.asked.Load())
	}
}

func TestThePlansOfOneAnswerUseOneVersionOfTheLabels(t *testing.T) {
	c := energyCluster(point.FieldKind{}, alternating(t), readingsOf(longBegin, 1, 1))
	connect := func(feeder string) {
		c.ImportLabels([]string{"feeder"}, []querytest.LabelRow{{Meter: "d", Values: []string{feeder}}})
	}
	connect("F1")
	reader := query.NewReader(querytest.Unhurried{}, &importing{Cluster: c, then: func() { connect("F2") }})
	ctx := query.WithInstant(t.Context())
	for i, feeder := range []string{"F1", "F2"} {
		q := plan.Plan{Scan: point.Selector{From: longBegin, To: longEnd}}.Where(plan.Is("feeder", feeder))
		if rows, _ := whole(t)(reader.Run(ctx, q)); len(rows) != 1-i {
			t.Errorf("%s has %d rows", feeder, len(rows))
		}
	}
}
