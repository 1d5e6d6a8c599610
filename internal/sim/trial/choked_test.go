package trial

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// Such a leader goes on answering, ever later, after it has given way.
func TestRoutersSoonLeaveALeaderWhoseLinkIsChoked(test *testing.T) {
	for _, share := range []float64{0.3, 0.5, 0.7} {
		play(test, slices.Concat(controlApart(3), nodes(1, cluster.Router)), func(t *trial) {
			t.awaitRecords()
			var longest time.Duration
			t.keepAsking(t.with(cluster.Router), 20*time.Millisecond, &longest, t.writeThrough)
			leader := t.leaderOf(t.meters[0])
			before := leader.process.Network().Stats().BytesSent
			t.Sleep(3 * time.Second)
			leader.machine.Uplink = share * float64(leader.process.Network().Stats().BytesSent-before) / 3
			t.requireWaitsWithin(10*time.Second, &longest, time.Second)
		})
	}
}
