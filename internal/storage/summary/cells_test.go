package summary

import (
	"reflect"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestDaysAreRightInEveryZoneAndCheapInMost(t *testing.T) {
	week := Window{origin, origin + 7*day, month.Bucket}
	file := repeated(benchFleet(usual, 3), 24, week)
	for midnight := int64(0); midnight < day; midnight += quarter {
		sel := point.Selector{From: origin + midnight, To: origin + 6*day + midnight, Fields: 3, Parts: true}
		buckets, hours := newShelf(), newShelf()
		stored := Scan([][]Source{buckets.sources(file)}, sel, buckets.ahead(1<<20))
		sel.Steps = every(day, midnight)
		got, want := answer(t, Scan([][]Source{hours.sources(file)}, sel, hours.ahead(1<<20)), sel, false), answer(t, stored, sel, false)
		if len(got) != 24*6 || !reflect.DeepEqual(got, want) {
			t.Errorf("the %d days that begin at minute %d differ from the %d of the buckets", len(got), midnight/minute, len(want))
		}
		if cheap := hours.bytes.Load() < buckets.bytes.Load()/3; cheap != (midnight%hour == 0 || oddMidnights[midnight/quarter]) {
			t.Errorf("days that begin at minute %d read %d bytes, and the buckets have %d", midnight/minute, hours.bytes.Load(), buckets.bytes.Load())
		}
	}
}
