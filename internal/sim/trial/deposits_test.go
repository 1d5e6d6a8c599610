package trial

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// apart is a cluster in which the group of one meter has its own side of a cut, with the first router.
type apart struct {
	*trial
	meter        string
	group        []*host
	router, back *host // back stays with control
}

func playApart(test *testing.T, script func(a *apart)) {
	test.Helper()
	play(test, slices.Concat(controlApart(6), nodes(1, cluster.Router)), func(t *trial) {
		a := &apart{trial: t, meter: t.meters[0], router: t.with(cluster.Router)[0], back: t.with(cluster.Router)[1]}
		t.Sleep(3 * time.Second)
		view := t.routersView()
		for _, m := range view.Groups[view.Timeline.Place([]byte(a.meter), t.Now()).Group].Members {
			a.group = append(a.group, t.where(func(h *host) bool { return h.Name == m.Node })...)
		}
		script(a)
	}, func(s *cluster.Settings) { s.Autopilot = false })
}

// cutOff parts some stores and the first router from all other nodes.
func (a *apart) cutOff(stores ...*host) (mend func()) {
	side := append(slices.Clone(stores), a.router)
	return a.sever(side, a.where(func(h *host) bool { return !slices.Contains(side, h) }))
}

// withoutControl runs a step while all of control is down, and has been for long enough that the stores have made their deposits.
func (a *apart) withoutControl(step func()) {
	for _, h := range a.with(cluster.Control) {
		a.takeDown(h, true)
	}
	a.Sleep(4 * time.Second)
	step()
	for _, h := range a.with(cluster.Control) {
		h.keptDown--
	}
	a.Sleep(10 * time.Second)
}

// moveAndForget moves the meter by the fences of some of its stores. It then puts their disks back, on the far side of the cut.
func (a *apart) moveAndForget(mend func(), fencers ...*host) (mendAgain func()) {
	var images []sim.Image
	for _, h := range fencers {
		images = append(images, h.machine.Disk.Copy())
	}
	a.await("moving a partition", 20*time.Second, func() error { return a.move(a.back, a.meter) })
	a.Sleep(2 * a.settings.Lead)
	for i, h := range fencers {
		a.takeDown(h, true)
		h.machine.Disk.Restore(images[i])
	}
	a.Sleep(time.Second)
	mend()
	mendAgain = a.cutOff(a.group...)
	a.onEvent = func(*host) { clear(a.elected) } // Terms recur once they are forgotten.
	for _, h := range fencers {
		h.keptDown--
	}
	return mendAgain
}

func TestOneOldDiskCannotForgetAFenceThatItGaveAlone(test *testing.T) {
	for name, before := range map[string]func(*apart){
		"control has always been up": func(*apart) {},
		"deposits were withdrawn":    func(a *apart) { a.withoutControl(func() {}) },
	} {
		test.Run(name, func(test *testing.T) {
			playApart(test, func(a *apart) {
				before(a)
				mend := a.moveAndForget(a.cutOff(a.group[1:]...), a.group[0])
				a.requireNoWriteFor(30*time.Second, a.meter)
				mend()
				a.await("writing", recoveryLimit, a.writeEverywhere)
				a.await("reading", recoveryLimit, a.readAll)
			})
		})
	}
}

func TestAStoreDoesNotFenceAloneWhileItsPeersHoldItsDeposit(test *testing.T) {
	playApart(test, func(a *apart) {
		var mend func()
		a.withoutControl(func() { mend = a.cutOff(a.group[1:]...) })
		for range 10 {
			if a.Sleep(time.Second); a.move(a.back, a.meter) == nil {
				a.Fail(errors.New("the partition has ended by one fence, which an old disk could forget"))
			}
		}
		mend()
		a.cutOff(a.group[2])
		a.await("moving by two fences", 20*time.Second, func() error { return a.move(a.back, a.meter) })
	})
}

// Two old disks are a disaster, which the third store's deposits cannot show.
func TestPointsPledgedPastAForgottenMoveAreDeclared(test *testing.T) {
	for name, stopped := range map[string]bool{"the stores run on": false, "the stores are stopped first": true} {
		test.Run(name, func(test *testing.T) {
			playApart(test, func(a *apart) {
				var mend func()
				a.withoutControl(func() { mend = a.cutOff(a.group[2]) })
				mend = a.moveAndForget(mend, a.group[:2]...)
				a.Sleep(15 * time.Second)
				at := a.Now()
				a.check(a.router.Name, a.writeLive(a.meter))
				if mend(); stopped {
					a.restart(append(a.group, a.router), 20*time.Second)
				}
				a.Sleep(time.Minute)
				if len(a.routersView().Lost(point.Selector{Meters: []string{a.meter}, From: at, To: at + 1})) == 0 {
					a.Fail(errors.New("a read that lacks the point is called complete"))
				}
			})
		})
	}
}

func TestOldDisksWithoutControlWriteNothingPastAMove(test *testing.T) {
	play(test, controlApart(4), func(t *trial) {
		stores := t.with(cluster.Store)
		old := append(slices.Clone(stores[:3]), t.with(cluster.Router)...)
		meter, version := t.forgetMove(old, stores[3], 6)
		for _, h := range old {
			h.keptDown = 0
		}
		t.requireNoWriteFor(90*time.Second, meter)
		t.requireAllGoOn(version)
		t.await("writing", 15*time.Second, t.writeEverywhere)
	})
}

func TestStoresRestartInTurnWithoutControlAndRefuseNothing(test *testing.T) {
	play(test, controlApart(5), func(t *trial) {
		t.loseControlForLong()
		for _, h := range slices.Concat(t.with(cluster.Store), t.with(cluster.Store)) {
			t.restart([]*host{h}, 200*time.Millisecond)
			t.requireNoRefusal(6 * time.Second)
			t.check("a router", t.readAll())
		}
	})
}

func TestAStoreThatStartsCutOffFromControlIsConfirmedThroughItsPeers(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		store := t.with(cluster.Store)[0]
		t.sever([]*host{store}, t.with(cluster.Control))
		t.restart([]*host{store}, time.Second)
		t.Sleep(12 * time.Second)
		t.loseControlForLong()
		t.requireNoRefusal(5 * time.Second)
	})
}

func TestAReadOfThePresentOutlastsAStoresRestartWithoutControl(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		t.loseControlForLong()
		t.restart(t.with(cluster.Store)[:1], 200*time.Millisecond)
		t.check("a router", t.readAll())
	})
}

func TestAStoreThatStoppedBeforeControlTakesWritesWithoutIt(test *testing.T) {
	play(test, controlApart(5), func(t *trial) {
		store := t.with(cluster.Store)[0]
		t.takeDown(store, true)
		t.Sleep(5 * time.Second)
		t.loseControlForLong()
		store.keptDown--
		t.await("writing", 10*time.Second, t.writeEverywhere)
		t.requireNoRefusal(10 * time.Second)
		t.check("a router", t.readAll())
	})
}

func TestStoresThatRestartTogetherWithoutControlTakeWrites(test *testing.T) {
	for _, replicas := range []int{1, 3} {
		play(test, controlApart(3), func(t *trial) {
			t.Sleep(3 * time.Second)
			t.loseControlForLong()
			for range 2 {
				t.restart(t.with(cluster.Store), time.Second)
				t.Sleep(8 * time.Second)
				t.requireNoRefusal(5 * time.Second)
				t.check("a router", t.readAll())
			}
		}, func(s *cluster.Settings) { s.Replicas = replicas })
	}
}

func TestAStoreDoesNotFenceAloneWhileItsPeersTakeItForDown(test *testing.T) {
	playApart(test, func(a *apart) {
		a.group[0].process.Pause()
		a.Sleep(5 * time.Second)
		mend := a.cutOff(a.group[1:]...)
		a.group[0].process.Resume()
		for range 10 {
			if a.Sleep(time.Second); a.move(a.back, a.meter) == nil {
				a.Fail(errors.New("the partition has ended by one fence, which the peers would deny"))
			}
		}
		mend()
		a.Sleep(10 * time.Second)
		a.cutOff(a.group[1:]...)
		a.await("moving by one fence", 20*time.Second, func() error { return a.move(a.back, a.meter) })
	})
}

func TestASchemeChangesWhileAllStoresSyncSlowly(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		slowSyncs(550*time.Millisecond, t.with(cluster.Store)...)
		t.Sleep(10 * time.Second)
		t.check("a router", t.move(t.with(cluster.Router)[0], t.meters[0]))
	})
}

func TestOnlyAFenceThatStandsAloneWaitsForTheColdStore(test *testing.T) {
	playApart(test, func(a *apart) {
		move := func() error { return a.move(a.back, a.meter) }
		a.cold.Failure = 1
		mend := a.cutOff(a.group[1:]...)
		for range 10 {
			if a.Sleep(time.Second); move() == nil {
				a.Fail(errors.New("the partition has ended by one fence, of which there is no note"))
			}
		}
		a.cold.Failure = 0
		a.await("moving by one fence", 20*time.Second, move)
		mend()
		a.await("becoming whole", recoveryLimit, a.whole)
		a.cold.Failure = 1
		a.takeDown(a.membersOf(a.groupOf(a.meter))[0], true)
		a.await("moving by two fences", 20*time.Second, move)
	})
}

func TestStoresTakeLivePointsAfterAPowerCutThatControlDoesNotSurvive(test *testing.T) {
	for _, fencedAlone := range []bool{false, true} {
		playApart(test, func(a *apart) {
			if fencedAlone { // The note has lapsed by the time of the cut.
				mend := a.cutOff(a.group[1:]...)
				a.await("moving by one fence", 20*time.Second, func() error { return a.move(a.back, a.meter) })
				mend()
				a.Sleep(20 * time.Second)
			}
			a.lose(a.with(cluster.Control)...)
			a.restart(slices.Concat(a.with(cluster.Store), a.with(cluster.Router)), time.Second)
			a.Sleep(2 * a.settings.Reach())
			a.await("serving", 20*time.Second, a.serveAll)
		})
	}
}

func TestAStoreFencesAloneIfItsPeersDiedBeforeControlFellSilent(test *testing.T) {
	playApart(test, func(a *apart) {
		a.lose(a.group[1:]...)
		a.withoutControl(func() {})
		a.await("moving by one fence", 20*time.Second, func() error { return a.move(a.back, a.meter) })
	})
}
