package query_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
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
