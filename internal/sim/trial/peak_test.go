package trial

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// These trials strike a cluster whose stores are as busy as the manual advises for the peak. Work takes time in them, so a
// reaction that adds work shows as a wait, or as a storm of elections.

const (
	peakGate    = 250 * time.Millisecond
	peakLongest = time.Second
)

// drawPeak returns a cluster whose stores are about 55% busy. A greater weight is quicker to simulate, but makes
// what is sent in fixed sizes, as to a follower that lags, cost that much more than it does.
func drawPeak(w *sim.World, stores int, weight float64) busyPlan {
	const pointsForEachStore = 1_000_000
	p := busyPlan{stores: stores, routers: pick(w, 3, 6), senders: 3000, points: pick(w, 300, 1000), scattered: w.Chance(0.5)}
	p.packet, p.weight, p.stolen = 60*time.Microsecond, weight, pick(w, 0, 0.15)
	p.requests = pointsForEachStore * float64(stores) / weight / float64(p.points*p.routers)
	return p
}

// atThePeak runs a scene on some seeds. Afterwards the cluster must be calm again, and have each point once.
func atThePeak(t *testing.T, draw func(*sim.World) busyPlan, scene func(*busySite)) {
	var log io.Writer
	if *censusLog {
		log = os.Stdout
	}
	for seed := *firstSeed; seed < *firstSeed+breadth.Of[uint64](1, 4); seed++ {
		err := sim.Run(seed, func(w *sim.World) {
			b := newBusySite(w, draw(w), log)
			b.pass("warming up", 2)
			t.Logf("seed %d: %+v\n%v", seed, b.busyPlan, b.pass("before", 3))
			scene(b)
			b.require(b.pass("afterwards", 2), 0.99, peakLongest/2, 1)
			b.quiet = true
			b.await("storing and counting every point", 10*time.Second, b.countAll)
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// require fails the run if a quantile of a phase's waits is over a limit, or it had more elections than were needed.
func (b *busySite) require(p phase, quantile float64, limit time.Duration, elections int) {
	if *censusLog {
		fmt.Print(p)
	}
	b.Go(func() {
		// A request that is still open counts until now, so the verdict waits until it has passed the limit.
		if b.Sleep(limit + time.Millisecond); p.wait(quantile) > limit || p.elections > elections {
			b.Fail(fmt.Errorf("the limits are %v and %d elections: %v", limit, elections, p))
		}
	})
}

// requireAboutASecond allows a few requests a little more, since these stores are several times as slow as any real one.
func (b *busySite) requireAboutASecond(p phase, elections int) {
	b.require(p, 0.99, peakLongest, elections)
	b.require(p, 1, peakLongest*5/4, elections)
}

// countAll returns nil if every request has been stored, and the cluster has just their points.
func (b *busySite) countAll() error {
	b.Sleep(2 * peakGate)
	var want, got int64
	for _, r := range b.sent {
		if want += int64(r.points); r.took == 0 {
			return fmt.Errorf("a request that was due at %v is not stored", r.due)
		}
	}
	h := b.routerHosts[0]
	err := b.ask(h, func() error {
		all := plan.Plan{Scan: point.Selector{From: b.Now() - int64(time.Hour), To: b.Now()}, Terms: plan.Terms{Timeout: readTimeout}}
		answer, err := h.reader.Run(context.Background(), all.Grouped(plan.Group{Step: time.Hour}, plan.Summary{}))
		_, err = rowsOf(answer, err, func(rows *query.Rows, i int) { got += rows.Counts[i] })
		return err
	})
	if err == nil && got != want {
		b.Fail(fmt.Errorf("lost or doubled: %d points were acknowledged, and %d are read", want, got))
	}
	return err
}

// catchUp returns once a phase's requests are stored, and a second has had no wait beyond the gate.
func (b *busySite) catchUp(behind phase, limit time.Duration) {
	b.await("catching up", limit, func() error {
		p := b.pass("catching up", 1)
		if p.wait(0.99) > peakGate || slices.ContainsFunc(behind.requests(), func(r *sentRequest) bool { return r.took == 0 }) {
			return fmt.Errorf("%v", p)
		}
		return nil
	})
}

func (b *busySite) leadsOf(h *host) (leads int) {
	for _, r := range h.node.Host.Replicas() {
		if r.Leads() != 0 {
			leads++
		}
	}
	return leads
}

func anyPeak(w *sim.World) busyPlan { return drawPeak(w, breadth.Of(3, pick(w, 3, 6)), 6) }

func TestAStolenCoreCostsAboutASecondAtThePeak(t *testing.T) {
	atThePeak(t, anyPeak, func(b *busySite) {
		victim := pick(b.World, b.with(cluster.Store)...)
		core, leads := victim.machine.Core, b.leadsOf(victim)
		before := *core
		core.Stolen, core.Shared = 0.75, b.Chance(0.5)
		b.requireAboutASecond(b.pass("stolen", 8), leads+1) // An heir may pass on one of its own.
		core.Stolen, core.Shared = before.Stolen, false
		b.require(b.pass("given back", 4), 1, peakLongest, leads)
	})
}

// Upkeep takes the time that the other stores would have idle, so none seems to have room for another lead.
func TestAStolenCoreCostsAboutASecondThoughUpkeepFillsTheOthers(t *testing.T) {
	breadth.FullOnly(t, "each seed takes 3 s")
	draw := func(w *sim.World) busyPlan {
		p := drawPeak(w, 3, 8)
		p.scattered, p.slowHosts, p.upkeep = true, 1, 0.1
		return p
	}
	atThePeak(t, draw, func(b *busySite) {
		victim := pick(b.World, b.with(cluster.Store)...)
		core, leads := victim.machine.Core, b.leadsOf(victim)
		core.Stolen, core.Shared = 0.75, b.Chance(0.5)
		b.requireAboutASecond(b.pass("stolen", 4), 2*leads) // The spare may win first.
	})
}

// This is the same case with a tighter limit. About one run in twenty waits for over a second,
// as when the victim's ticks come late. So it is most runs that must not.
func TestAStolenCoreCostsUnderASecondThoughUpkeepFillsTheOthers(t *testing.T) {
	breadth.FullOnly(t, "each seed takes 3 s")
	const seeds = 7
	var missed []string
	for seed := *firstSeed; seed < *firstSeed+seeds; seed++ {
		err := sim.Run(seed, func(w *sim.World) {
			plan := drawPeak(w, 3, 8)
			plan.scattered, plan.slowHosts, plan.upkeep = true, 1, 0.1
			b := newBusySite(w, plan, nil)
			b.pass("before", 4)
			core := pick(w, b.with(cluster.Store)...).machine.Core
			core.Stolen, core.Shared = 0.75, w.Chance(0.5)
			struck := b.pass("struck", 3)
			if b.Sleep(peakLongest); struck.wait(1) > peakLongest || struck.refused() > 0 {
				missed = append(missed, fmt.Sprintf("seed %d: %v", seed, struck))
			}
			b.quiet = true
			b.await("storing and counting every point", recoveryLimit, b.countAll)
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	if len(missed) > seeds/2 {
		t.Error(missed)
	}
}

func TestAnOverloadOfAllStoresMovesNoLeadAtThePeak(t *testing.T) {
	breadth.FullOnly(t, "each seed takes 20 s")
	atThePeak(t, anyPeak, func(b *busySite) {
		b.surge = pick(b.World, 2.0, 3, 5)
		surge := b.pass("surge", 4)
		b.surge = 0.2
		if surge.elections > 0 {
			b.Fail(fmt.Errorf("a lead has moved: %v", surge))
		}
		b.catchUp(surge, recoveryLimit)
		b.surge = 1
	})
}

func TestAZoneLeavesAndReturnsAtThePeak(t *testing.T) {
	draw := func(w *sim.World) busyPlan { return drawPeak(w, breadth.Of(3, pick(w, 3, 6)), 8) }
	atThePeak(t, draw, func(b *busySite) {
		zone, mend := b.cutZone()
		leads := 0
		for _, h := range b.with(cluster.Store) {
			if h.Zone == zone {
				leads += b.leadsOf(h)
			}
		}
		// A sender beyond the cut first has to find that out. Each lead may take two elections, if the spare wins the first.
		b.require(b.pass("cut", 6), 1, 2*peakLongest, 3*leads)
		mend()
		back := b.pass("return", 15)
		refusedElsewhere := func(r *sentRequest) bool {
			return slices.ContainsFunc(r.refusedBy, func(h *host) bool { return h.Zone != zone })
		}
		if b.require(back, 1, peakLongest, 2*leads); slices.ContainsFunc(back.requests(), refusedElsewhere) {
			b.Fail(fmt.Errorf("requests were refused: %v", back))
		}
		b.await("becoming whole", recoveryLimit, b.whole)
	})
}

func TestSendersCatchUpAfterAStopOfAllNodesAtThePeak(t *testing.T) {
	breadth.FullOnly(t, "each seed takes half a minute")
	atThePeak(t, anyPeak, func(b *busySite) {
		groups := len(b.routerHosts[0].node.Agent.View().Groups)
		b.stopAll(time.Second)
		starting := b.pass("starting", 8)
		if starting.elections > 2*groups {
			b.Fail(fmt.Errorf("there was a storm of elections: %v", starting))
		}
		// The routers' first credit is a number of points, which takes these stores six times as long as any real one.
		b.catchUp(starting, 30*time.Second)
	})
}

func TestRoutersRestartBesideARetiringStoreAtThePeak(t *testing.T) {
	breadth.FullOnly(t, "each seed takes 20 s")
	draw := func(w *sim.World) busyPlan {
		const stores, routers = 6, 9
		p := drawPeak(w, stores, 8)
		p.routers, p.requests = routers, p.requests*float64(p.routers)/routers*(stores-1)/stores
		return p
	}
	atThePeak(t, draw, func(b *busySite) {
		restarting, through := b.routerHosts[1:4], b.routerHosts[0]
		for _, h := range restarting {
			b.takeDown(h, false)
		}
		b.require(b.pass("without the routers", 2), 1, peakLongest, 0)
		for _, h := range restarting {
			h.keptDown--
		}
		retiring := pick(b.World, b.with(cluster.Store)...)
		leads := cmp.Or(b.leadsOf(retiring), 1)
		b.check(through.Name, b.ask(through, func() error { return through.node.Agent.Retire(retiring.Name) }))
		b.requireAboutASecond(b.pass("retiring", 10), 3*leads)
	})
}
