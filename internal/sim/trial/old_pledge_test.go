package trial

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestStoresOnOldDisksPledgeNothingWhileControlWaits(test *testing.T) {
	for name, stagger := range map[string]time.Duration{"together": 0, "one by one": 6 * time.Second} {
		test.Run(name, func(test *testing.T) {
			play(test, controlOnStores(4, 1), func(t *trial) {
				old := slices.Concat(t.hosts[4:], t.hosts[:3])
				meter, version := t.forgetMove(old, t.hosts[3], 6)
				if stagger > 0 {
					old[0].machine.Disk.Wipe() // with no witness, control waits for as long as it takes
				}
				for _, h := range old {
					h.keptDown = 0
					t.Sleep(stagger)
				}
				t.requireNoWriteFor(9*time.Second+4*stagger, meter)
				t.requireAllGoOn(version)
				t.await("writing", 15*time.Second, t.writeEverywhere)
			})
		})
	}
}

func TestPointsPledgedPastAForgottenMoveAreDeclared(test *testing.T) {
	for name, stopped := range map[string]bool{"the stores run on": false, "the stores are stopped first": true} {
		test.Run(name, func(test *testing.T) {
			play(test, controlApart(4), func(t *trial) {
				stores, router := t.with(cluster.Store), t.with(cluster.Router)[0]
				old := append(slices.Clone(stores[:3]), router)
				meter, _ := t.forgetMove(old, stores[3], 6)
				t.onEvent = func(*host) { clear(t.elected) } // Terms recur once a majority has forgotten them.
				t.Sleep(time.Minute)
				for _, h := range old {
					h.keptDown = 0
				}
				t.Sleep(15 * time.Second)
				at := t.Now()
				t.check(router.Name, t.writeLive(meter))
				for _, h := range t.hosts {
					h.keptDown = 0
				}
				if stopped {
					t.restart(old, 20*time.Second)
				}
				t.Sleep(time.Minute)
				if len(t.routersView().Lost(point.Selector{Meters: []string{meter}, From: at, To: at + 1})) == 0 {
					t.Fail(errors.New("a read that lacks the point is called complete"))
				}
			})
		})
	}
}

func TestStoresOnOldDisksPledgeNothingWithoutControlIfTheColdStoreKnowsBetter(test *testing.T) {
	play(test, controlApart(4), func(t *trial) {
		stores := t.with(cluster.Store)
		old := append(slices.Clone(stores[:3]), t.with(cluster.Router)...)
		meter, version := t.forgetMove(old, stores[3], 30)
		for _, h := range old {
			h.keptDown = 0
		}
		t.requireNoWriteFor(40*time.Second, meter)
		t.requireAllGoOn(version)
	}, func(s *cluster.Settings) { s.LateWindow = 10 * time.Second })
}

func TestAStoreThatRestartsWithoutControlTakesItsPeersWord(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		t.Sleep(3 * time.Second)
		for _, h := range t.with(cluster.Control) {
			t.takeDown(h, true)
		}
		for _, h := range t.with(cluster.Store) {
			t.restart([]*host{h}, 0)
			t.Sleep(2500 * time.Millisecond)
			if !h.node.Agent.MayPledge() {
				t.Fail(errors.New(h.Name + " still waits"))
			}
		}
	})
}
