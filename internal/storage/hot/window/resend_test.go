package window

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestAResendSearchesTheRosterOnceForEachMeterWhileItLasts(t *testing.T) {
	const meters = 200
	r := newRig(t, 15*time.Minute)
	r.fillWithGaps()
	resend := func(interval int) (reads int) {
		for _, row := range reports(interval, 1000, 1000+meters) {
			reads += r.require(point.Repeat, []reading{row})
		}
		return reads
	}
	first := resend(4)
	flushAlone(r.window)
	second := resend(8)
	flushAlone(r.window)
	flushAlone(r.window)
	if later := resend(12); second > meters || min(first, later) < meters*3/2 {
		t.Errorf("%d points took %d reads at first, then %d, and %d after a pause", meters, first, second, later)
	}
}

func TestAResendIsKnownAfterItsMetersHaveNewNumbers(t *testing.T) {
	r := newRig(t, 15*time.Minute)
	r.require(point.Stored, reports(-10, 2000, 3000))
	r.fillWithGaps()
	r.require(point.Repeat, reports(4, 0, 2000))
	r.window.RaiseFloor(testStart)
	r.maintain()
	flushAlone(r.window)
	if meters := r.window.Stats().Meters; meters != 2000 {
		t.Fatalf("the table has %d meters, so it was not thinned", meters)
	}
	r.require(point.Repeat, reports(5, 0, 2000))
}
