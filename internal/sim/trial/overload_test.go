package trial

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// drawOverload returns a cluster whose stores are about two thirds busy.
func drawOverload(w *sim.World) busyPlan {
	plan := busyPlan{stores: 3, routers: pick(w, 1, 2, 5), senders: 10_000, points: pick(w, 500, 2000), scattered: w.Chance(0.7)}
	plan.packet, plan.weight = 40*time.Microsecond, 25
	plan.requests = 145_000 / float64(plan.points*plan.routers)
	return plan
}

// keepWritingModestly sends a few points to every group, twice a second. The result gives the longest wait so far.
func (b *busySite) keepWritingModestly() (longest func() time.Duration) {
	var slowest time.Duration
	for _, h := range b.routerHosts {
		sender := new(router.Sender)
		b.Go(func() {
			for ; !b.quiet; b.Sleep(500 * time.Millisecond) {
				var body []byte
				for _, p := range h.node.Agent.View().Timeline.Current() {
					body = appendBusyLine(body, p.Keys.Start+h.Name, 0, b.Now())
				}
				h.spawn(func() {
					began := b.Elapsed()
					if result := h.router.WriteFrom(sender, body, time.Millisecond); len(result.Refused) > 0 {
						b.Fail(fmt.Errorf("a modest write was refused after %v: %s", b.Elapsed()-began, result.Refused[0].Detail))
					}
					slowest = max(slowest, b.Elapsed()-began)
				})
			}
		})
	}
	return func() time.Duration { return slowest }
}

// The capacity is what the stores would take if each point cost what it did before the surge. That is right only to a few percent.
// A request of these weighty points can take a group 60 ms, and a modest write may find two from each router before it.
func TestGoodputHoldsThroughAnOverload(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+uint64(breadth.Of(2, 12)); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			err := sim.Run(seed, func(w *sim.World) {
				b := newBusySite(w, drawOverload(w), nil)
				modest := b.keepWritingModestly()
				b.pass("warming up", 3)
				calm := b.pass("calm", 4)
				b.surge = pick(w, 1.8, 3, 4.5)
				b.pass("onset", 3)
				surge := b.pass("surge", 6)
				capacity, slowest := calm.goodput()/calm.busy(b.with(cluster.Store)...), modest()
				t.Logf("a surge of %v: capacity %.0f, share %.2f, modest %v\n%v%v", b.surge, capacity, surge.goodput()/capacity, slowest, calm, surge)
				if surge.goodput() < 0.9*capacity || slowest > time.Second || surge.elections > 0 {
					t.Errorf("of a capacity of %.0f points/s, %.0f were stored, with %d elections, and a modest write took %v", capacity, surge.goodput(), surge.elections, slowest)
				}
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}
