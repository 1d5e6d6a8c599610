package timing

import (
	"testing"
	"time"
)

func TestADurationCountsWithinEveryBoundThatItDoesNotPass(t *testing.T) {
	var h Histogram
	for _, d := range []time.Duration{0, time.Millisecond, time.Millisecond + 1, time.Hour} {
		h.Add(d)
	}
	count, total, within := h.Read()
	if count != 4 || total != time.Hour+2*time.Millisecond+1 {
		t.Errorf("%d durations took %v", count, total)
	}
	for bound, want := range map[float64]uint64{0.00025: 1, 0.001: 2, 0.002: 3, 16.384: 3} {
		if within[bound] != want {
			t.Errorf("%d are within %v s, and not %d", within[bound], bound, want)
		}
	}
}
