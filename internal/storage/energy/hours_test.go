package energy

import (
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestAReturnAddsTheSameFromHoursAsFromBuckets(t *testing.T) {
	for _, garbage := range []int64{0, 100, 9_999_000} {
		for at := 24; at < 35; at++ {
			m := meter{kind: point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1}, now: 1}
			for i := range 38 {
				switch wh := int64(8000 + 10*i); {
				case i == at:
					m.show(garbage)
				case 22 <= i && i < 36:
					m.show(wh - 5000)
				default:
					m.show(wh)
				}
				m.now += 300
			}
			for tier, sum := range m.sums() {
				if sum.Gain.Float() != 0.37 {
					t.Errorf("with %d Wh as reading %d, tier %d gives %v, want 0.37", garbage, at, tier, sum.Gain.Float())
				}
			}
		}
	}
}
