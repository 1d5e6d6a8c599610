package trial

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// shape gives the roles of each node of a cluster.
type shape [][]cluster.Role

func nodes(count int, roles ...cluster.Role) shape { return slices.Repeat(shape{roles}, count) }

func controlApart(stores int) shape {
	return slices.Concat(nodes(3, cluster.Control), nodes(stores, cluster.Store), nodes(1, cluster.Router))
}

func controlOnStores(stores, routers int) shape {
	return slices.Concat(nodes(3, cluster.Control, cluster.Store), nodes(stores-3, cluster.Store), nodes(routers, cluster.Router))
}

// play runs a script on a cluster of the given shape with the default settings and any changes, which has taken a write.
func play(test *testing.T, layout shape, script func(t *trial), changes ...func(*cluster.Settings)) {
	test.Helper()
	var log io.Writer
	if testing.Verbose() {
		log = os.Stdout
	}
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t := shapedTrial(w, log, layout, changes...)
		t.await("a first write", formLimit, t.writeEverywhere)
		script(t)
	})
	if err != nil {
		test.Fatal(err)
	}
}

// sever cuts some hosts off from others, both ways.
func (t *trial) sever(some, others []*host) (mend func()) {
	return t.cutWhere(func(from, to *host) bool {
		return from != to && (slices.Contains(some, from) && slices.Contains(others, to) || slices.Contains(some, to) && slices.Contains(others, from))
	})
}

func (t *trial) lose(hosts ...*host) {
	for _, h := range hosts {
		t.takeDown(h, true)
		h.gone = true
	}
}

func (t *trial) askRecovery(via *host, groups ...timeline.GroupID) error {
	t.onEvent = func(*host) { clear(t.elected) } // A rebuilt group counts its terms anew.
	return t.awaitRecovery(via, groups...)
}

// goOnWithout has an operator give up on some nodes.
func (t *trial) goOnWithout(via *host, lost ...string) error {
	t.onEvent = func(*host) { clear(t.elected) } // A rebuilt group counts its terms anew.
	return t.requestRecovery(via, cluster.RecoverRequest{Without: lost, Stopped: true})
}

func (t *trial) awaitRecovery(via *host, groups ...timeline.GroupID) error {
	return t.requestRecovery(via, cluster.RecoverRequest{Groups: groups, Stopped: true})
}

func (t *trial) requestRecovery(via *host, request cluster.RecoverRequest) error {
	err, done := errors.New("no answer"), t.NewSignal()
	via.spawn(func() {
		_, err = t.recoverChoosing(via, request)
		done.Notify()
	})
	done.Wait(time.Minute + 2*cluster.RollCallWait)
	return err
}

// move asks through a host for a move of the partition that holds a meter.
func (t *trial) move(via *host, meter string) error {
	return t.ask(via, func() error {
		current := via.node.Agent.View().Timeline.Place([]byte(meter), timeline.Open-1)
		_, err := via.node.Agent.Change(cluster.ChangeRequest{Changes: []cluster.Change{{Move: current.ID}}})
		return err
	})
}

// requireNoRefusal writes live points for a while.
func (t *trial) requireNoRefusal(length time.Duration) {
	for end := t.Elapsed() + length; t.Elapsed() < end; t.Sleep(250 * time.Millisecond) {
		t.check("a router", t.writeEverywhere())
	}
}

func TestRecoveredControlWorksWhileItsLostMembersStayAway(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		lost, router := t.hosts[:2], t.with(cluster.Router)[0]
		t.lose(lost...)
		t.Sleep(5 * time.Second)
		t.check(router.Name, t.askRecovery(router, cluster.ControlGroup))
		t.Sleep(20 * time.Second)
		t.requireRightTime(2 * time.Second)
		if members := t.routersView().Groups[cluster.ControlGroup].Members; len(members) != 1 {
			t.Fail(fmt.Errorf("control has the members %v", members))
		}
		t.check(router.Name, t.move(router, t.meters[0]))
		for _, h := range lost {
			t.check(router.Name, t.ask(router, func() error { return router.node.Agent.Retire(h.Name) }))
		}
		t.lose(t.with(cluster.Store)[0])
		t.requireNoRefusal(15 * time.Second)
	})
}

func TestAControlNodeThatDiesWhileJoiningStopsNoClock(test *testing.T) {
	play(test, slices.Concat(nodes(1, cluster.Control), nodes(3, cluster.Store), nodes(1, cluster.Router)), func(t *trial) {
		joiner := t.addHost("", cluster.Control)
		for t.routersView().Node(joiner.Name) == nil {
			t.Sleep(time.Millisecond)
		}
		t.lose(joiner)
		t.Sleep(20 * time.Second)
		t.requireRightTime(2 * time.Second)
	})
}

func TestAStoreThatIsCutOffFromControlRefusesNoWriteAndGivesUpWhatItLeads(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		store := t.with(cluster.Store)[0]
		t.sever([]*host{store}, t.with(cluster.Control))
		t.requireNoRefusal(30 * time.Second)
		for _, r := range store.node.Host.Replicas() {
			if r.Leads() != 0 {
				t.Fail(fmt.Errorf("it still leads group %d", r.Group))
			}
		}
	})
}

func TestAMemberThatIsOnlyCutOffRefusesToRecoverControl(test *testing.T) {
	for _, reached := range []int{0, 4} {
		play(test, controlApart(3), func(t *trial) {
			member := t.hosts[2]
			t.sever([]*host{member}, t.hosts[:len(t.hosts)-reached])
			t.Sleep(5 * time.Second)
			if err := t.askRecovery(member, cluster.ControlGroup); rpc.CodeOf(err) != rpc.Conflict || member.node.Agent.View().Incarnation != 0 {
				t.Fail(fmt.Errorf("reaching %d nodes, the member answered %w", reached, err))
			}
		})
	}
}

func TestAMemberThatIsAStoreTooRecoversControlOnlyIfOthersLackIt(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		member := t.hosts[2]
		mend := t.sever([]*host{member}, t.hosts)
		t.Sleep(5 * time.Second)
		if err := t.askRecovery(member, cluster.ControlGroup); rpc.CodeOf(err) != rpc.Conflict {
			t.Fail(fmt.Errorf("reaching nobody, the member answered %w", err))
		}
		t.lose(t.where(func(h *host) bool { return h != member })...)
		mend()
		t.addHost("", cluster.Router)
		t.Sleep(5 * time.Second)
		t.check(member.Name, t.askRecovery(member, cluster.ControlGroup))
	})
}

func TestTwoControlsBecomeOneWhenTheCutHeals(test *testing.T) {
	// In the longer cut the far side replaces the store that it has lost.
	for _, length := range []time.Duration{5 * time.Second, 90 * time.Second} {
		for survivor := range 3 {
			play(test, controlOnStores(4, 2), func(t *trial) {
				near := []*host{t.hosts[survivor], t.hosts[4]}
				t.takeDown(near[0], false) // so that no node is left waiting for its answer
				t.Sleep(5 * time.Second)
				mend := t.sever(near, t.where(func(h *host) bool { return !slices.Contains(near, h) }))
				near[0].keptDown--
				t.Sleep(8 * time.Second)
				mendCold := cutFromCold(t.where(func(h *host) bool { return !slices.Contains(near, h) }))
				t.check(near[1].Name, t.askRecovery(near[1], cluster.ControlGroup))
				t.Sleep(length)
				mend()
				mendCold()
				t.Sleep(10 * time.Second)
				for _, h := range t.hosts {
					if !h.up() || h.node.Agent.View().Incarnation == 0 {
						t.Fail(fmt.Errorf("%s does not follow the new control", h.Name))
					}
				}
				t.await("becoming whole", recoveryLimit, t.whole)
				t.requireNoRefusal(time.Second)
			})
		}
	}
}

func TestLostMembersThatStartBeforeTheirLinkGoOverToTheRecoveredControl(test *testing.T) {
	lostMembersStartCutOff(test, controlOnStores(5, 1))
	lostMembersStartCutOff(test, slices.Concat(nodes(3, cluster.Control, cluster.Store, cluster.Router), nodes(2, cluster.Store), nodes(1, cluster.Router)))
}

func lostMembersStartCutOff(test *testing.T, layout shape) {
	play(test, layout, func(t *trial) {
		lost, router := t.hosts[:2], t.hosts[5]
		t.takeDown(lost[0], true)
		t.takeDown(lost[1], true)
		t.Sleep(5 * time.Second)
		t.check(router.Name, t.askRecovery(router, cluster.ControlGroup))
		t.await("moving a partition", 20*time.Second, func() error { return t.move(router, t.meters[0]) })
		mend := t.sever(lost, t.hosts[2:])
		lost[0].keptDown, lost[1].keptDown = 0, 0
		t.Sleep(70 * time.Second)
		first, second := lost[0].process, lost[1].process
		mend()
		t.Sleep(15 * time.Second)
		if !first.Alive() || !second.Alive() || lost[0].node.Agent.View().Incarnation == 0 {
			t.Fail(errors.New("the members have stopped, or keep to the old control"))
		}
	}, func(s *cluster.Settings) { s.Replicas = 5 })
}

func TestAnIsolatedMemberOfFiveWithAllRolesRefusesToRecoverControl(test *testing.T) {
	play(test, nodes(5, cluster.Control, cluster.Store, cluster.Router), func(t *trial) {
		member := t.hosts[0]
		mend := t.sever([]*host{member}, t.hosts)
		t.Sleep(12 * time.Second)
		if err := t.askRecovery(member, cluster.ControlGroup); rpc.CodeOf(err) != rpc.Conflict {
			t.Fail(fmt.Errorf("reaching nobody, the member answered %w", err))
		}
		t.lose(t.hosts[2:]...)
		mend()
		t.Sleep(8 * time.Second)
		t.check(member.Name, t.askRecovery(member, cluster.ControlGroup))
	})
}

func TestAStoreThatMeetsTheGivenUpControlFirstGoesOverToTheRecoveredOne(test *testing.T) {
	play(test, controlApart(4), func(t *trial) {
		lost, store, router := t.hosts[:2], t.hosts[3], t.with(cluster.Router)[0]
		t.Sleep(3 * time.Second)
		t.takeDown(store, true)
		mend := t.sever(lost, t.where(func(h *host) bool { return h != store && !slices.Contains(lost, h) }))
		t.Sleep(5 * time.Second)
		t.check(router.Name, t.askRecovery(router, cluster.ControlGroup))
		t.await("moving a partition", 20*time.Second, func() error { return t.move(router, t.meters[0]) })
		t.Sleep(10 * time.Second)
		mendStore := t.sever([]*host{store}, t.hosts[2:])
		before := store.process
		store.keptDown--
		t.await("starting", time.Second, func() error {
			if store.process == before || !store.up() {
				return errors.New("it has not")
			}
			return nil
		})
		process := store.process
		t.Sleep(time.Second)
		t.check(store.Name, t.ask(store, func() error { return store.node.Agent.Pull(lost[0].Addr, time.Second) }))
		mend()
		mendStore()
		t.await("becoming whole", recoveryLimit, t.whole)
		if !process.Alive() {
			t.Fail(errors.New("the store has stopped"))
		}
	})
}

func TestTheLastOfThreeWithAllRolesRecoversControlOnlyWithEvidence(test *testing.T) {
	for name, show := range map[string]func(t *trial, others []*host){
		"their machines refuse calls": func(t *trial, others []*host) { t.takeDown(others[0], false); t.takeDown(others[1], false) },
		"a new router looks for control": func(t *trial, others []*host) {
			t.lose(others...)
			t.addHost("", cluster.Router)
		},
		"one is back on an empty disk": func(t *trial, others []*host) {
			t.lose(others[1])
			t.alter(others[0], (*sim.Disk).Wipe)
		},
	} {
		test.Run(name, func(test *testing.T) {
			play(test, nodes(3, cluster.Control, cluster.Store, cluster.Router), func(t *trial) {
				member := t.hosts[2]
				mend := t.sever([]*host{member}, t.hosts)
				t.Sleep(12 * time.Second)
				if err := t.askRecovery(member, cluster.ControlGroup); rpc.CodeOf(err) != rpc.Conflict {
					t.Fail(fmt.Errorf("reaching nobody, the member answered %w", err))
				}
				mend()
				show(t, t.hosts[:2])
				t.Sleep(10 * time.Second)
				t.check(member.Name, t.askRecovery(member, cluster.ControlGroup))
			})
		})
	}
}

func TestMembersThatOnlyRenewedTheHorizonBeyondACutGoOverToTheRecoveredControl(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		lost, router := t.hosts[:2], t.with(cluster.Router)[0]
		t.Sleep(3 * time.Second)
		// They go on without the third member only if they can first tell their witnesses.
		mendFirst := t.sever(lost, t.hosts[2:3])
		t.Sleep(2 * time.Second)
		mend := t.sever(lost, t.hosts[2:])
		mendFirst()
		t.Sleep(5 * time.Second)
		t.check(router.Name, t.askRecovery(router, cluster.ControlGroup))
		t.await("moving a partition", 20*time.Second, func() error { return t.move(router, t.meters[0]) })
		t.Sleep(10 * time.Second)
		// A revision has them store their view, with its later horizon.
		t.check(lost[0].Name, t.ask(lost[0], func() error {
			return lost[0].node.Agent.Token(cluster.TokenRequest{Token: cluster.Token{Name: "late", Scope: "read"}})
		}))
		first, second := lost[0].process, lost[1].process
		mend()
		t.Sleep(15 * time.Second)
		if !first.Alive() || !second.Alive() {
			t.Fail(errors.New("the members have stopped"))
		}
		t.restart(lost, time.Second)
		t.await("becoming whole", recoveryLimit, t.whole)
	})
}
