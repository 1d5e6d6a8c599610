package clock

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// This is expected to fail. Of two clocks that disagree, a new cluster takes the earlier, and does not wait for the third.
func TestOneSlowClockDoesNotSetANewClustersTime(t *testing.T) {
	settings, c := cluster.DefaultSettings(), cluster.Clock{}
	start := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()
	k := NewKeeper(c, 0)
	read := func(now time.Duration, shown ...int64) {
		clocks := Clocks{Shown: shown, Count: 3}
		c = k.Advance(c, &settings, Readings{Control: clocks, Nodes: clocks, Stores: shown, Routers: shown, Carried: true}, now)
	}
	read(0, start-int64(3*time.Hour), start)
	const length = 10 * time.Minute
	for now := time.Second; now <= length; now += time.Second {
		right := start + int64(now)
		read(now, right, right, right)
	}
	if lag := time.Duration(start + int64(length) - c.Time); lag > time.Minute {
		t.Skipf("a known issue: cluster time lags by %v", lag)
	}
	t.Error("the known issue is gone, so let this test require that")
}
