package trial

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestControlOnOldDisksWaitsForTheStoresThatKnowBetter(test *testing.T) {
	for name, c := range map[string]struct {
		stores, putBack int
		// away is what the router does before the change, and back what it does after the power cut.
		away, back func(t *trial, router *host)
		// early is set if it stops just after the disks are copied.
		early bool
	}{
		"the router has lost its disk":  {stores: 4, putBack: 3, back: wipeRouter},
		"most stores are away":          {stores: 6, putBack: 3, back: wipeRouter},
		"the third member is away":      {stores: 4, putBack: 2, back: wipeRouter},
		"the router has the newer view": {stores: 4, putBack: 3},
		"the router has lost its view":  {stores: 4, putBack: 3, back: spoilView},
		"the router stopped early":      {stores: 4, putBack: 3, early: true},
		"the router was down":           {stores: 4, putBack: 3, away: func(t *trial, router *host) { t.takeDown(router, true); t.Sleep(5 * time.Second) }},
	} {
		test.Run(name, func(test *testing.T) {
			play(test, controlOnStores(c.stores, 2), func(t *trial) {
				members, router, writer := t.hosts[:c.putBack], t.hosts[c.stores], t.hosts[c.stores+1]
				t.Sleep(2 * time.Second)
				if !c.early {
					t.retireForGood(writer)
					writer = t.hosts[3]
				}
				if c.away != nil {
					c.away(t, router)
				}
				var images []sim.Image
				for _, h := range members {
					images = append(images, h.machine.Disk.Copy())
				}
				if c.early {
					t.takeDown(router, true)
				}
				t.await("moving a partition", 20*time.Second, func() error { return t.move(writer, t.meters[0]) })
				t.Sleep(6 * time.Second)
				version, cut := writer.node.Agent.View().Timeline.Version(), t.Now()
				for _, h := range t.hosts {
					t.takeDown(h, true)
				}
				for i, h := range members {
					h.machine.Disk.Restore(images[i])
					h.keptDown = 0
				}
				if router.keptDown = 0; c.back != nil {
					c.back(t, router)
				}
				t.Sleep(80 * time.Second)
				if horizon := members[0].node.Agent.View().Clock.Horizon; time.Duration(horizon-cut) > t.settings.Lead {
					t.Fail(errors.New("control has gone on with no witness"))
				}
				t.requireAllGoOn(version)
			})
		})
	}
}

func TestControlOnOldDisksWaitsIfOnlyTheColdStoreKnowsBetter(test *testing.T) {
	// A fifth store is outside control, and no witness if it was put back too.
	for _, stores := range []int{4, 5} {
		play(test, controlOnStores(stores, 1), putBackAllButTheFourth, func(s *cluster.Settings) { s.LateWindow = 10 * time.Second })
	}
}

func putBackAllButTheFourth(t *trial) {
	old := slices.Concat(t.hosts[:3], t.hosts[4:])
	meter, version := t.forgetMove(old, t.hosts[3], 30)
	cut := t.Now()
	for _, h := range old {
		h.keptDown = 0
	}
	t.requireNoWriteFor(78*time.Second, meter)
	if t.hosts[0].node.Agent.View().Clock.Horizon > cut {
		t.Fail(errors.New("control has gone on"))
	}
	t.requireAllGoOn(version)
}

// forgetMove moves a meter out of a group that has no replica on witness, and writes for some seconds. It then stops all nodes, and puts
// back the disks of old from before the move. It returns the meter and the scheme.
func (t *trial) forgetMove(old []*host, witness *host, seconds int) (string, timeline.Version) {
	t.Sleep(2 * time.Second)
	var images []sim.Image
	for _, h := range old {
		images = append(images, h.machine.Disk.Copy())
	}
	router, view := t.with(cluster.Router)[0], t.routersView()
	meter := t.meters[slices.IndexFunc(t.meters, func(meter string) bool {
		members := view.Groups[view.Timeline.Place([]byte(meter), t.Now()).Group].Members
		return !slices.ContainsFunc(members, func(m cluster.Member) bool { return m.Node == witness.Name })
	})]
	t.await("moving a partition", 20*time.Second, func() error { return t.move(router, meter) })
	for range seconds {
		t.await("writing", 15*time.Second, t.writeEverywhere)
		t.Sleep(time.Second)
	}
	version := t.routersView().Timeline.Version()
	for _, h := range t.hosts {
		t.takeDown(h, true)
	}
	for i, h := range old {
		h.machine.Disk.Restore(images[i])
	}
	clear(t.elected) // Terms recur once a majority has forgotten them.
	return meter, version
}

// writeLive writes a meter's point of this moment.
func (t *trial) writeLive(meter string) error {
	router := t.with(cluster.Router)[0]
	return t.ask(router, func() error { return t.write(router, []line{{entry: t.newPoint(meter, t.Now())}}) })
}

func (t *trial) requireNoWriteFor(span time.Duration, meter string) {
	t.Sleep(2 * time.Second)
	for end := t.Elapsed() + span; t.Elapsed() < end; t.Sleep(250 * time.Millisecond) {
		if t.writeLive(meter) == nil {
			t.Fail(errors.New("misplaced: a point was acknowledged in a partition that has ended"))
		}
	}
}

// retireForGood leaves a router out of the count.
func (t *trial) retireForGood(router *host) {
	t.retire(router)
	t.lose(router)
	t.Sleep(5 * time.Second)
}

// wipeRouter has it take control's old view, and then start again with that on its disk.
func wipeRouter(t *trial, router *host) {
	router.machine.Disk.Wipe()
	t.Sleep(5 * time.Second)
	t.restart([]*host{router}, time.Second)
}

// spoilView does the same to a router that keeps the rest of its folder.
func spoilView(t *trial, router *host) {
	router.machine.Disk.FlipBit("view", 0)
	t.Sleep(5 * time.Second)
	t.restart([]*host{router}, time.Second)
}

// requireAllGoOn starts every node. None may stop, and all must end up with a scheme.
func (t *trial) requireAllGoOn(version timeline.Version) {
	clear(t.elected) // Terms recur once a majority has forgotten them.
	t.onEvent = func(*host) { clear(t.elected) }
	for _, h := range t.hosts {
		h.keptDown = 0
	}
	t.await("becoming whole", recoveryLimit, t.whole)
	if i := slices.IndexFunc(t.hosts, func(h *host) bool { return !h.gone && h.node.Agent.View().Timeline.Version() < version }); i >= 0 {
		t.Fail(fmt.Errorf("%s lacks scheme %d", t.hosts[i].Name, version))
	}
}

func TestAnOperatorEndsControlsWaitWhenNoWitnessIsLeft(test *testing.T) {
	play(test, controlOnStores(4, 1), func(t *trial) {
		t.lose(t.hosts[3:]...)
		t.restart(t.hosts[:3], time.Second)
		router := t.addHost("", cluster.Router)
		t.Sleep(20 * time.Second)
		t.check(router.Name, t.goOnWithout(router, t.hosts[3].Name))
		t.await("writing", 15*time.Second, t.writeEverywhere)
		t.check(router.Name, t.readAll())
	})
}

func TestControlOnDisksFromBeforeItsMembersWereReplacedRebuildsItself(test *testing.T) {
	for _, replaced := range []int{2, 3} {
		play(test, controlApart(3), func(t *trial) {
			members, router := t.with(cluster.Control), t.with(cluster.Router)[0]
			var images []sim.Image
			for _, h := range members {
				images = append(images, h.machine.Disk.Copy())
			}
			for _, h := range members[:replaced] {
				t.alter(h, (*sim.Disk).Wipe)
				t.Sleep(5 * time.Second)
				t.await("becoming whole", recoveryLimit, t.whole)
			}
			t.check(router.Name, t.move(router, t.meters[0]))
			for i, h := range members {
				t.takeDown(h, true)
				h.machine.Disk.Restore(images[i])
			}
			t.requireAllGoOn(t.routersView().Timeline.Version())
			t.check(router.Name, t.readAll())
		})
	}
}
