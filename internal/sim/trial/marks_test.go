package trial

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// A leader saves the mark on a follower's acknowledgment with its next entry. So it is sure to expose a disk that has forgotten two
// writes. One that has forgotten only the last may go unnoticed, and must then do no harm.
func TestTheStoreThatSharedALastWriteExposesTheOthersOldDisk(test *testing.T) {
	for _, writes := range []int{1, 2} {
		stage(test, salvageWindow, false, func(r *ruin) {
			old, away := r.stores[1], r.stores[2]
			r.writeOnce()
			disk := old.node.Host.Disk()
			r.takeDown(away, true)
			whole := r.forgetLastWrite(func() {
				for range writes {
					r.writeOnce()
				}
			})
			old.keptDown++
			whole.keptDown--
			r.forgetLastAcks()
			r.Sleep(2 * time.Second)
			old.keptDown--
			away.keptDown--
			for range 50 {
				r.Sleep(200 * time.Millisecond)
				r.requireServed(0)
			}
			if writes > 1 && old.node.Host.Disk() == disk {
				test.Error("the old disk has kept its identity")
			}
		})
	}
}

// It would otherwise be found out at its next start, long after it had caught up, and perhaps just as another disk went back.
func TestAnOldDiskThatOnlyControlHasSeenIsExposedWhenControlReturns(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		stores := t.with(cluster.Store)
		old, disk, image := stores[0], stores[0].node.Host.Disk(), stores[0].machine.Disk.Copy()
		mend := t.sever(stores[:1], stores[1:])
		old.process.Kill()
		t.Sleep(2 * witnessTime)
		mendControl := t.isolate(t.with(cluster.Control))
		t.alter(old, func(d *sim.Disk) { d.Restore(image) })
		mend()
		t.Sleep(2 * witnessTime)
		mendControl()
		if t.Sleep(2 * witnessTime); old.node.Host.Disk() == disk {
			test.Error("the old disk has kept its identity")
		}
	})
}

// The first old disk has long caught up when control exposes it, but its replicas are set aside as unsound. A loss cannot be ruled out then.
func TestAnOldDiskThatIsExposedLateAndASecondOneAreNoProvenLoss(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		stores, router := t.with(cluster.Store), t.with(cluster.Router)[0]
		t.await("a write", recoveryLimit, t.writeEverywhere)
		image := stores[0].machine.Disk.Copy()
		mend := t.sever(stores[:1], stores[1:])
		stores[0].process.Kill()
		t.Sleep(2 * witnessTime)
		mendControl := t.isolate(t.with(cluster.Control))
		t.alter(stores[0], func(d *sim.Disk) { d.Restore(image) })
		mend()
		t.Sleep(2 * witnessTime)
		image = stores[1].machine.Disk.Copy()
		t.restart(stores[1:2], 0) // so that its peers see it get further
		t.Sleep(2 * witnessTime)
		t.alter(stores[1], func(d *sim.Disk) { d.Restore(image) })
		t.onEvent = func(*host) { clear(t.elected) } // A rebuilt group counts its terms anew.
		mendControl()
		t.Sleep(recoveryLimit)
		if lost := t.routersView().Lost(everything()); slices.ContainsFunc(lost, func(s cluster.LostSpan) bool { return s.Proven }) {
			test.Errorf("no point is missing, and a loss is called proven: %+v", lost)
		}
		t.check(router.Name, t.requestRecovery(router, cluster.RecoverRequest{AcceptLoss: true}))
		t.await("serving everything", recoveryLimit, t.readAll)
	})
}

// putTwoDisksBackUnseen has the first two stores forget a write that the third has missed, while control is cut off.
func (t *trial) putTwoDisksBackUnseen() (mend func()) {
	stores, router := t.with(cluster.Store), t.with(cluster.Router)[0]
	t.await("a first write", recoveryLimit, t.writeEverywhere)
	t.cold.Failure = 1                           // so that no manifest tells of the next
	old := []*host{stores[0], stores[1], router} // The router is the groups' witness.
	var images []sim.Image
	for _, h := range old {
		images = append(images, h.machine.Disk.Copy())
	}
	t.takeDown(stores[2], true)
	t.Sleep(3 * time.Second)
	t.await("a write", recoveryLimit, t.writeEverywhere)
	t.Sleep(2 * witnessTime)
	mend = t.isolate(t.with(cluster.Control))
	t.onEvent = func(*host) { clear(t.elected) } // The old disks count their terms anew.
	for i, h := range old {
		t.takeDown(h, true)
		h.machine.Disk.Restore(images[i])
	}
	for _, h := range append(old, stores[2]) {
		h.keptDown--
	}
	t.Sleep(4 * witnessTime)
	return mend
}

func (t *trial) declaresLoss() bool { return len(t.groupOf(t.meters[0]).Losses) > 0 }

// The nodes report their new boots to control before they ask it again how far it had seen their disks get.
func TestTwoOldDisksThatOnlyControlHasSeenShowALossWhenControlReturns(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		mend := t.putTwoDisksBackUnseen()
		mend()
		if t.Sleep(6 * witnessTime); !t.declaresLoss() {
			test.Error("no loss is declared")
		}
	})
}

// The first disk's replicas are made anew from the second's before control can expose that too.
func TestTwoOldDisksShowALossThoughOneReachesControlMuchLater(test *testing.T) {
	for name, meanwhile := range map[string]func(*trial, *host){
		"it runs on":       func(*trial, *host) {},
		"it restarts":      func(t *trial, second *host) { t.takeDown(second, true); t.Sleep(time.Second); second.keptDown-- },
		"control restarts": func(t *trial, _ *host) { t.restart(t.with(cluster.Control), 0); t.Sleep(4 * witnessTime) },
	} {
		test.Run(name, func(test *testing.T) { exposeOneByOne(test, meanwhile) })
	}
}

func exposeOneByOne(test *testing.T, meanwhile func(_ *trial, second *host)) {
	play(test, controlApart(3), func(t *trial) {
		second := t.with(cluster.Store)[1]
		mend := t.putTwoDisksBackUnseen()
		disk := second.node.Host.Disk()
		mendSecond := t.sever([]*host{second}, t.with(cluster.Control))
		mend()
		t.Sleep(4 * witnessTime)
		meanwhile(t, second)
		mendSecond()
		if t.Sleep(6 * witnessTime); second.node.Host.Disk() == disk {
			test.Error("the second old disk has kept its identity")
		}
		if !t.declaresLoss() {
			test.Error("no loss is declared")
		}
	})
}

// Only control's leader has seen the disks get further, and it is away. The first is never exposed, since it is lost.
func TestTwoOldDisksShowALossThoughOneIsReplacedBeforeTheOtherIsExposed(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		stores, observer := t.with(cluster.Store), t.putTwoDisksBackWhileTheirObserverIsAway()
		t.lose(stores[0])
		t.addHost("", cluster.Store)
		t.Sleep(2 * witnessTime)
		router := t.with(cluster.Router)[0]
		t.insist(router, "retiring the first", func() error { return router.node.Agent.Retire(stores[0].Name) })
		if t.Sleep(10 * witnessTime); t.routersView().HoldsReplica(stores[0].Name) || t.declaresLoss() {
			t.Fail(errors.New("the first was not replaced unseen"))
		}
		observer.keptDown--
		if t.Sleep(6 * witnessTime); !t.declaresLoss() {
			test.Error("no loss is declared")
		}
	})
}

// The second disk goes back only once the first is mended. It too is exposed only after it has run.
func TestAnOldDiskAfterAnotherWasMendedShowsNoLoss(test *testing.T) {
	test.Run("all observers answer", func(test *testing.T) { goBackAfterAMending(test, false) })
	test.Run("a member of control is away", func(test *testing.T) { goBackAfterAMending(test, true) })
}

func goBackAfterAMending(test *testing.T, oneAway bool) {
	play(test, controlApart(3), func(t *trial) {
		stores := t.with(cluster.Store)
		if oneAway {
			t.takeDown(t.where(func(h *host) bool { return h.Has(cluster.Control) && h != t.leading(cluster.ControlGroup) })[0], true)
			t.restart(stores[:1], time.Second)
			t.Sleep(2 * witnessTime)
		}
		t.alter(stores[1], (*sim.Disk).Wipe)
		t.Sleep(10 * witnessTime)
		if g := t.groupOf(t.meters[0]); len(g.Members) != 3 || len(g.Unchecked.Disks) > 0 != oneAway {
			test.Errorf("the group is %+v", g)
		}
		old, disk, image := stores[0], stores[0].node.Host.Disk(), stores[0].machine.Disk.Copy()
		mend := t.sever(stores[:1], stores[1:])
		old.process.Kill()
		t.Sleep(2 * witnessTime)
		mendControl := t.isolate(t.with(cluster.Control))
		t.alter(old, func(d *sim.Disk) { d.Restore(image) })
		mend()
		t.Sleep(2 * witnessTime)
		mendControl()
		if t.Sleep(6 * witnessTime); old.node.Host.Exposure().RanOld != disk {
			test.Error("the old disk was not exposed late")
		}
		t.check("every node", t.noLossDeclared())
	})
}
