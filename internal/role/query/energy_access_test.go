package query_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

var retailer = plan.Access{Labels: []plan.Test{plan.Is("retailer", "R1")}}

// lend gives the meter d to that retailer for some time.
func lend(c *querytest.Cluster, own point.Span) {
	c.ImportLabels([]string{"retailer"}, []querytest.LabelRow{
		{Meter: "d", Values: []string{"R0"}}, {Meter: "d", From: own.From, Values: []string{"R1"}}, {Meter: "d", From: own.To, Values: []string{"R2"}},
	})
}

func TestALimitedReadersEnergyDependsOnNoReadingOfAnotherTime(t *testing.T) {
	kinds := []string{"power", "power_end", "energy", "energy_end", "register", "net", "counter"}
	for seed := range uint64(63) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var bills [2]bill
			for world := range bills {
				rng, kind := rand.New(rand.NewPCG(seed, 14)), kindOf(t, kinds[seed%7])
				points, facts := unevenMeter(rng, kind)
				own := point.Span{From: longBegin + rng.Int64N(24*12)*fiveMinutes, To: longBegin + 2*oneDay + rng.Int64N(24*12)*fiveMinutes}
				isOthers := func(at int64) bool { return world == 1 && (at < own.From || at > own.To) }
				for i, p := range points {
					if v := p.Values[0].Float() + 0.25; isOthers(p.Time) {
						points[i].Values = querytest.Values(v, v, v)
					}
				}
				c := energyCluster(kind, alternating(t), points)
				lend(c, own)
				declare(c, facts)
				if c.Current.Clock.Horizon = longEnd; seed/7%3 == 2 {
					coolWithNoKind(t, c, longEnd)
				} else {
					coolBelow(c, []int64{longBegin - oneDay, longEnd}[seed/7%3])
				}
				q := energyBetween(longBegin+int64(seed%2)*oneDay, longBegin+5*oneDay, time.Hour, 0)
				bills[world] = billFor(query.WithAccess(t.Context(), retailer), t, c, q)
			}
			if bills[0].total() == 0 || !reflect.DeepEqual(bills[0], bills[1]) {
				t.Errorf("others' readings change %.600s\nto %.600s", fmt.Sprint(bills[0]), fmt.Sprint(bills[1]))
			}
		})
	}
}

func TestALimitedReadersBillIsWholeIfReadingsLieOnItsBoundsAndWarnsOtherwise(t *testing.T) {
	own := point.Span{From: longBegin + oneDay, To: longBegin + 5*oneDay}
	for _, late := range []int64{0, fiveMinutes} {
		points := readingsOf(longBegin+late, 3*fiveMinutes, seriesOf(6*96, func(i int) float64 { return float64(i) })...)
		inBothTiers(t, "register", points, energy.Facts{}, func(t *testing.T, c *querytest.Cluster) {
			lend(c, own)
			sum := 0.0
			for _, half := range []int64{longBegin, longBegin + 3*oneDay} {
				b := billFor(query.WithAccess(t.Context(), retailer), t, c, energyBetween(half, half+3*oneDay, 0, 0))
				if sum += b.total(); strings.Contains(b.warnings, "lacks readings") != (late > 0) {
					t.Errorf("readings that are %v late give %+v", time.Duration(late), b)
				}
			}
			if want := float64(4*96 - late/fiveMinutes); sum != want {
				t.Errorf("the bills add up to %v, want %v", sum, want)
			}
		})
	}
}
