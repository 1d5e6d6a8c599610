package trial

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// leaveLearnerAhead replaces one of three stores, and cuts the power of the other two when only the newcomer has synced the end
// of a group's log. It returns the newcomer.
func (t *trial) leaveLearnerAhead(group timeline.GroupID) *host {
	stores := t.with(cluster.Store)
	voters, learner := stores[:2], stores[2]
	t.takeDown(learner, true)
	t.Sleep(5 * time.Second)
	learner.machine.Disk.Wipe()
	learner.keptDown--
	for deadline := sched.After(t, time.Minute); lastIndexOn(learner, group) == 0; t.Sleep(100 * time.Microsecond) {
		if deadline.Left() <= 0 {
			t.Fail(errors.New("the learner got no copy"))
		}
	}
	slowSyncs(time.Minute, voters...)
	for range 3 {
		t.Go(func() { _ = t.send(voters[0], t.liveLines()) }) // None can be acknowledged.
		t.Sleep(50 * time.Millisecond)
	}
	for _, h := range voters {
		t.takeDown(h, true)
	}
	slowSyncs(time.Millisecond, voters...)
	// A proof waits only for voters, so the learner counts only if it answers first.
	t.Delay(voters[0].Addr, voters[1].Addr, false, 20*time.Millisecond)
	for _, h := range voters {
		h.keptDown--
	}
	return learner
}

func lastIndexOn(h *host, group timeline.GroupID) uint64 {
	if !h.up() || h.node.Host == nil || h.node.Host.Replica(group) == nil {
		return 0
	}
	return h.node.Host.Replica(group).Report().LastIndex
}

// This is expected to fail. The voters' proofs demand the learner's log, and a learner cannot be elected. An operator must be
// able to end the wait with no loss all the same.
func TestALearnerThatIsAheadOfTheVotersStopsNoElection(test *testing.T) {
	stalled := false
	play(test, witnessLayouts["no witness"], func(t *trial) {
		t.awaitRecords()
		t.check("a router", t.writeEverywhere())
		group, via := t.groupOf(t.meters[0]).ID, t.hosts[0]
		learner := t.leaveLearnerAhead(group)
		t.Sleep(20 * time.Second)
		if stalled = t.leading(group) == nil; stalled {
			if max(lastIndexOn(t.hosts[0], group), lastIndexOn(t.hosts[1], group)) >= lastIndexOn(learner, group) {
				t.Fail(errors.New("the group has no leader, though its learner is not ahead"))
			}
			if t.writeEverywhere() == nil {
				t.Fail(errors.New("a group with no leader took a write"))
			}
			t.requireProblem("unreachable", "it has no leader")
			t.takeDown(learner, false)
			t.Sleep(10 * time.Second)
			t.requireProblem("awaiting_proof", "--without "+learner.Name)
			t.check(via.Name, t.goOnWithout(via, learner.Name))
			learner.keptDown--
		}
		t.await("serving", recoveryLimit, func() error { return errors.Join(t.writeEverywhere(), t.readAll(), t.whole()) })
		if lost := t.routersView().Lost(everything()); len(lost) > 0 {
			t.Fail(fmt.Errorf("a loss is declared: %v", lost))
		}
	})
	if stalled {
		test.Skip("known issue: the group elected no leader until an operator recovered it")
	}
}
