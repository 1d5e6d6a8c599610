package trial

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// stallMostStores has the stores of two zones stand still for two seconds, and returns those.
func (b *busySite) stallMostStores() phase {
	stalled := b.where(func(h *host) bool { return h.Has(cluster.Store) && h.Zone != b.controlLeader().Zone })
	for _, h := range stalled {
		h.process.Pause()
	}
	stall := b.pass("stall", 2)
	for _, h := range stalled {
		h.process.Resume()
	}
	return stall
}

// The stores are about 70% busy, so the backlog of two seconds should be gone in five.
func TestWritesRecoverFromAStallOfMostStores(t *testing.T) {
	breadth.FullOnly(t, "69 nodes take half a minute")
	t.Parallel()
	err := sim.Run(*firstSeed, func(w *sim.World) {
		b := newBusySite(w, busyPlan{
			stores: 6, routers: 60, senders: 3000, requests: 11, points: 500, scattered: true, packet: 107 * time.Microsecond, weight: 12, stolen: 0.3,
		}, nil)
		b.pass("warming up", 4)
		b.stallMostStores()
		b.pass("catching up", 7)
		last := b.pass("afterwards", 2)
		if b.Sleep(peakLongest); last.wait(0.99) > peakLongest {
			t.Errorf("the writes are still late: %v", last)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
