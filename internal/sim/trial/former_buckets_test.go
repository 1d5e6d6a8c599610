package trial

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// moveBucket moves the cluster to a new copy of its first bucket.
func (t *trial) moveBucket(via *host) {
	url := fmt.Sprintf("http://moved%d/wattshed", len(t.buckets))
	t.buckets[url] = t.NewBucket()
	contentsOf(t.cold.Objects).putInto(t.buckets[url].Objects)
	t.orderSettings(via, func(s *cluster.Settings) { s.ColdURL = url })
	t.Sleep(5 * time.Second)
}

// forgetFence moves the meter by the fence of the group's first store, and puts that back on an old disk, among its peers.
func (a *apart) forgetFence(image sim.Image, mend func()) {
	fencer := a.group[0]
	a.await("moving by one fence", 20*time.Second, func() error { return a.move(a.back, a.meter) })
	a.Sleep(2 * a.settings.Lead)
	a.takeDown(fencer, true)
	fencer.machine.Disk.Restore(image)
	a.cold.Failure = 0
	a.Sleep(time.Second)
	mend()
	a.cutOff(a.group...)
	a.onEvent = func(*host) { clear(a.elected) } // Terms recur once they are forgotten.
	fencer.keptDown--
}

func TestADiskFromBeforeAMoveOfTheBucketCannotForgetAFence(test *testing.T) {
	for name, c := range map[string]struct {
		moves   int
		swapped bool
	}{"one move": {1, false}, "two moves": {2, false}, "another bucket answers in the first one's place": {1, true}} {
		test.Run(name, func(test *testing.T) {
			playApart(test, func(a *apart) {
				image, objects := a.group[0].machine.Disk.Copy(), a.cold.Objects
				mend := a.cutOff(a.group[1:]...)
				a.cold.Failure = 1
				for range c.moves {
					a.moveBucket(a.back)
				}
				if c.swapped {
					a.cold.Objects, a.cold.Failure = membucket.New(), 0
				}
				a.Sleep(150 * time.Second)
				if a.move(a.back, a.meter) == nil {
					test.Error("the partition has ended by one fence, of which the first bucket shows nothing")
				}
				a.cold.Objects, a.cold.Failure = objects, 0
				a.forgetFence(image, mend)
				a.requireNoWriteFor(30*time.Second, a.meter)
			})
		})
	}
}

// The peers know of the moves, and the old disk does not.
func TestAFenceStandsAloneWithoutAFormerBucketOnceEveryNodeHasTheMove(test *testing.T) {
	playApart(test, func(a *apart) {
		image := a.group[0].machine.Disk.Copy()
		a.cold.Failure = 1
		a.moveBucket(a.back)
		a.moveBucket(a.back)
		a.Sleep(10 * time.Second)
		a.forgetFence(image, a.cutOff(a.group[1:]...))
		a.requireNoWriteFor(30*time.Second, a.meter)
	})
}

func TestStoresTakeLivePointsAfterAMoveOfTheBucketAndAPowerCutThatControlDoesNotSurvive(test *testing.T) {
	playApart(test, func(a *apart) {
		a.cold.Failure = 1
		a.moveBucket(a.back)
		a.Sleep(20 * time.Second)
		a.lose(a.with(cluster.Control)...)
		a.restart(slices.Concat(a.with(cluster.Store), a.with(cluster.Router)), time.Second)
		a.Sleep(2 * a.settings.Reach())
		a.await("serving", 20*time.Second, a.serveAll)
	})
}

// The survivors' disks, and the former bucket, are just as if all had stopped before the move. Only the other nodes can tell.
func TestANodeThatReturnsShowsTheOrdersInABucketThatARecoveryNeverHeardOf(test *testing.T) {
	for _, waived := range []bool{false, true} {
		play(test, controlOnStores(3, 2), func(t *trial) {
			at, routers := t.Now(), t.with(cluster.Router)
			router, survivors, lost := routers[1], []*host{t.hosts[0], routers[1]}, []*host{t.hosts[1], t.hosts[2], routers[0]}
			t.writeKept(router, "load", at)
			t.Sleep(5 * time.Second)
			images := []sim.Image{survivors[0].machine.Disk.Copy(), survivors[1].machine.Disk.Copy()}
			t.cold.Failure = 1
			t.moveBucket(router)
			t.eraseMeter(router, "kept")
			for _, h := range t.hosts {
				t.takeDown(h, true)
			}
			for i, h := range survivors {
				h.machine.Disk.Restore(images[i])
				h.keptDown--
			}
			t.cold.Failure = 0
			t.Sleep(10 * time.Second)
			t.check("the recovery", t.goOnWithout(router, lost[0].Name, lost[1].Name))
			if waived {
				t.giveUp(router)
			}
			if values, _ := t.readKept(router, at, loadField); values != 1 || router.node.Agent.View().OrdersInDoubt() {
				test.Error("the recovery knows of the delete after all")
			}
			for _, h := range lost {
				h.keptDown--
			}
			t.Sleep(30 * time.Second)
			t.requireProblem("orders_in_doubt")
			if !t.readsAreFlagged(router, at) {
				t.Fail(errors.New("an erased value is read with no doubt"))
			}
			t.giveUp(router)
			t.Sleep(20 * time.Second)
			if values, _ := t.readKept(router, at, loadField); values != 0 || t.readsAreFlagged(router, at) {
				test.Errorf("once the delete is taken, %d values are read, and the record is %+v", values, router.node.Agent.View().Record)
			}
		})
	}
}

func TestDisksThatGoBackToWithinAnOrderDoNotTakeItForVoid(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		router, at := t.with(cluster.Router)[0], t.Now()
		t.writeKept(router, "load", at)
		t.Sleep(5 * time.Second)
		var images []sim.Image
		t.cold.Gateway = func(name string, _ func() error) bool {
			for i := len(images); i < len(t.hosts) && strings.HasPrefix(name, "wattshed-orders-"); i++ {
				images = append(images, t.hosts[i].machine.Disk.Copy())
			}
			return false
		}
		t.eraseMeter(router, "kept")
		for i, h := range t.hosts {
			t.takeDown(h, true)
			h.machine.Disk.Restore(images[i])
			h.keptDown--
		}
		clear(t.elected)
		t.Sleep(15 * time.Second)
		t.requireProblem("orders_in_doubt")
		t.giveUp(router)
		if values, _ := t.readKept(router, at, loadField); values != 0 {
			test.Error("an erased value is read")
		}
	})
}

func TestNoRepeatOfAnOrderIsAcknowledgedBeforeTheRecordConfirmsIt(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		router := t.with(cluster.Router)[0]
		agent, request := router.node.Agent, deleteOf("kept", t.Now())
		t.writeKept(router, "load", t.Now())
		configure := func(change func(*cluster.Settings)) error {
			from, to := agent.View().Settings, agent.View().Settings
			change(&to)
			return agent.Configure(from, to)
		}
		longer := 2 * t.settings.ColdRetention
		for _, order := range []func() error{
			func() error { _, err := agent.BeginEdit(request); return err },
			func() error { return configure(func(s *cluster.Settings) { s.ColdRetention = longer }) },
		} {
			t.Sleep(5 * time.Second)
			objects, confirming := t.cold.Objects, fmt.Sprintf("-%012d", agent.View().Record.Last+2)
			guard(t.cold).refuses = func(name string) bool { return strings.HasSuffix(name, confirming) }
			for range 2 {
				if err := t.ask(router, order); !strings.Contains(fmt.Sprint(err), "in force") {
					test.Errorf("an order that is not confirmed gets %v", err)
				}
			}
			t.check("a cure", t.ask(router, func() error { return configure(func(s *cluster.Settings) { s.ColdRetention -= time.Hour }) }))
			t.cold.Objects = objects
			t.insist(router, "repeating the order", order)
		}
	})
}
