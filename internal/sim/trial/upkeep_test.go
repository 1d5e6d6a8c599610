package trial

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func (t *trial) retire(h *host) {
	via := t.with(cluster.Store)[0]
	t.await("retiring "+h.Name, formLimit, func() error { return t.ask(via, func() error { return via.node.Agent.Retire(h.Name) }) })
}

func TestMaintenanceIsRefusedToARetiringStoreWhoseVoteIsNeeded(test *testing.T) {
	play(test, controlApart(6), func(t *trial) {
		members, router := t.membersOf(t.groupOf(t.meters[0])), t.with(cluster.Router)[0]
		others := slices.DeleteFunc(t.with(cluster.Store), func(h *host) bool { return slices.Contains(members, h) })
		t.sever(members, others) // so no successor gets its copy
		t.retire(members[0])
		t.Sleep(8 * time.Second)
		t.lose(members[1])
		t.Sleep(5 * time.Second)
		err := t.ask(router, func() error {
			_, err := router.node.Agent.Maintain(cluster.MaintenanceRequest{Nodes: []string{members[0].Name}, For: time.Minute})
			return err
		})
		if rpc.CodeOf(err) != rpc.Conflict {
			t.Fail(fmt.Errorf("the answer is %w", err))
		}
	})
}

func TestAStoreInMaintenanceLeadsNothingThoughAllOthersAreRobbed(test *testing.T) {
	eachSeed(test, breadth.Of[uint64](1, 3), controlApart(3), func(t *trial) {
		var longest time.Duration
		var refusals int
		t.Go(func() { t.probe(&longest, &refusals) })
		excused, router := pick(t.World, t.with(cluster.Store)...), t.with(cluster.Router)[0]
		for _, h := range t.with(cluster.Store) {
			if h != excused {
				h.cpu, h.stolen = 0.6, 0.4
			}
		}
		leads := func() bool {
			return slices.ContainsFunc(excused.node.Host.Replicas(), func(r *consensus.Replica) bool { return r.Leads() != 0 })
		}
		if t.Sleep(12 * time.Second); !leads() {
			t.Fail(errors.New("it leads nothing to begin with"))
		}
		t.check(router.Name, t.ask(router, func() error {
			_, err := router.node.Agent.Maintain(cluster.MaintenanceRequest{Nodes: []string{excused.Name}, For: time.Hour})
			return err
		}))
		t.Sleep(10 * time.Second)
		for range 100 {
			if t.Sleep(200 * time.Millisecond); leads() || refusals > 0 {
				t.Fail(fmt.Errorf("it leads: %v; %d refusals", leads(), refusals))
			}
		}
	})
}

func TestControlIsRecoveredOnAMemberThatIsInNoNodesList(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router := t.with(cluster.Router)[0]
		t.addHost("", cluster.Control)
		t.Sleep(5 * time.Second)
		t.retire(t.hosts[0])
		t.Sleep(5 * time.Second)
		t.lose(t.hosts[:3]...)
		t.Sleep(5 * time.Second)
		t.check(router.Name, t.askRecovery(router, cluster.ControlGroup))
		t.await("moving a partition", 20*time.Second, func() error { return t.move(router, t.meters[0]) })
	})
}

func TestARetiredRouterThatIsBroughtBackCountsAgain(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router := t.with(cluster.Router)[0]
		t.Sleep(3 * time.Second)
		t.retire(router)
		router.process.Pause()
		t.Sleep(6 * time.Second)
		router.process.Resume()
		if t.Sleep(3 * time.Second); len(t.routersView().Routers()) != 0 {
			t.Fail(errors.New("a pause has ended its retirement"))
		}
		t.takeDown(router, true)
		router.machine.Disk.Wipe()
		t.Sleep(5 * time.Second)
		router.keptDown--
		if t.Sleep(5 * time.Second); len(t.routersView().Routers()) != 0 {
			t.Fail(errors.New("an empty folder has ended its retirement"))
		}
		t.check("control", t.ask(router, func() error { return router.node.Agent.Reinstate(router.Name) }))
		if len(t.routersView().Routers()) != 1 {
			t.Fail(errors.New("it is still retired"))
		}
	})
}

func TestARetiredRouterThatIsPausedAtItsStartStaysRetired(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		t.Sleep(3 * time.Second)
		router := t.addHost("", cluster.Router)
		for t.routersView().Node(router.Name) == nil {
			t.Sleep(time.Millisecond)
		}
		t.retire(router)
		router.process.Pause()
		t.Sleep(6 * time.Second)
		router.process.Resume()
		if t.Sleep(3 * time.Second); !t.routersView().Node(router.Name).Retiring {
			t.Fail(errors.New("a pause has ended its retirement"))
		}
	})
}

func TestAnEmptyStoreRejoinsThoughAllTheMembersInItsListAreReplaced(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		for _, old := range t.with(cluster.Control) {
			t.addHost("", cluster.Control)
			t.Sleep(5 * time.Second)
			t.retire(old)
			t.Sleep(5 * time.Second)
			t.lose(old)
		}
		t.alter(t.with(cluster.Store)[0], (*sim.Disk).Wipe)
		t.await("becoming whole", recoveryLimit, t.whole)
	})
}

func TestAStoreThatCannotBeCalledYetIsNotReadyAndTakesNoGroupBack(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		store := t.with(cluster.Store)[0]
		store.awaitCallers = func() { t.Sleep(20 * time.Second) }
		t.restart([]*host{store}, 2*time.Second)
		t.Sleep(15 * time.Second)
		if store.node.Ready() == nil || store.leads() {
			t.Fail(errors.New("the store is ready, or leads"))
		}
		t.Sleep(10 * time.Second)
		if err := store.node.Ready(); err != nil || !store.leads() {
			t.Fail(errors.Join(errors.New("the store is not back at work"), err))
		}
	})
}

func TestADeadStoreIsReplacedThoughControlsLeaderKeepsRestarting(test *testing.T) {
	play(test, controlApart(5), func(t *trial) {
		dead := t.with(cluster.Store)[4]
		t.lose(dead)
		for range 4 {
			t.Sleep(24 * time.Second)
			t.restart([]*host{t.controlLeader()}, time.Second)
		}
		if t.routersView().HoldsReplica(dead.Name) {
			t.Fail(errors.New("it is still a member"))
		}
	})
}
