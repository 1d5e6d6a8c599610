package trial

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// makeStoresUneven puts one store in six on a slow host, and has each lead bring its upkeep.
func (b *busySite) makeStoresUneven() {
	stores := b.with(cluster.Store)
	for i, at := range b.Random.Perm(len(stores)) {
		h, factor := stores[at], 0.9+0.2*b.Random.Float64()
		if i < len(stores)/6 {
			factor = b.slowHosts
		}
		h.machine.Core.Costs = scaledCosts(h.machine.Core.Costs, factor)
		if b.upkeep > 0 {
			b.Go(func() { b.keepOwingUpkeep(h, factor*b.upkeep) })
		}
	}
}

func scaledCosts(c sim.Costs, factor float64) sim.Costs {
	scaled := func(d time.Duration) time.Duration { return time.Duration(factor * float64(d)) }
	return sim.Costs{
		Packet: scaled(c.Packet), Wakeup: scaled(c.Wakeup),
		Frame: func(kind rpc.Kind, size int, sending bool) (own, kernel time.Duration) {
			own, kernel = c.Frame(kind, size, sending)
			return scaled(own), scaled(kernel)
		},
		Entry: func(size int) time.Duration { return scaled(c.Entry(size)) },
		File:  func(name string, size int, writing bool) time.Duration { return scaled(c.File(name, size, writing)) },
	}
}

// keepOwingUpkeep gives a store upkeep for a share of its core, for each group that it leads. It begins with some to do.
func (b *busySite) keepOwingUpkeep(h *host, share float64) {
	const step, firstDebt, dueAfter, jobSlices = 100 * time.Millisecond, 10 * time.Second, 15 * time.Second, 200
	owed := time.Duration(share * float64(firstDebt))
	work := func(p *sim.Process, scheduler *admit.Scheduler) {
		for {
			if owed <= 0 || b.leadsOf(h) == 0 {
				sched.Sleep(p, step)
				continue
			}
			job := scheduler.Begin(admit.Upkeep, dueAfter-time.Duration(float64(owed)/share))
			for range jobSlices {
				p.Charge(time.Millisecond)
				owed -= time.Millisecond
				sched.Sleep(p, time.Millisecond)
				job.Yield()
			}
			job.End()
		}
	}
	for working := (*sim.Process)(nil); ; b.Sleep(step) {
		if !h.up() {
			continue
		}
		owed += time.Duration(float64(b.leadsOf(h)) * share * float64(step))
		if p, scheduler := h.process, h.node.Host.Scheduler; p != working {
			working = p
			h.spawn(func() { work(p, scheduler) })
		}
	}
}
