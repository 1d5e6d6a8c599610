package trial

import (
	"errors"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// leaveLearnerAhead replaces one of three stores, and cuts the power of the other two when only the newcomer has synced the end
// of a group's log.
func (t *trial) leaveLearnerAhead(group timeline.GroupID) {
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
}

func lastIndexOn(h *host, group timeline.GroupID) uint64 {
	if !h.up() || h.node.Host == nil || h.node.Host.Replica(group) == nil {
		return 0
	}
	return h.node.Host.Replica(group).Report().LastIndex
}

func TestALearnerThatIsAheadOfTheVotersStopsNoElection(test *testing.T) {
	play(test, witnessLayouts["no witness"], func(t *trial) {
		t.awaitRecords()
		t.check("a router", t.writeEverywhere())
		t.leaveLearnerAhead(t.groupOf(t.meters[0]).ID)
		t.requireAllServed()
	})
}
