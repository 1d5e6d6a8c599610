package trial

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestControlThatStartsBeforeItsNetworkLearnsHowLongItWasAway(test *testing.T) {
	for _, wrongBy := range []time.Duration{0, -time.Hour} {
		play(test, controlApart(3), func(t *trial) {
			members := t.with(cluster.Control)
			t.Sleep(3 * time.Second)
			mend := t.sever(members, t.hosts[len(members):])
			setClocks(members, wrongBy)
			t.restart(members, 20*time.Second)
			t.Sleep(8 * time.Second)
			mend()
			t.requireNoRefusal(25 * time.Second)
			if behind := time.Duration(t.Now() - t.routersView().Clock.Time); behind > time.Second {
				t.Fail(fmt.Errorf("cluster time is %v behind", behind))
			}
		})
	}
}

func TestSlowClocksInTheHourAfterAStopOfAllNodesRefuseNoLivePoint(test *testing.T) {
	for name, strike := range map[string]func(t *trial, members []*host){
		"one is slow, and another dies": func(t *trial, members []*host) {
			setClocks(members[:1], -time.Minute)
			t.lose(members[1])
		},
		"most go back behind cluster time": func(_ *trial, members []*host) { setClocks(members[:2], -time.Hour) },
		"most go back part of the stop":    func(_ *trial, members []*host) { setClocks(members[:2], -time.Minute/2) },
	} {
		test.Run(name, func(test *testing.T) {
			play(test, controlApart(3), func(t *trial) {
				t.restart(t.hosts, 50*time.Second)
				t.await("writing again", recoveryLimit, t.writeEverywhere)
				strike(t, t.with(cluster.Control))
				t.requireNoRefusal(40 * time.Second)
			})
		})
	}
}

func TestASmallStepBackOfControlsClocksRefusesNoLivePoint(test *testing.T) {
	for _, stop := range []time.Duration{0, 4 * time.Second, 15 * time.Second} {
		test.Run(fmt.Sprint("after a stop of ", stop), func(test *testing.T) {
			play(test, controlApart(3), func(t *trial) {
				if stop > 0 {
					t.restart(t.hosts, stop)
					t.Sleep(12 * time.Second)
				}
				// After the short stop the step takes the clocks back to cluster time.
				view := t.routersView()
				setClocks(t.with(cluster.Control), -max(5*time.Second, view.Clock.Followed%cluster.SmallJump))
				t.requireNoRefusal(2*view.Settings.AgePatience() + 20*time.Second)
				t.requireRightTime(8 * time.Second) // ages follow the step, and no longer lag by the stop
				setClocks(t.hosts, 0)
				t.requireNoRefusal(10 * time.Second)
				t.requireRightTime(2 * time.Second)
			}, func(s *cluster.Settings) {
				s.LateWindow, s.HotRetention, s.ColdBucket = 40*time.Second, 40*time.Second, 10*time.Second
			})
		})
	}
}

func TestAStepBackOfAllClocksByTheLengthOfAStopRefusesNoLivePoint(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		t.restart(t.hosts, 15*time.Second)
		t.Sleep(15 * time.Second)
		setClocks(t.hosts, -t.routersView().Clock.Followed)
		t.requireNoRefusal(30 * time.Second)
	})
}

// The trial fails any write whose live point is refused for good.
func TestClocksThatComeBackSlowFromAStopOfAllNodesRefuseNothingForGood(test *testing.T) {
	for name, c := range map[string]struct {
		slow, dead int // of the first hosts, and of those after them
		serves     bool
		by         time.Duration
	}{
		"one member, beside a dead one":       {slow: 1, dead: 1, serves: true},
		"all of control":                      {slow: 3, serves: true},
		"all of control, by half of the stop": {slow: 3, serves: true, by: 10 * time.Second},
		"every node":                          {slow: 7},
	} {
		test.Run(name, func(test *testing.T) {
			play(test, controlApart(3), func(t *trial) {
				t.lose(t.hosts[c.slow:][:c.dead]...)
				setClocks(t.hosts[:c.slow], -cmp.Or(c.by, time.Hour))
				t.restart(t.where(func(*host) bool { return true }), 20*time.Second)
				t.keepProbing()
				t.Sleep(20 * time.Second)
				t.restart(t.with(cluster.Control), time.Second) // the doubt outlasts a leader
				t.Sleep(20 * time.Second)
				if !c.serves {
					setClocks(t.hosts, 0)
					t.Sleep(10 * time.Second)
				}
				t.requireNoRefusal(5 * time.Second)
			})
		})
	}
}

func TestClocksThatAllComeBackSlowByLessThanTheStopRefuseNoLivePointForGood(test *testing.T) {
	for _, by := range []time.Duration{15 * time.Second, time.Minute} {
		play(test, controlOnStores(3, 1), func(t *trial) {
			router := t.with(cluster.Router)[0]
			setClocks(t.hosts, -by)
			t.restart(t.hosts, by+10*time.Second)
			t.Sleep(20 * time.Second)
			// A collector repeats a batch that spans some seconds until it is stored. The trial fails at a refusal for good.
			var batch []line
			for i, meter := range t.meters {
				batch = append(batch, line{entry: t.newPoint(meter, t.Now()-int64(i)*int64(8*time.Second)/int64(len(t.meters)))})
			}
			t.await("storing the batch", by+5*time.Second, func() error {
				t.Sleep(500 * time.Millisecond)
				return t.ask(router, func() error { return t.write(router, batch) })
			})
		})
	}
}

func TestStoresThatStartInTurnDoNotHideAStopOfAllNodes(test *testing.T) {
	for _, stores := range []int{6, 9, 12} {
		play(test, controlApart(stores), startStoresInTurn)
	}
}

func startStoresInTurn(t *trial) {
	stores := t.with(cluster.Store)
	for _, h := range stores {
		t.takeDown(h, false)
		t.Sleep(4 * time.Second)
	}
	rest := t.where(func(h *host) bool { return !h.Has(cluster.Store) })
	t.Go(func() { t.restart(rest, time.Duration(28+2*len(stores))*time.Second) })
	t.Sleep(20 * time.Second)
	for _, h := range stores {
		h.keptDown--
		t.Sleep(2 * time.Second)
		t.check(stores[0].Name, t.ask(stores[0], func() error { return stores[0].node.Agent.Pull(h.Addr, time.Second) }))
	}
	for _, h := range stores {
		if h.node.Agent.Following() {
			t.Fail(fmt.Errorf("%s takes stored views for a working control", h.Name))
		}
	}
	t.Sleep(20 * time.Second)
	if c := t.routersView().Clock; !c.Resumed {
		t.Fail(fmt.Errorf("the clock is %+v", c))
	}
}

// refusedAhead sends one point that is ahead by some time beside live ones, and reports whether it was refused for good.
func (t *trial) refusedAhead(router *host, ahead time.Duration) bool {
	before := t.counts["points future"]
	if t.send(router, append(t.liveLines(), line{entry: t.newPoint(t.meters[0], t.Now()+int64(ahead))})) == nil {
		t.Fail(fmt.Errorf("a point that is %v ahead is stored", ahead))
	}
	return t.counts["points future"] > before
}

func TestAfterATimedStopAFastMeterIsRefusedForGoodOnlyIfFarAheadOrIfTheClocksAreAccepted(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		router, far := t.with(cluster.Router)[0], t.settings.AgeLimit()/4+time.Minute
		t.keepMachinesOn()
		t.restart(t.hosts, 30*time.Second)
		t.Sleep(20 * time.Second)
		if !t.refusedAhead(router, far) || cluster.HealthOf(router.router.Problems()) != cluster.OK {
			t.Fail(errors.New("a point for which no collector can wait puts the clocks in doubt"))
		}
		if t.refusedAhead(router, time.Minute) || t.refusedAhead(router, time.Hour) || cluster.HealthOf(router.router.Problems()) == cluster.OK {
			t.Fail(errors.New("a point that may be live is refused for good, or the router names no problem"))
		}
		t.check(router.Name, t.ask(router, router.node.Agent.AcceptClocks))
		if !t.refusedAhead(router, time.Minute) || cluster.HealthOf(router.router.Problems()) != cluster.OK {
			t.Fail(errors.New("the doubt outlasts accept-clocks"))
		}
	})
}

func TestAfterAPowerCutNoPointIsFromTheFutureUntilTheClocksAreAccepted(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		router := t.with(cluster.Router)[0]
		t.restart(t.hosts, 30*time.Second)
		t.Sleep(20 * time.Second)
		if t.refusedAhead(router, 2*t.settings.AgeLimit()) || cluster.HealthOf(router.router.Problems()) == cluster.OK {
			t.Fail(errors.New("a point that may be live is refused for good, or the router names no problem"))
		}
		t.check(router.Name, t.ask(router, router.node.Agent.AcceptClocks))
		if !t.refusedAhead(router, time.Minute) || cluster.HealthOf(router.router.Problems()) != cluster.OK {
			t.Fail(errors.New("the doubt outlasts accept-clocks"))
		}
	})
}

// The trial fails any write whose live point is refused for good.
func TestClocksThatAllComeBackSlowRefuseNoSmallRequestForGood(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		setClocks(t.hosts, -15*time.Second)
		t.restart(t.hosts, 25*time.Second)
		t.Sleep(20 * time.Second)
		lines := t.liveLines()[:3]
		t.await("storing three points", 20*time.Second, func() error { return t.send(t.with(cluster.Router)[0], lines) })
	})
}

func TestWhileControlAloneIsAheadSchemesChangeAndAFastMeterWaits(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router := t.with(cluster.Router)[0]
		setClocks(t.with(cluster.Control), 24*time.Hour)
		t.Sleep(20 * time.Second)
		t.check(router.Name, t.move(router, t.meters[0]))
		wait := time.Duration(t.routersView().Timeline.LastThreshold() - t.Now())
		if wait > t.settings.Lead || t.refusedAhead(router, time.Minute) || !t.refusedAhead(router, t.settings.AgeLimit()/4+time.Minute) {
			t.Fail(fmt.Errorf("the scheme waits %v, and the outcomes are %v", wait, t.counts))
		}
	})
}

func TestControlDoesNotTakeSilenceOrAStopForAssentToItsClocks(test *testing.T) {
	for name, strike := range map[string]func(t *trial){
		"it reaches only one store": func(t *trial) {
			mend := t.sever(t.hosts[:3], t.hosts[4:])
			t.Sleep(time.Minute)
			mend()
		},
		"all nodes stop": func(t *trial) {
			t.restart(t.hosts, time.Second)
			t.Sleep(time.Minute)
		},
	} {
		test.Run(name, func(test *testing.T) {
			play(test, controlApart(5), func(t *trial) {
				t.Sleep(5 * time.Second)
				setClocks(t.with(cluster.Control), 24*time.Hour)
				strike(t)
				t.Sleep(5 * time.Second)
				t.requireRightTime(5 * time.Second)
				if c := t.routersView().Clock; name != "all nodes stop" && time.Duration(c.Horizon-t.Now()) > t.settings.Lead {
					t.Fail(fmt.Errorf("the clock is %+v", c))
				}
			}, func(s *cluster.Settings) { s.LateWindow, s.HotRetention = 10*time.Second, 12*time.Second })
		})
	}
}

func TestControlThatIsCutOffWithOneRouterDoesNotOutvoteTheOthers(test *testing.T) {
	play(test, slices.Concat(controlApart(3), nodes(4, cluster.Router)), func(t *trial) {
		near := append(t.with(cluster.Control), t.with(cluster.Router)[0])
		t.Sleep(5 * time.Second)
		mend := t.sever(near, t.where(func(h *host) bool { return !slices.Contains(near, h) }))
		setClocks(near, 24*time.Hour)
		t.Sleep(time.Minute)
		mend()
		t.Sleep(5 * time.Second)
		t.requireRightTime(5 * time.Second)
	}, func(s *cluster.Settings) { s.LateWindow, s.HotRetention = 10*time.Second, 12*time.Second })
}

func TestRoutersThatAreLongGoneDoNotKeepClusterTimeBehind(test *testing.T) {
	play(test, controlOnStores(3, 6), func(t *trial) {
		t.lose(t.with(cluster.Router)[1:]...)
		t.Sleep(5 * time.Second)
		t.restart(t.where(func(*host) bool { return true }), 7*time.Second)
		t.Sleep(40 * time.Second)
		t.requireRightTime(2 * time.Second)
	}, func(s *cluster.Settings) { s.LateWindow, s.HotRetention = 10*time.Second, 12*time.Second })
}

func TestWhenControlAloneIsMendedLivePointsWaitForTheOtherClocks(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t := plainTrial(w, nil)
		router := t.with(cluster.Router)[0]
		setClocks(t.hosts, -time.Minute)
		t.Sleep(6 * time.Second)
		t.check(router.Name, t.ask(router, router.node.Agent.AcceptClocks))
		setClocks(t.with(cluster.Control), 0)
		t.Sleep(15 * time.Second)
		if t.writeEverywhere() == nil { // The trial fails at a refusal for good.
			t.Fail(errors.New("the horizon has followed control's clocks alone"))
		}
		setClocks(t.hosts, 0)
		t.Sleep(3 * time.Second)
		t.requireNoRefusal(time.Second)
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestAFastPointIsRefusedForGoodWhileControlsClocksAreBehindWithNoStop(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		t.Sleep(3 * time.Second)
		setClocks(t.with(cluster.Control), -time.Hour)
		t.restart(t.with(cluster.Control), 5*time.Second)
		t.Sleep(15 * time.Second)
		router := t.with(cluster.Router)[0]
		_ = t.ask(router, func() error {
			return t.write(router, []line{{entry: t.newPoint(t.meters[0], t.Now()+int64(time.Minute))}})
		})
		if t.counts["points future"] != 1 {
			t.Fail(fmt.Errorf("the outcomes are %v", t.counts))
		}
	})
}

func TestAGroupThatIsRebuiltUnderOneFastClockCanBeLeft(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router := t.with(cluster.Router)[0]
		t.controlLeader().machine.ClockError = 24 * time.Hour
		t.lose(t.with(cluster.Store)[1:]...)
		t.Sleep(8 * time.Second)
		t.check(router.Name, t.askRecovery(router, []timeline.GroupID{1, 2, 3, 4, 5, 6}...))
		t.await("moving a partition", 20*time.Second, func() error { return t.move(router, t.meters[0]) })
		if time.Duration(t.groupOf(t.meters[0]).RebuiltAt-t.Now()) > t.settings.Lead {
			t.Fail(errors.New("the rebuilding is dated by the fast clock"))
		}
	})
}

func TestATokenMadeUnderASlowClockIsRevokedByItsAge(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router := t.with(cluster.Router)[0]
		t.controlLeader().machine.ClockError = -2 * time.Hour
		t.Sleep(3 * time.Second)
		t.check(router.Name, t.ask(router, func() error {
			made := router.node.Agent.Token(cluster.TokenRequest{Token: cluster.Token{Name: "new", Scope: "admin"}})
			done, err := router.node.Agent.Revoke(cluster.RevokeRequest{TokensSince: time.Unix(0, t.Now()).Add(-time.Hour)})
			if len(done.Tokens) != 1 {
				return errors.Join(errors.New("no token was revoked"), made, err)
			}
			return nil
		}))
	})
}

func TestFastRoutersMoveNoHorizonAfterAStopOfAllNodes(test *testing.T) {
	play(test, controlOnStores(3, 4), func(t *trial) {
		setClocks(t.with(cluster.Router), 24*time.Hour)
		t.restart(t.hosts, 2*time.Second)
		t.Sleep(25 * time.Second)
		if c := t.routersView().Clock; c.Adrift || time.Duration(c.Horizon-t.Now()) > t.settings.Lead {
			t.Fail(fmt.Errorf("the clock is %+v", c))
		}
	})
}

func TestFastStoresMoveNoHorizonAfterAStopOfAllNodes(test *testing.T) {
	play(test, controlApart(5), func(t *trial) {
		setClocks(t.with(cluster.Store), 24*time.Hour)
		t.restart(t.hosts, 2*time.Second)
		t.Sleep(25 * time.Second)
		t.requireNoRefusal(time.Second)
		view := t.routersView()
		if time.Duration(view.Clock.Horizon-t.Now()) > t.settings.Lead || cluster.HealthOf(view.ClockProblems(true)) != cluster.Degraded {
			t.Fail(fmt.Errorf("the clock is %+v", view.Clock))
		}
	})
}
