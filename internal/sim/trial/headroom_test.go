package trial

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func TestHeadroomForetellsAHeatwaveAndALostZone(t *testing.T) {
	breadth.FullOnly(t, "it keeps nine simulated cores busy for a minute")
	plan := busyPlan{stores: 6, routers: 3, senders: 30, requests: 40, points: 100, scattered: true, packet: 40 * time.Microsecond, weight: 400}
	for _, event := range []string{"heatwave", "lost zone"} {
		t.Run(event, func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *sim.World) {
				b := newBusySite(w, plan, nil)
				calm, via := b.pass("calm", 40), b.routerHosts[0]
				var status *cluster.Status
				b.check("a router", b.ask(via, func() (err error) {
					status, err = via.node.Status()
					return err
				}))
				outlook, left := status.Headroom.Heatwave, b.hosts
				if event == "heatwave" {
					b.surge = 1.5
				} else {
					zone, _ := b.cutZone()
					outlook, left = *status.Headroom.ZoneLost, b.where(func(h *host) bool { return h.Zone != zone })
				}
				b.pass("onset", 5)
				during, busiest := b.pass(event, 10), func(p phase) (most float64) {
					for _, h := range left {
						most = max(most, p.busy(h))
					}
					return most
				}
				outcome := fmt.Sprintf("the busiest node went from %.2f to %.2f; status said %+v, and foretold %+v", busiest(calm), busiest(during), status.Headroom.Now, outlook)
				t.Log(outcome)
				if gap := busiest(during) - outlook.Busy; gap > 0.1 || gap < -0.2 || busiest(calm) < 0.25 {
					t.Error(outcome)
				}
			})
		})
	}
}
