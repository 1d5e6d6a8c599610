package trial

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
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
