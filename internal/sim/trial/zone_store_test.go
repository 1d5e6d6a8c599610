package trial

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// The store that is cut off with the router still answers probes for a while, and says that pages are pending.
func TestAStoreInItsOwnZoneDoesNotMakeACutOffRouterReady(test *testing.T) {
	for _, after := range []time.Duration{0, 500, 1000, 1500, 2000, 2500} { // milliseconds, to meet each phase of the probes
		play(test, controlApart(3), func(t *trial) {
			t.awaitRecords()
			t.Sleep(after * time.Millisecond)
			router := t.with(cluster.Router)[0]
			zone := []*host{router, t.leaderOf(t.meters[0])}
			t.sever(zone, t.where(func(h *host) bool { return !slices.Contains(zone, h) }))
			began, past := t.Elapsed(), everything()
			past.To = t.Now()
			router.spawn(func() {
				if answer, err := router.reader.Run(context.Background(), plan.Plan{Scan: past, Terms: plan.Terms{Timeout: readTimeout}}); err == nil {
					answer.Close()
				}
			})
			for t.Sleep(450 * time.Millisecond); t.Elapsed()-began < 3*time.Second; t.Sleep(10 * time.Millisecond) {
				if router.node.Ready() == nil {
					t.Fail(fmt.Errorf("the router is ready %v after the cut", t.Elapsed()-began))
				}
			}
		})
	}
}
