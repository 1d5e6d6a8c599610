package trial

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// regrow loses some stores, has an operator go on without them, and replaces them. It returns the survivor's disk from before the
// recovery, and from when it was the only voter.
func (t *trial) regrow(survivor *host, lost ...*host) (before, alone sim.Image) {
	router := t.with(cluster.Router)[0]
	before = survivor.machine.Disk.Copy()
	t.lose(lost...)
	var names []string
	for _, h := range lost {
		names = append(names, h.Name)
	}
	t.Sleep(5 * time.Second)
	t.await("recovering", recoveryLimit, func() error { return errors.Join(t.goOnWithout(router, names...), t.writeEverywhere()) })
	alone = survivor.machine.Disk.Copy()
	t.control = slices.Clone(t.control)
	for _, h := range lost[:2] {
		if successor := t.addHost("", h.Roles...); h.Has(cluster.Control) {
			t.control[slices.Index(t.control, h.Name)] = successor.Name
		}
	}
	if survivor.Has(cluster.Control) {
		t.restart([]*host{survivor}, time.Second)
	}
	t.await("growing", recoveryLimit, func() error {
		for _, g := range t.routersView().Groups {
			if r := survivor.node.Host.Replica(g.ID); g.Has(survivor.Name) && (r == nil || len(r.Voters()) < 3) {
				return fmt.Errorf("%s has too few voters", g.Name())
			}
		}
		return nil
	})
	t.awaitRecords()
	return before, alone
}

// returnAlone takes a write, and puts a store's disk back in a power cut. Nothing may be served until the other stores are back.
// Control's own nodes, but for the leader that has seen how far the disk got, start at once if withControl is set.
func (t *trial) returnAlone(old *host, image sim.Image, withControl bool) {
	router, lines, leader := t.with(cluster.Router)[0], t.liveLines(), t.leading(cluster.ControlGroup)
	t.await("a write", recoveryLimit, func() error { return t.send(router, lines) })
	var later []*host
	for _, h := range t.where(func(*host) bool { return true }) {
		if t.takeDown(h, true); h == old || h == router || withControl && !h.Has(cluster.Store) && h != leader {
			h.keptDown--
		} else {
			later = append(later, h)
		}
	}
	old.machine.Disk.Restore(image)
	for range 60 {
		t.Sleep(250 * time.Millisecond)
		for _, g := range t.routersView().GroupsOf(old.Name) {
			if t.leading(g.ID) == old {
				t.Fail(fmt.Errorf("the old disk leads %s alone", g.Name()))
			}
		}
	}
	for _, h := range later {
		h.keptDown--
	}
	t.await("serving everything", recoveryLimit, func() error { return errors.Join(t.writeEverywhere(), t.readAll()) })
}

func TestAnOldDiskFromWhenItWasTheOnlyVoterDoesNotLeadAlone(test *testing.T) {
	for name, layout := range map[string]shape{"control apart": controlApart(3), "control on stores": controlOnStores(3, 1)} {
		test.Run(name, func(test *testing.T) {
			play(test, layout, func(t *trial) {
				stores := t.with(cluster.Store)
				_, alone := t.regrow(stores[0], stores[1:]...)
				t.returnAlone(stores[0], alone, false)
			})
		})
	}
}

func TestAnOldDiskThatInheritsAgainDoesNotLeadAlone(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		stores := t.with(cluster.Store)
		before, _ := t.regrow(stores[0], stores[1:]...)
		t.returnAlone(stores[0], before, true)
	})
}

func TestAnOldDiskThatFoundsAGroupAgainDoesNotLeadAlone(test *testing.T) {
	inWorld(test, func(w *sim.World) {
		t := shapedTrial(w, nil, controlApart(3), func(s *cluster.Settings) { s.Autopilot = false })
		stores, newcomer := t.with(cluster.Store), t.addHost("", cluster.Store)
		t.Sleep(5 * time.Second)
		before, _ := t.regrow(newcomer, stores...)
		t.check("the operator", t.requestRecovery(t.anyRouter(), cluster.RecoverRequest{AcceptLoss: true}))
		t.returnAlone(newcomer, before, true)
	})
}

func TestAnOldDiskOfAControlThatGrewMakesNoSecondControl(test *testing.T) {
	for name, c := range map[string]struct{ told, isolated bool }{
		"it is given the new addresses":    {told: true, isolated: true},
		"the stores tell it at once":       {},
		"the stores tell it once it leads": {isolated: true},
	} {
		test.Run(name, func(test *testing.T) {
			play(test, slices.Concat(nodes(1, cluster.Control), nodes(3, cluster.Store), nodes(1, cluster.Router)), func(t *trial) {
				first, incarnation := t.hosts[0], t.routersView().Incarnation
				image, side := first.machine.Disk.Copy(), slices.Clone(t.hosts)
				added := []*host{t.addHost("", cluster.Control), t.addHost("", cluster.Control)}
				t.control = []string{first.Name, added[0].Name, added[1].Name}
				t.restart(side[:1], time.Second)
				t.Sleep(10 * time.Second)
				t.await("growing", recoveryLimit, t.whole)
				if !c.told { // The flag is put back with the disk.
					t.control = t.control[:1]
				}
				t.takeDown(first, true)
				t.Sleep(3 * time.Second)
				mend := t.sever(side, added)
				first.machine.Disk.Restore(image)
				if first.keptDown--; c.isolated {
					if !c.told {
						t.onEvent = func(*host) { clear(t.elected) } // It wins a term that another has won, though it then issues nothing.
					}
					reconnect := t.sever(side[:1], side[1:])
					t.Sleep(10 * time.Second)
					reconnect()
				}
				if t.Sleep(15 * time.Second); t.leading(cluster.ControlGroup) == first {
					t.Fail(errors.New("the old disk leads a second control"))
				}
				mend()
				if t.requireAllServed(); t.routersView().Incarnation != incarnation {
					t.Fail(errors.New("control has begun another incarnation"))
				}
			})
		})
	}
}

func TestTheOnlySurvivorOfControlSaysWhatItWaitsForAfterARestart(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		router, lost := t.with(cluster.Router)[0], []string{t.hosts[1].Name, t.hosts[2].Name}
		goOn := func() error { return errors.Join(t.goOnWithout(router, lost...), t.writeEverywhere(), t.readAll()) }
		t.lose(t.hosts[1:3]...)
		t.await("recovering", recoveryLimit, goOn)
		t.restart(t.hosts[:1], time.Second)
		t.Sleep(10 * time.Second)
		t.requireProblem("awaiting_proof", "`wattshed recover --without "+lost[0]+","+lost[1]+"`")
		t.await("recovering again", recoveryLimit, goOn)

		t.control = t.control[:1]
		t.restart(t.hosts[:1], time.Second)
		t.await("going on with no other address to ask", 20*time.Second, func() error { return errors.Join(t.writeEverywhere(), t.readAll()) })
		t.check("every node", t.noLossDeclared())
	})
}

func TestTheOnlySurvivorOfControlRestartsOnTheWordOfAllStores(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router := t.with(cluster.Router)[0]
		t.lose(t.hosts[1:3]...)
		t.await("recovering", recoveryLimit, func() error { return t.goOnWithout(router, t.hosts[1].Name, t.hosts[2].Name) })
		t.Sleep(100 * time.Millisecond)
		t.restart(t.hosts[:1], time.Second)
		t.await("moving a range", 15*time.Second, func() error { return t.move(router, t.meters[0]) })
	})
}

// The first stores could be down while control grows. Nothing but the flag would then tell an old disk of it.
func TestALoneControlGainsOnlyMembersThatItsFlagNames(test *testing.T) {
	play(test, slices.Concat(nodes(1, cluster.Control), nodes(3, cluster.Store), nodes(1, cluster.Router)), func(t *trial) {
		first, router, incarnation := t.hosts[0], t.with(cluster.Router)[0], t.routersView().Incarnation
		voters := func() int { return len(first.node.Host.Replica(cluster.ControlGroup).Voters()) }
		image, side := first.machine.Disk.Copy(), slices.Clone(t.hosts)
		added := []*host{t.addHost("", cluster.Control), t.addHost("", cluster.Control), t.addHost("", cluster.Store)}
		if t.Sleep(15 * time.Second); voters() != 1 {
			t.Fail(errors.New("control has members that its flag does not name"))
		}
		t.requireProblem("control_unnamed", "Restart "+first.Name)
		for _, h := range side[1:] {
			t.takeDown(h, true)
		}
		t.control = []string{first.Name, added[0].Name, added[1].Name}
		t.restart(side[:1], time.Second)
		for _, h := range side[1:3] { // A control that has restarted waits for half of the stores.
			h.keptDown--
		}
		if t.Sleep(30 * time.Second); voters() != 3 {
			t.Fail(errors.New("control has not grown"))
		}
		t.takeDown(first, true)
		for _, h := range side[1:3] {
			t.takeDown(h, true)
		}
		mend := t.sever(side, added)
		first.machine.Disk.Restore(image)
		for _, h := range side {
			h.keptDown--
		}
		for range 25 {
			if t.Sleep(time.Second); first.up() && first.node.Host.Replica(cluster.ControlGroup) != nil && first.node.Host.Replica(cluster.ControlGroup).Leads() != 0 {
				t.Fail(errors.New("the old disk runs a second control"))
			}
		}
		mend()
		t.await("serving everything", recoveryLimit, t.serveAll)
		if router.node.Agent.View().Incarnation != incarnation {
			t.Fail(errors.New("control has begun another incarnation"))
		}
	})
}

// The node was the whole cluster, so no other is bound to tell it.
func TestALoneControlThatIsPutBackWithItsFlagLearnsFromTheColdStoreThatItHasGrown(test *testing.T) {
	play(test, nodes(1, cluster.Control, cluster.Store, cluster.Router), func(t *trial) {
		first, at := t.hosts[0], t.Now()
		t.writeKept(first, "load", at)
		t.Sleep(5 * time.Second)
		image := first.machine.Disk.Copy()
		added := []*host{t.addHost("", cluster.Control), t.addHost("", cluster.Control)}
		t.control = []string{first.Name, added[0].Name, added[1].Name}
		t.restart(t.hosts[:1], time.Second)
		t.Sleep(20 * time.Second)
		if t.readsAreFlagged(first, at) || len(first.node.Host.Replica(cluster.ControlGroup).Voters()) != 3 {
			t.Fail(errors.New("control has not grown, or doubts its own growth"))
		}
		t.control = t.control[:1]
		t.takeDown(first, true)
		t.sever(t.hosts[:1], added)
		first.machine.Disk.Restore(image)
		clear(t.elected) // Terms recur once they are forgotten.
		first.keptDown--
		t.Sleep(3 * time.Second)
		t.requireProblem("orders_in_doubt")
		if !t.readsAreFlagged(first, at) {
			t.Fail(errors.New("the old disk answers as if it were the whole cluster"))
		}
		t.requireProblem("control_waits", "`wattshed recover --control`")
		horizon := first.node.Agent.View().Clock.Horizon
		if t.Sleep(30 * time.Second); first.node.Agent.View().Clock.Horizon != horizon || t.move(first, "kept") == nil {
			t.Fail(errors.New("the old disk runs a second control"))
		}
		t.lose(added...)
		t.check("the recovery", t.askRecovery(first, cluster.ControlGroup))
		t.await("a write", recoveryLimit, t.writeEverywhere)
	}, func(s *cluster.Settings) { s.Replicas = 1 })
}
