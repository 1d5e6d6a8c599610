package promql

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	suite "github.com/veltra-grid/wattshed/test/breadth"
)

func TestAListingThatStopsAtItsLimitTellsOfAKnownLoss(t *testing.T) {
	ids, rng := []string{"a", "b", "c", "d", "e"}, rand.New(rand.NewPCG(1, 1))
	c := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rng, 1, ids), querytest.Points(rng, ids, 0, hour, time.Minute))
	c.Current.Groups = []cluster.Group{{}, {ID: 1, Losses: []cluster.KnownLoss{{Until: hour}}}}
	_, err := NewEngine(query.NewReader(sched.Real{}, c)).Meters(t.Context(), Listing{Selectors: []string{"load"}, To: hour, Limit: 1})
	if !errors.As(err, new(*query.LostError)) {
		t.Errorf("got %v", err)
	}
}

// listed returns the series that a look at each of the reader's points in a range finds, in the order of a listing.
func (n *network) listed(t *testing.T, l Listing) (series []labels.Labels) {
	matchers, err := n.engine.parser.ParseMetricSelector(l.Selectors[0])
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range n.points {
		isOwn := n.access.Owns(labelNames, append(querytest.LabelsAt(n.labels, p.Meter, p.Time), "", ""))
		for field, name := range n.Current.Settings.Fields {
			if !isOwn || p.Time < l.From || p.Time >= l.To || p.Values[field] == point.Missing {
				continue
			}
			if metric := (labelledStore{network: n, expr: l.Selectors[0]}).metricOf(name, p); labels.Selector(matchers).Matches(metric) {
				series = append(series, metric)
			}
		}
	}
	return firstSeries(series, math.MaxInt)
}

func TestListingsHaveEachSeriesThatHasAPointInTheirRange(t *testing.T) {
	for seed := range uint64(suite.Of(8, 40)) {
		n := newNetwork(seed)
		if seed/2%2 == 1 {
			n.access = plan.Access{Labels: []plan.Test{plan.Is("feeder", "F1", "F2")}}
		}
		if seed/4%2 == 1 {
			n.SetTiers(querytest.Tiers{ColdBelow: hour / 2})
			n.Current.Clock.Time = hour/2 + int64(n.Current.Settings.HotRetention)
		}
		ctx := query.WithAccess(t.Context(), n.access)
		for range 10 {
			selector, _, _ := strings.Cut(n.someSeries(""), " offset")
			if n.rng.IntN(4) == 0 {
				selector = n.oneOf(`{feeder="F1"}`, `{feeder=~".+"}`, `{meter!=""}`)
			}
			l := Listing{Selectors: []string{selector}, From: n.rng.Int64N(50) * int64(time.Minute), Limit: []int{2, 999}[n.rng.IntN(2)]}
			l.To = l.From + (1+n.rng.Int64N(40))*int64(time.Minute)
			want := n.listed(t, l)
			var ids []string
			for _, s := range want {
				ids = append(ids, s.Get(MeterLabel))
			}
			if got, err := n.engine.Series(ctx, l); err != nil || !slices.EqualFunc(got, firstSeries(want, l.Limit+1), labels.Equal) {
				t.Fatalf("seed %d, %+v: %v\ngot  %v\nwant %v", seed, l, err, got, want)
			}
			if got, err := n.engine.Meters(ctx, l); err != nil || !slices.Equal(got, sortedSet(ids, l.Limit)) {
				t.Fatalf("seed %d, %+v: got %v, %v, and want %v", seed, l, got, err, ids)
			}
		}
	}
}
