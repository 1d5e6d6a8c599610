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

// putTwoDisksBackWhileTheirObserverIsAway returns the member of control that alone has seen them get further. It is kept down.
func (t *trial) putTwoDisksBackWhileTheirObserverIsAway() (observer *host) {
	observer = t.leading(cluster.ControlGroup)
	mend := t.putTwoDisksBackUnseen()
	t.takeDown(observer, true)
	mend()
	t.Sleep(4 * witnessTime)
	return observer
}

func (t *trial) requireOneLossInEachGroup() {
	for _, g := range t.routersView().Groups[1:] {
		if len(g.Losses) != 1 {
			t.Fail(fmt.Errorf("%s has the losses %+v", g.Name(), g.Losses))
		}
	}
}

func TestASurvivorThatProvesOldAfterItsGroupWasRebuiltShowsALoss(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		stores, router := t.with(cluster.Store), t.with(cluster.Router)[0]
		observer := t.putTwoDisksBackWhileTheirObserverIsAway()
		t.lose(stores[1:]...)
		t.Sleep(2 * witnessTime)
		t.check(router.Name, t.goOnWithout(router, stores[1].Name, stores[2].Name))
		for _, lost := range stores[1:] {
			t.addHost("", cluster.Store)
			t.insist(router, "retiring a store", func() error { return router.node.Agent.Retire(lost.Name) })
		}
		if t.Sleep(15 * witnessTime); len(t.groupOf(t.meters[0]).Staying()) != 3 || t.declaresLoss() {
			t.Fail(fmt.Errorf("the group has not grown unseen: %+v", t.groupOf(t.meters[0])))
		}
		observer.keptDown--
		t.Sleep(6 * witnessTime)
		t.requireOneLossInEachGroup()
	})
}

// Control only begins to replace the first. It next hears that this is done, and that the second has been exposed.
func TestTwoOldDisksShowALossThoughOneIsReplacedAndTheOtherExposedWithoutControl(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		stores, router := t.with(cluster.Store), t.with(cluster.Router)[0]
		observer := t.putTwoDisksBackWhileTheirObserverIsAway()
		others := t.where(func(h *host) bool { return h.Has(cluster.Control) && h != observer })
		group, disk := t.groupOf(t.meters[0]).ID, stores[1].node.Host.Disk()
		first := t.groupOf(t.meters[0]).Members[slices.IndexFunc(t.groupOf(t.meters[0]).Members, func(m cluster.Member) bool { return m.Node == stores[0].Name })]
		t.lose(stores[0])
		spare := t.addHost("", cluster.Store)
		t.Sleep(2 * witnessTime)
		t.insist(router, "retiring the first", func() error { return router.node.Agent.Retire(stores[0].Name) })
		for deadline := t.Elapsed() + recoveryLimit; spare.node.Host.Replica(group) == nil && t.Elapsed() < deadline; {
			t.Sleep(time.Millisecond)
		}
		for _, h := range others {
			t.takeDown(h, true)
		}
		if t.Sleep(4 * witnessTime); slices.Contains(t.leading(group).node.Host.Replica(group).Report().Conf, first.Replica) {
			t.Fail(errors.New("the first has not left"))
		}
		observer.keptDown--
		if t.Sleep(4 * witnessTime); stores[1].node.Host.Exposure().RanOld != disk {
			t.Fail(errors.New("the second was not exposed"))
		}
		for _, h := range others {
			h.keptDown--
		}
		if t.Sleep(10 * witnessTime); len(t.groupOf(t.meters[0]).Losses) != 1 {
			test.Errorf("the losses are %+v", t.groupOf(t.meters[0]).Losses)
		}
	})
}

// Control hears of the new boots, and its answers are lost. It must still know how far the old ones had got.
func TestTwoOldDisksShowALossThoughNodesRestartBeforeControlHasAnswered(test *testing.T) {
	for _, role := range []cluster.Role{cluster.Control, cluster.Store} {
		test.Run(string(role), func(test *testing.T) {
			play(test, controlApart(3), func(t *trial) {
				mend := t.putTwoDisksBackUnseen()
				mendAnswers := t.cutWhere(func(from, to *host) bool { return from.Has(cluster.Control) && to.Has(cluster.Store) })
				mend()
				for range 2 {
					t.Sleep(6 * witnessTime)
					t.restart(t.with(role), time.Second)
				}
				t.Sleep(6 * witnessTime)
				mendAnswers()
				if t.Sleep(10 * witnessTime); !t.declaresLoss() {
					test.Error("no loss is declared")
				}
			})
		})
	}
}

// The member that has left is heard again, and sound, soon after control has learned of the old disk.
func TestOneOldDiskBesideAMemberThatLeftWhileCutOffShowsNoLoss(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		stores, router := t.with(cluster.Store), t.with(cluster.Router)[0]
		old, leaver, observer := stores[0], stores[1], t.leading(cluster.ControlGroup)
		t.awaitRecords()
		disk, image := old.node.Host.Disk(), old.machine.Disk.Copy()
		mend := t.sever(stores[:1], stores[1:])
		old.process.Kill()
		t.Sleep(2 * witnessTime)
		t.takeDown(observer, true)
		t.alter(old, func(d *sim.Disk) { d.Restore(image) })
		mend()
		t.Sleep(4 * witnessTime)
		t.addHost("", cluster.Store)
		mend = t.isolate([]*host{leaver})
		t.Sleep(2 * witnessTime)
		t.insist(router, "retiring a store", func() error { return router.node.Agent.Retire(leaver.Name) })
		if t.Sleep(10 * witnessTime); t.routersView().HoldsReplica(leaver.Name) || old.node.Host.Disk() != disk {
			t.Fail(errors.New("the store has not left while the old disk ran"))
		}
		observer.keptDown--
		for deadline := t.Elapsed() + recoveryLimit; old.node.Host.Exposure().RanOld != disk; t.Sleep(100 * time.Millisecond) {
			if t.Elapsed() > deadline {
				t.Fail(errors.New("the old disk was not exposed late"))
			}
		}
		t.Sleep(3 * time.Second)
		mend()
		t.Sleep(time.Minute)
		t.check("every node", t.noLossDeclared())
	})
}

func TestADiskThatGoesBackAgainWhileItIsMendedShowsNoLoss(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		stores := t.with(cluster.Store)
		t.awaitRecords()
		mendPeers := t.sever(stores[:1], stores[1:]) // so that the mending cannot end
		t.alter(stores[0], (*sim.Disk).Wipe)
		t.Sleep(3 * witnessTime)
		disk, image := stores[0].node.Host.Disk(), stores[0].machine.Disk.Copy()
		t.restart(stores[:1], time.Second) // so that control sees it get further
		t.Sleep(3 * witnessTime)
		mendControl := t.sever(stores[:1], t.with(cluster.Control))
		t.alter(stores[0], func(d *sim.Disk) { d.Restore(image) })
		t.Sleep(2 * witnessTime)
		mendControl()
		if t.Sleep(2 * witnessTime); stores[0].node.Host.Exposure().RanOld != disk {
			t.Fail(errors.New("the old disk was not exposed late"))
		}
		mendPeers()
		t.Sleep(6 * witnessTime)
		t.check("every node", t.noLossDeclared())
	})
}
