package trial

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// keepProbing sends live points in the background, whatever becomes of them.
func (t *trial) keepProbing() { t.Go(func() { t.probe(new(time.Duration), new(int)) }) }

func (t *trial) groupOf(meter string) *cluster.Group {
	view := t.routersView()
	return &view.Groups[view.Timeline.Place([]byte(meter), timeline.Open-1).Group]
}

func (t *trial) membersOf(g *cluster.Group) []*host {
	return t.where(func(h *host) bool {
		return slices.ContainsFunc(g.Members, func(m cluster.Member) bool { return m.Node == h.Name })
	})
}

// shared counts the hosts that are members of a group.
func (t *trial) shared(g *cluster.Group, hosts []*host) int {
	return len(slices.DeleteFunc(t.membersOf(g), func(h *host) bool { return !slices.Contains(hosts, h) }))
}

func (t *trial) leaderOf(meter string) *host {
	return t.where(func(h *host) bool { return h.Name == t.groupOf(meter).Leader })[0]
}

func TestAControlLeaderThatIsCutOffFromStoresOrRoutersGivesWay(test *testing.T) {
	for _, c := range []struct {
		layout shape
		role   cluster.Role
		count  int
	}{{controlApart(4), cluster.Store, 4}, {controlOnStores(3, 2), cluster.Router, 2}, {controlOnStores(3, 3), cluster.Router, 1}} {
		play(test, c.layout, func(t *trial) {
			t.keepProbing()
			t.Sleep(15 * time.Second)
			leader, router := t.controlLeader(), t.with(cluster.Router)[0]
			t.sever([]*host{leader}, t.with(c.role)[:c.count])
			t.Sleep(15 * time.Second)
			t.requireNoRefusal(5 * time.Second)
			t.check(router.Name, t.move(router, t.meters[0]))
			if slices.ContainsFunc(t.routersView().Nodes, func(n cluster.Node) bool { return n.Down }) {
				t.Fail(fmt.Errorf("with %s cut off from %d of the %ss, some count as down", leader.Name, c.count, c.role))
			}
		})
	}
}

func TestAStoreThatKeepsRestartingBlocksNoHandover(test *testing.T) {
	play(test, controlApart(8), func(t *trial) {
		victim := t.leaderOf(t.meters[0])
		other := t.where(func(h *host) bool {
			return h.Has(cluster.Store) && !slices.ContainsFunc(t.routersView().Groups, func(g cluster.Group) bool { return t.shared(&g, []*host{h, victim}) == 2 }) && h != victim
		})[:1]
		t.keepProbing()
		t.Go(func() {
			for {
				t.restart(other, 5*time.Second)
				t.Sleep(5 * time.Second)
			}
		})
		t.Sleep(10 * time.Second)
		t.sever([]*host{victim}, t.with(cluster.Router))
		t.Sleep(15 * time.Second)
		t.requireNoRefusal(10 * time.Second)
	})
}

func TestStoresThatAreGoneDoNotSetWhatARouterTakesForAUsualWait(test *testing.T) {
	play(test, controlApart(4), func(t *trial) {
		t.keepProbing()
		for _, h := range t.with(cluster.Store) {
			for range 2 {
				t.Sleep(15 * time.Second)
				t.takeDown(h, true)
				t.Sleep(5 * time.Second)
				h.gone = true
				moved := h.Identity
				moved.Addr += "'"
				image := h.machine.Disk.Copy()
				h = t.addMachine(moved)
				h.machine.Disk.Restore(image)
			}
		}
		t.Sleep(30 * time.Second)
		t.sever([]*host{t.leaderOf(t.meters[0])}, t.with(cluster.Router))
		t.Sleep(15 * time.Second)
		t.requireNoRefusal(5 * time.Second)
	})
}

func TestMovesOffAGroupThatCannotBeFencedDoNotHoldUpTheHorizon(test *testing.T) {
	// With over 16 nodes, stores that control cannot call are still up through their deputies.
	play(test, controlApart(20), func(t *trial) {
		meter := t.meterAwayFromDeputies(nil)
		t.sever(t.membersOf(t.groupOf(meter)), t.with(cluster.Control))
		for range 12 {
			t.Go(func() {
				for t.move(t.with(cluster.Router)[0], meter) != nil {
					t.Sleep(time.Second)
				}
				t.Fail(errors.New("a partition ended with no fence"))
			})
		}
		for range 100 {
			t.Sleep(250 * time.Millisecond)
			if ahead := time.Duration(t.routersView().Clock.Horizon - t.Now()); ahead < t.settings.Lead/2 {
				t.Fail(fmt.Errorf("the horizon is only %v ahead", ahead))
			}
		}
	})
}

// meterAwayFromDeputies returns one whose group has no deputy, and no store that shares a group with the given hosts.
func (t *trial) meterAwayFromDeputies(others []*host) string {
	view := t.routersView()
	return t.meters[slices.IndexFunc(t.meters, func(meter string) bool {
		members := t.membersOf(t.groupOf(meter))
		return !slices.ContainsFunc(members, func(h *host) bool {
			deputy, _ := view.Deputy(h.Name)
			return deputy.Name == h.Name
		}) && !slices.ContainsFunc(view.Groups, func(g cluster.Group) bool { return t.shared(&g, members) > 0 && t.shared(&g, others) > 0 })
	})]
}

func TestAGroupThatCannotBeFencedHoldsUpNoOtherEvacuation(test *testing.T) {
	play(test, controlApart(20), func(t *trial) {
		stuck := t.membersOf(t.groupOf(t.meterAwayFromDeputies(nil)))
		meter := t.meterAwayFromDeputies(stuck)
		lost := t.groupOf(meter)
		t.sever(stuck[:1], t.with(cluster.Control))
		t.Sleep(5 * time.Second)
		t.lose(slices.Concat(stuck[1:], t.membersOf(lost)[1:])...)
		t.Sleep(15 * time.Second)
		if t.groupOf(meter).ID == lost.ID {
			t.Fail(fmt.Errorf("%s is still on group %d", meter, lost.ID))
		}
	})
}

func TestWithoutControlAStoreThatWasDownIsAskedForItsPledgeByEveryRouter(test *testing.T) {
	for name, stop := range map[string]func(*trial, *host) (resume func()){
		"paused": func(_ *trial, h *host) func() { h.process.Pause(); return h.process.Resume },
		"killed": func(t *trial, h *host) func() { t.takeDown(h, false); return func() { h.keptDown = 0 } },
	} {
		test.Run(name, func(test *testing.T) {
			play(test, slices.Concat(controlApart(64), nodes(1, cluster.Router)), func(t *trial) {
				away := t.membersOf(t.groupOf(t.meters[0]))[:2] // one for each router's share
				resumeFirst, resumeSecond := stop(t, away[0]), stop(t, away[1])
				t.Sleep(4500 * time.Millisecond)
				t.lose(t.with(cluster.Control)...)
				resumeFirst()
				resumeSecond()
				t.await("writing without control", recoveryLimit, t.writeEverywhere)
				t.lose(t.with(cluster.Router)[1])
				t.requireNoRefusal(10 * time.Second)
			})
		})
	}
}

func TestACallWastesNoAttemptOnAMemberThatIsKnownToBeDown(test *testing.T) {
	for place := range 4 {
		play(test, controlApart(5), func(t *trial) {
			router, g, leader := t.with(cluster.Router)[0], t.groupOf(t.meters[0]), t.leaderOf(t.meters[0])
			slices.DeleteFunc(t.membersOf(g), func(h *host) bool { return h == leader })[place].process.Pause()
			t.Sleep(8 * time.Second)
			leader.process.Pause()
			began := t.Elapsed()
			t.check(router.Name, t.ask(router, func() error {
				_, err := router.node.Agent.CallGroup(g.ID, rpc.KindProbe, 9*time.Second)
				return err
			}))
			if took := t.Elapsed() - began; took > 4*time.Second {
				t.Fail(fmt.Errorf("the call took %v, and one attempt is 3s", took))
			}
		}, func(s *cluster.Settings) { s.Replicas = 5 })
	}
}

func TestALeaderThatRoutersCannotReachHandsOverToWhicheverMemberTheyCan(test *testing.T) {
	for name, strike := range map[string]func(t *trial, leader, standby, spare *host){
		"the standby is cut off too": func(t *trial, leader, standby, _ *host) { t.sever([]*host{leader, standby}, t.with(cluster.Router)) },
		"the spare is dead": func(t *trial, leader, _, spare *host) {
			t.lose(spare)
			t.Sleep(15 * time.Second)
			t.sever([]*host{leader}, t.with(cluster.Router))
		},
	} {
		test.Run(name, func(test *testing.T) {
			play(test, controlApart(3), func(t *trial) {
				t.keepProbing()
				t.Sleep(15 * time.Second)
				g := t.groupOf(t.meters[0])
				at := slices.IndexFunc(g.Members, func(m cluster.Member) bool { return m.Node == g.Leader })
				member := func(i int) *host { return t.where(func(h *host) bool { return h.Name == g.Members[(at+i)%3].Node })[0] }
				strike(t, member(0), member(1), member(2))
				t.Sleep(20 * time.Second)
				t.requireNoRefusal(10 * time.Second)
			})
		})
	}
}

func TestNoLoadMovesToNewStoresThatNoRouterReaches(test *testing.T) {
	for _, count := range []int{2, 3, 4} {
		play(test, controlApart(3), func(t *trial) {
			t.keepProbing()
			t.keepProbing() // enough for the autopilot to act
			t.Sleep(20 * time.Second)
			var added []*host
			for range count {
				added = append(added, t.addHost("", cluster.Store))
			}
			mend := t.sever(added, t.with(cluster.Router))
			t.requireNoRefusal(30 * time.Second)
			mend()
			t.await("putting the new stores to work", recoveryLimit, func() error {
				if !slices.ContainsFunc(t.meters, func(meter string) bool { return t.shared(t.groupOf(meter), added) > 0 }) {
					return errors.New("they have no meter")
				}
				return nil
			})
		})
	}
}

func TestRangesLeaveAGroupThatNoRouterReaches(test *testing.T) {
	play(test, controlApart(6), func(t *trial) {
		t.keepProbing()
		t.Sleep(15 * time.Second)
		t.sever(t.membersOf(t.groupOf(t.meters[0])), t.with(cluster.Router))
		t.Sleep(20 * time.Second)
		t.requireNoRefusal(20 * time.Second)
	})
}

func (h *host) leads() bool {
	return slices.ContainsFunc(h.node.Host.Replicas(), func(r *consensus.Replica) bool { return r.Leads() != 0 })
}

func TestAStoreWithoutTheColdStoreHandsOverUnlessTheOthersLackItToo(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		store := t.with(cluster.Store)[0]
		store.cold = t.NewBucket()
		store.cold.Objects = t.cold.Objects
		t.restart([]*host{store}, time.Second)
		t.Sleep(20 * time.Second)
		revision := t.routersView().Revision
		store.cold.Failure, t.cold.Failure = 1, 1
		t.Sleep(time.Minute)
		if t.routersView().Revision != revision || !store.leads() {
			t.Fail(errors.New("an outage of the cold store changed the groups"))
		}
		t.cold.Failure = 0
		t.Sleep(20 * time.Second)
		for range 30 {
			if t.Sleep(10 * time.Second); store.leads() {
				t.Fail(errors.New("the store still leads, or leads again"))
			}
		}
	})
}

func TestThreeNodesWithAllRolesGetByWithOneLinkCut(test *testing.T) {
	for first := range 3 {
		play(test, nodes(3, cluster.Control, cluster.Store, cluster.Router), func(t *trial) {
			t.Sleep(15 * time.Second)
			t.sever(t.hosts[first:][:1], t.hosts[(first+1)%3:][:1])
			t.Sleep(30 * time.Second)
			t.requireNoRefusal(30 * time.Second)
		})
	}
}

func TestARouterThatReachesFewStoresMovesNoLeadAndBlocksNoHandover(test *testing.T) {
	play(test, slices.Concat(controlApart(6), nodes(1, cluster.Router)), func(t *trial) {
		sound, halfCut := t.with(cluster.Router)[0], t.with(cluster.Router)[1]
		t.keepProbing()
		t.Sleep(15 * time.Second)
		victim := t.leaderOf(t.meters[0])
		reached := slices.DeleteFunc(t.with(cluster.Store), func(h *host) bool { return t.shared(t.groupOf(t.meters[0]), []*host{h}) > 0 })[:1]
		t.sever([]*host{halfCut}, slices.DeleteFunc(t.with(cluster.Store), func(h *host) bool { return h == reached[0] }))
		t.Sleep(30 * time.Second)
		t.check(sound.Name, t.ask(sound, func() error {
			status, err := sound.node.Agent.Status()
			if err == nil && slices.ContainsFunc(status.Nodes, func(n cluster.NodeStatus) bool { return n.Leads > 2 }) {
				err = fmt.Errorf("the leaders are %v", status.Leaders)
			}
			return err
		}))
		t.sever([]*host{sound}, []*host{victim})
		t.Sleep(15 * time.Second)
		t.check(sound.Name, t.ask(sound, func() error { return t.write(sound, t.liveLines()) }))
	})
}

func TestAControlLeaderThatStartsCutOffGivesWay(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		leader, members := t.controlLeader(), t.with(cluster.Control)
		others := t.hosts[len(members):]
		t.sever([]*host{leader}, others)
		t.lose(others[0])
		t.Go(func() { t.restart(others[1:], 10*time.Second) }) // by then the preferred member leads again
		t.restart(members, time.Second)
		t.Sleep(40 * time.Second)
		t.requireNoRefusal(time.Minute)
		t.check(leader.Name, t.move(t.with(cluster.Router)[0], t.meters[0]))
	})
}

func TestANewControlLeaderCallsNoNodeDownThatIsStillLookingForIt(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		leader, router := t.controlLeader(), t.with(cluster.Router)[0]
		members := slices.DeleteFunc(t.with(cluster.Control), func(h *host) bool { return h == leader })
		t.sever(t.with(cluster.Store), members) // as if they were still waiting for their deputy
		// The stores are control's witnesses, so it could not go on without a member.
		leader.spawn(func() { leader.node.Drain(time.Second) })
		t.Sleep(2200 * time.Millisecond)
		t.check(router.Name, t.ask(router, func() error {
			status, err := router.node.Agent.Status()
			if err == nil && (status.Leaders[cluster.ControlGroup] == leader.Name || cluster.HealthOf(status.Problems) == cluster.Failing ||
				slices.ContainsFunc(status.Nodes, func(n cluster.NodeStatus) bool { return n.State == cluster.Down })) {
				err = fmt.Errorf("the status is %+v", status)
			}
			return err
		}))
	})
}

func TestAStoreThatReachesControlButNoOtherStoreIsReplacedUntilItDoes(test *testing.T) {
	play(test, controlApart(4), func(t *trial) {
		stores := t.with(cluster.Store)
		mend := t.sever(stores[:1], stores)
		holds := func() bool { return t.routersView().HoldsReplica(stores[0].Name) }
		t.Sleep(90 * time.Second)
		for range 30 {
			if t.Sleep(time.Second); holds() {
				t.Fail(errors.New("it is a member of a group"))
			}
		}
		t.requireNoRefusal(time.Second)
		mend()
		t.await("giving it work again", recoveryLimit, func() error {
			if !holds() {
				return errors.New("it has none")
			}
			return t.whole()
		})
	})
}

// Each router writes, so every store goes on getting calls, and none can tell by itself that it is missed.
func TestOneCutLinkFromARouterToAStoreRefusesNoWrite(test *testing.T) {
	for name, layout := range map[string]shape{
		"two routers": controlOnStores(5, 2),
		"six routers": slices.Concat(controlApart(4), nodes(5, cluster.Router)),
		"all roles":   nodes(3, cluster.Control, cluster.Store, cluster.Router),
	} {
		for _, way := range []string{"both ways", "outward", "inward"} {
			test.Run(name+", "+way, func(test *testing.T) {
				play(test, layout, func(t *trial) {
					var longest time.Duration
					for _, h := range t.with(cluster.Router) {
						t.Go(func() {
							for ; ; t.Sleep(250 * time.Millisecond) {
								lines, due := t.liveLines(), t.Elapsed()
								h.spawn(func() {
									t.check(h.Name, t.write(h, lines))
									longest = max(longest, t.Elapsed()-due)
								})
							}
						})
						t.Sleep(10 * time.Millisecond)
					}
					t.Sleep(15 * time.Second)
					store := t.leaderOf(t.meters[0])
					router := t.where(func(h *host) bool { return h.Has(cluster.Router) && h != store })[0]
					mend := t.cutWhere(func(from, to *host) bool {
						return way != "inward" && from == router && to == store || way != "outward" && from == store && to == router
					})
					t.Sleep(45 * time.Second)
					if t.leaderOf(t.meters[0]) == store {
						t.Fail(errors.New("control has not heard of the cut"))
					}
					mend()
					if t.Sleep(10 * time.Second); longest > 3*time.Second {
						t.Fail(fmt.Errorf("a write waited %v", longest))
					}
				})
			})
		}
	}
}

func TestOneCutLinkFromARouterToAStoreFailsNoRead(test *testing.T) {
	for name, layout := range map[string]shape{
		"many groups": slices.Concat(controlApart(12), nodes(2, cluster.Router)),
		"all roles":   nodes(3, cluster.Control, cluster.Store, cluster.Router),
	} {
		test.Run(name, func(test *testing.T) {
			play(test, layout, func(t *trial) {
				t.Sleep(10 * time.Second)
				router := t.with(cluster.Router)[0]
				for _, store := range t.where(func(h *host) bool { return h.Has(cluster.Store) && h != router }) {
					mend := t.sever([]*host{router}, []*host{store})
					for range 3 {
						began := t.Elapsed()
						if t.check(router.Name, t.readAll()); t.Elapsed()-began > 5*time.Second {
							t.Fail(fmt.Errorf("a read took %v", t.Elapsed()-began))
						}
					}
					mend()
					t.Sleep(5 * time.Second)
				}
			})
		})
	}
}

func TestALeaderThatReachesOnlyItsSpareGivesWay(test *testing.T) {
	play(test, controlApart(6), func(t *trial) {
		t.keepProbing()
		t.Sleep(25 * time.Second)
		g, leader := t.groupOf(t.meters[0]), t.leaderOf(t.meters[0])
		if len(t.where(func(h *host) bool { return h.rests(g.ID) })) != 1 {
			t.Fail(errors.New("the group has no resting spare"))
		}
		t.sever([]*host{leader}, t.where(func(h *host) bool { return !h.rests(g.ID) }))
		t.await("writing", 6*time.Second, t.writeEverywhere)
		t.check("the router", t.readAll())
	})
}

func TestARouterCutOffFromTheStoreThatLeadsControlReadsPastTheHorizon(test *testing.T) {
	play(test, controlOnStores(3, 3), func(t *trial) {
		t.Sleep(15 * time.Second)
		// A member gives way only once in a while, so the later cuts last.
		for range 4 {
			mend := t.sever(t.with(cluster.Router)[:1], []*host{t.controlLeader()})
			for end := t.Elapsed() + 20*time.Second; t.Elapsed() < end; t.Sleep(time.Second) {
				t.check("the router", t.readAll())
			}
			mend()
			t.Sleep(15 * time.Second)
		}
	})
}

func TestReadsPastTheHorizonWaitForAFarControlWhileAStoreIsSilent(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		t.with(cluster.Store)[0].process.Pause()
		t.Sleep(8 * time.Second)
		t.Conditions.MinDelay, t.Conditions.MaxDelay = 200*time.Millisecond, 200*time.Millisecond
		router := t.with(cluster.Router)[0]
		for range 100 {
			router.spawn(func() {
				_, err := router.node.Agent.Covering(everything(), 3*time.Second)
				t.check(router.Name, err)
			})
			t.Sleep(170 * time.Millisecond)
		}
	})
}
