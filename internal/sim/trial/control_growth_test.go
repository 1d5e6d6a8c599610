package trial

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// This is expected to fail. Control does not yet know that a member has died, so it takes a fourth voter and drops its witness. It then
// needs the newcomer, which can have no proof without the dead member.
func TestControlOutlivesARestartOfAMemberThatJoinedJustAsAnotherDied(test *testing.T) {
	waits := false
	play(test, witnessLayouts["no witness"], func(t *trial) {
		t.awaitRecords()
		leader := t.leading(cluster.ControlGroup)
		dead := t.where(func(h *host) bool { return h != leader })[0]
		newcomer := t.addHost(dead.Zone, dead.Roles...)
		until := func(holds func() bool) {
			for end := t.Elapsed() + formLimit; !holds() && t.Elapsed() < end; {
				t.Sleep(time.Millisecond)
			}
		}
		until(func() bool { return leader.node.Agent.View().Node(newcomer.Name) != nil })
		t.lose(dead)
		until(func() bool { return len(leader.node.Host.Replica(cluster.ControlGroup).Voters()) == 4 })
		t.restart([]*host{newcomer}, time.Second)
		t.Sleep(operatorPatience)
		if waits = t.leading(cluster.ControlGroup) == nil; waits && !slices.Contains(t.namedAsSilent(leader), dead.Name) {
			test.Error("status does not name the command that ends the wait")
		}
	})
	if waits {
		test.Skip("a known issue: control has no leader")
	}
	test.Error("the known issue is gone, so let this test require that")
}

// This is expected to fail. A wiped member returns on an old disk while it is being replaced, and its former replica then neither answers
// nor counts as lost. The leader restarts while the third member is behind, and gets no proof. Only this seed is known to show it, so a
// change to the servers can hide it.
func TestControlOutlivesARestartBesideAWipedMemberOnAnOldDisk(test *testing.T) {
	const seed = 754200727
	switch failure := thisProgram().runShard(test.Context(), seed, 1)[0].Failure; {
	case strings.Contains(failure, "the control group cannot serve: it has no leader"):
		test.Skip("a known issue: control has no leader")
	case failure != "":
		test.Error(failure)
	default:
		test.Error("the seed no longer shows the known issue: require that if it is fixed, and otherwise script it")
	}
}
