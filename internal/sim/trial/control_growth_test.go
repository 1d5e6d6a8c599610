package trial

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// Control does not yet know that a member has died, so it takes a fourth voter. It then needs the newcomer, which needs a proof.
func TestControlOutlivesARestartOfAMemberThatJoinedJustAsAnotherDied(test *testing.T) {
	play(test, witnessLayouts["no witness"], func(t *trial) {
		t.awaitRecords()
		leader := t.leading(cluster.ControlGroup)
		dead := t.where(func(h *host) bool { return h != leader })[0]
		newcomer := t.addHost(dead.Zone, dead.Roles...)
		t.catch(func() bool { return leader.node.Agent.View().Node(newcomer.Name) != nil })
		t.lose(dead)
		t.catch(func() bool { return len(leader.node.Host.Replica(cluster.ControlGroup).Voters()) == 4 })
		t.restart([]*host{newcomer}, time.Second)
		t.Sleep(operatorPatience)
		if t.leading(cluster.ControlGroup) == nil {
			test.Error("control has no leader")
		}
	})
}

// catch returns within a millisecond of when a condition holds.
func (t *trial) catch(holds func() bool) {
	for end := t.Elapsed() + formLimit; !holds(); t.Sleep(time.Millisecond) {
		if t.Elapsed() > end {
			t.Fail(errors.New("the moment that the script waits for has not come"))
		}
	}
}

// A wiped member returns on its old disk before its successor has a vote. That disk then gets a third replica in place of the first,
// which is still a voter. With no witness, a leader that restarts needs an answer for it.
func TestControlOutlivesARestartBesideAWipedMemberOnAnOldDisk(test *testing.T) {
	play(test, threeBareNodes, func(t *trial) {
		t.loseColdWitness()
		leader := t.leading(cluster.ControlGroup)
		wiped := t.where(func(h *host) bool { return h != leader && h != t.hosts[0] })[0]
		first, image := wiped.node.Host.Replica(cluster.ControlGroup).ID, wiped.machine.Disk.Copy()
		t.takeDown(wiped, true)
		wiped.machine.Disk.Wipe()
		wiped.keptDown--
		t.catch(func() bool { return len(leader.node.Agent.View().Groups[cluster.ControlGroup].Members) > 3 })
		t.takeDown(wiped, true)
		wiped.machine.Disk.Restore(image)
		wiped.keptDown--
		t.Sleep(time.Millisecond)
		t.catch(func() bool {
			if !wiped.up() || wiped.node.Host == nil {
				return false
			}
			r := wiped.node.Host.Replica(cluster.ControlGroup)
			return r != nil && r.ID != first
		})
		if !slices.Contains(leader.node.Host.Replica(cluster.ControlGroup).Voters(), first) {
			t.Fail(errors.New("the first replica has been voted out too soon"))
		}
		t.restart([]*host{leader}, time.Second)
		t.await("electing a leader", operatorPatience, func() error { return t.allLed(t.routersView().Groups[:1]) })
	})
}
