package trial

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestRangesLeaveAGroupThatNoRouterReachesThoughItsMachinesAreBusy(test *testing.T) {
	for _, all := range []bool{true, false} {
		play(test, controlApart(6), func(t *trial) {
			cut := t.membersOf(t.groupOf(t.meters[0]))
			busy := cut
			if all {
				busy = t.with(cluster.Store)
			}
			t.keepProbing()
			t.Sleep(15 * time.Second)
			for _, h := range busy {
				h.cpu = 0.95
			}
			t.Sleep(2 * time.Second)
			t.sever(cut, t.with(cluster.Router))
			t.Sleep(20 * time.Second)
			t.requireNoRefusal(10 * time.Second)
		})
	}
}
