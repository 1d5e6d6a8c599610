package trial

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestAStoreThatWasGivenUpReturnsWithAnUnansweredWriteAndNoLossIsDeclared(test *testing.T) {
	play(test, nodes(3, cluster.Control, cluster.Store, cluster.Router), func(t *trial) {
		t.requireNoRefusal(5 * time.Second)
		rest, lost := t.hosts[:2], t.hosts[2]
		mend := t.sever(rest, []*host{lost})
		lost.spawn(func() { _ = t.writeThrough(lost) }) // only this store logs it
		t.Sleep(100 * time.Millisecond)
		t.takeDown(lost, true)
		t.restart(rest, time.Second)
		mend()
		t.Sleep(30 * time.Second)
		t.check(rest[0].Name, t.goOnWithout(rest[0], lost.Name))
		t.await("writing", time.Minute, func() error { return t.writeThrough(rest[0]) })
		lost.keptDown--
		t.requireAllServed()
	})
}

func TestAGroupGoesOnIfTheDiskThatItWasRebuiltFromTurnsOutToBeOld(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		t.requireNoRefusal(5 * time.Second)
		stores := t.with(cluster.Store)
		t.takeDown(stores[1], true)
		t.takeDown(stores[2], true)
		t.Sleep(10 * time.Second)
		image := stores[0].machine.Disk.Copy()
		t.check("a router", t.goOnWithout(t.with(cluster.Router)[0], stores[1].Name, stores[2].Name))
		t.Sleep(3 * time.Second)
		t.alter(stores[0], func(d *sim.Disk) { d.Restore(image) })
		t.await("electing leaders", time.Minute, func() error { return t.allLed(t.routersView().Groups) })
	})
}

func TestStatusNamesTheCommandWhenControlsCopiesAreFromBeforeAChangeOfMembers(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		t.awaitRecords()
		control := t.with(cluster.Control)
		slices.Reverse(control) // so the last is the leader, whom the witnesses' record names
		images := []sim.Image{control[0].machine.Disk.Copy(), control[1].machine.Disk.Copy()}
		t.alter(control[2], (*sim.Disk).Wipe)
		t.Sleep(20 * time.Second)
		for i, h := range control {
			t.takeDown(h, true)
			if h.machine.Disk.Wipe(); i < len(images) {
				h.machine.Disk.Restore(images[i])
			}
		}
		control[2].keptDown--
		t.Sleep(5 * time.Second) // it learns from the nodes that its first replica was removed
		control[0].keptDown--
		control[1].keptDown--
		t.Sleep(20 * time.Second)
		t.requireProblem("awaiting_proof", "`wattshed recover --control`")
		t.check("a router", t.askRecovery(t.with(cluster.Router)[0], cluster.ControlGroup))
		t.requireAllServed()
	})
}

func TestAnEmptyMemberOfControlHearsFromTheNodesBeforeItRecovers(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		control := t.with(cluster.Control)
		mend := t.sever(control, t.where(func(h *host) bool { return !h.Has(cluster.Control) }))
		for _, h := range control {
			t.takeDown(h, true)
			h.machine.Disk.Wipe()
			h.keptDown--
		}
		t.Sleep(5 * time.Second)
		t.Go(func() {
			t.Sleep(200 * time.Millisecond)
			mend()
		})
		t.check(control[0].Name, t.askRecovery(control[0], cluster.ControlGroup))
		t.await("writing", recoveryLimit, t.writeEverywhere)
	})
}

func TestAFullStoreKeepsItsOutdatedFilesWhileOnlyItsLeaderHasNewerOnes(test *testing.T) {
	inWorld(test, func(w *sim.World) {
		t, stores := smallDisks(w, time.Hour, nil, 0, 0, 0)
		t.check("a router", t.makeNoise(70*time.Second))
		t.crowdOut(stores[2], 0)
		t.takeDown(stores[2], false)
		stores[2].machine.Disk.Capacity = 512 << 10
		for _, size := range stores[2].machine.Disk.Files() {
			stores[2].machine.Disk.Capacity += size
		}
		kept := largestFile(stores[2], "groups/1/run")
		t.check("a router", t.makeNoise(150*time.Second))
		t.takeDown(stores[1], false)
		stores[2].keptDown--
		w.Sleep(20 * time.Second)
		if stores[2].machine.Disk.Files()[kept] == 0 {
			test.Errorf("%s is gone, and one disk has all that it held", kept)
		}
		stores[1].keptDown--
		t.await("making room", time.Minute, func() error {
			if stores[2].machine.Disk.Files()[kept] > 0 {
				return fmt.Errorf("it still has %s", kept)
			}
			return nil
		})
	})
}
