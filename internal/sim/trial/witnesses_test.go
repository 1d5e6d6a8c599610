package trial

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func TestTheLossOfAnyOneZoneStopsNoGroup(test *testing.T) {
	allRoles := nodes(3, cluster.Control, cluster.Store, cluster.Router)
	for name, c := range map[string]struct {
		layout shape
		zones  string // a letter for each node
	}{
		"a fourth node":            {slices.Concat(allRoles, nodes(1, cluster.Router)), "abca"},
		"a fourth store":           {slices.Concat(allRoles, nodes(1, cluster.Store)), "abca"},
		"routers in one zone":      {slices.Concat(allRoles, nodes(3, cluster.Router)), "abcbbb"},
		"routers in two zones":     {slices.Concat(allRoles, nodes(3, cluster.Router)), "abcaab"},
		"stores in unequal number": {slices.Concat(allRoles, nodes(3, cluster.Store)), "abcaab"},
	} {
		for zone := range strings.SplitSeq("abc", "") {
			test.Run(name+", "+zone, func(test *testing.T) {
				play(test, c.layout, func(t *trial) {
					for i, h := range t.hosts {
						h.Zone = c.zones[i : i+1]
					}
					t.restart(t.hosts, time.Second)
					t.Sleep(20 * time.Second) // by then control has put each group's members in distinct zones
					t.await("becoming whole", recoveryLimit, t.whole)
					t.lose(t.where(func(h *host) bool { return h.Zone == zone })...)
					var longest time.Duration
					t.keepAsking(t.with(cluster.Router), 500*time.Millisecond, &longest, t.writeThrough)
					t.requireWaitsWithin(10*time.Second, &longest, time.Second)
				})
			})
		}
	}
}

func TestADeadGroupHoldsUpNoGroupThatKeepsItsMajority(test *testing.T) {
	for _, stores := range []int{5, 7} {
		for dead := range stores {
			play(test, controlApart(stores), func(t *trial) {
				t.awaitRecords()
				lost := t.membersOf(&t.routersView().Groups[1+dead])
				t.meters = slices.DeleteFunc(t.meters, func(meter string) bool { return t.shared(t.groupOf(meter), lost) != 1 })
				if len(t.meters) == 0 {
					t.Fail(fmt.Errorf("no group shares just one store with group %d", 1+dead))
				}
				t.lose(lost...)
				t.requireNoRefusal(5 * time.Second)
			})
		}
	}
}

// The witnesses are at their old addresses until control has recorded the new ones, so its leader needs every member.
func TestControlsLeaderFindsAMemberThatItHasLostWhileTheClusterMoves(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		t.awaitRecords()
		t.moveAll(nil)
		for t.leading(cluster.ControlGroup) == nil {
			t.Sleep(100 * time.Microsecond)
		}
		// This is what their last searches leave two members with, if the third was restarting just then.
		leader := t.leading(cluster.ControlGroup)
		found := t.where(func(h *host) bool { return h != leader })[0]
		for _, pair := range [][2]*host{{leader, found}, {found, leader}} {
			h, other := pair[0], pair[1]
			h.node.Host.Relocate([]cluster.Node{{Identity: other.Identity, Revision: h.node.Agent.View().Node(other.Name).Revision}})
		}
		t.await("becoming whole", recoveryLimit, t.whole)
	})
}

func TestAPowerCutThatKillsALeaderWhoseDiskHangsNeedsNoOperator(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		t.awaitRecords()
		leader, router := t.leaderOf(t.meters[0]), t.with(cluster.Router)[0]
		leader.machine.Disk.Stall(time.Hour)
		router.spawn(func() { _ = t.writeThrough(router) })
		t.Sleep(400 * time.Millisecond)
		t.lose(leader)
		t.restart(t.with(cluster.Store), time.Second)
		t.await("reading", 15*time.Second, t.readAll)
	})
}

// cutPowerAndKill cuts the power of all hosts, and requires the cluster to serve again by itself without some of them.
func (t *trial) cutPowerAndKill(dead ...*host) {
	t.lose(dead...)
	t.restart(t.where(func(*host) bool { return true }), time.Second)
	t.Sleep(time.Second)
	t.await("serving", 30*time.Second, func() error { return errors.Join(t.readAll(), t.writeEverywhere(), t.allLed(t.routersView().Groups)) })
}

func TestAPowerCutThatLeavesAZoneDarkNeedsNoOperatorIfEachZoneCanHaveAWitness(test *testing.T) {
	for zone := range strings.SplitSeq("abc", "") {
		play(test, controlOnStores(6, 2), func(t *trial) {
			for i, h := range t.hosts {
				h.Zone = "abcabcba"[i : i+1]
			}
			t.restart(t.hosts, time.Second)
			t.Sleep(20 * time.Second)
			t.await("becoming whole", recoveryLimit, t.whole)
			t.cutPowerAndKill(t.where(func(h *host) bool { return h.Zone == zone })...)
		})
	}
}

func TestAWitnessAtANewAddressIsFoundAfterAPowerCut(test *testing.T) {
	eachSeed(test, breadth.Of[uint64](2, 40), controlOnStores(3, 1), func(t *trial) {
		t.awaitRecords()
		old := t.with(cluster.Router)[0]
		t.lose(old)
		id := old.Identity
		id.Addr = "elsewhere"
		t.addMachine(id).machine.Disk.Restore(old.machine.Disk.Copy())
		t.cutPowerAndKill(t.hosts[2])
	})
}

func TestAStoreMayDieLongAfterTheOnlyWitnessesDisk(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		t.awaitRecords()
		t.with(cluster.Router)[0].machine.Disk.Stall(time.Hour)
		t.requireProblem(cluster.WitnessFailing)
		t.Sleep(3 * time.Second)
		t.lose(t.hosts[2])
		t.requireNoRefusal(3 * time.Second)
	})
}

func TestAPowerCutASecondAfterAShortStallNeedsNoOperator(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		t.awaitRecords()
		t.keepAsking(t.with(cluster.Router), 50*time.Millisecond, new(time.Duration), func(via *host) error {
			_ = t.writeThrough(via) // the power cut fails some
			return nil
		})
		leader := t.leaderOf(t.meters[0])
		follower := t.where(func(h *host) bool { return h != leader })[0].process
		follower.Pause()
		t.Sleep(400 * time.Millisecond)
		follower.Resume()
		t.Sleep(time.Second)
		t.cutPowerAndKill(leader)
	})
}

func TestAPowerCutAsMembersAreExchangedNeedsNoOperator(test *testing.T) {
	for _, after := range []time.Duration{0, 5 * time.Millisecond, 50 * time.Millisecond} {
		play(test, slices.Concat(controlApart(3), nodes(1, cluster.Router)), func(t *trial) {
			group := t.groupOf(t.meters[0])
			t.addHost("", cluster.Store)
			t.awaitRecords()
			leader := t.leading(group.ID)
			leaver := slices.DeleteFunc(t.membersOf(group), func(h *host) bool { return h == leader })[0]
			t.check(leaver.Name, t.ask(leader, func() error { return leader.node.Agent.Retire(leaver.Name) }))
			for replica := leader.node.Host.Replica(group.ID); len(replica.Voters()) < 4; {
				t.Sleep(100 * time.Microsecond)
			}
			t.Sleep(after)
			t.cutPowerAndKill(leader)
		}, func(s *cluster.Settings) { s.Autopilot = false })
	}
}
