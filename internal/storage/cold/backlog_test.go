package cold

import (
	"testing"
	"time"
)

func TestOnlyLagThatGrowsWithTheClockCounts(t *testing.T) {
	var b backlog
	for _, step := range []struct{ now, lag, want time.Duration }{
		{0, 500, 0},     // what it inherits
		{100, 500, 10},  // it must gain a little
		{200, 300, 0},   // it has
		{300, 0, 0},     // and has caught up
		{400, 100, 100}, // it stands still
		{401, 901, 101}, // the retention is shortened
		{501, 901, 111},
	} {
		if got := b.observe(step.lag*time.Second, step.now*time.Second); got.Round(time.Second) != step.want*time.Second {
			t.Errorf("at second %d, %v of a lag of %d s counts; want %d s", step.now, got, step.lag, step.want)
		}
	}
}
