package energy

import (
	"math"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestARiseBetweenAShortAndALongDecimalIsAsSmallAsItself(t *testing.T) {
	var whole, rounded Amount
	for wh := 987_654_000.0; wh < 987_654_300; wh++ {
		rise := difference(point.FromFloat(wh*0.001), point.FromFloat((wh+1)*0.001), point.Zero)
		whole.join(rise)
		rounded.join(AmountOf(rise.Value()))
	}
	if math.Abs(whole.Float()-rounded.Float()) > 1e-13 {
		t.Errorf("the rises add up to %v, and to %v once each has been stored", whole.Float(), rounded.Float())
	}
}
