package planner

import (
	"testing"
	"time"
)

// A dry run can see a view that the planner has yet to watch.
func TestADryRunJustAsAStoreReturnsPlansNoEvacuation(t *testing.T) {
	w := newWorld(t, 1, 3).addCollectors(20, false).form(600)
	w.view.Settings.Autopilot = false
	away := w.view.Node(storeName(2))
	away.Down = true
	w.run(RepairDelay(&w.view.Settings) + 2*repairGrace)
	away.Down = false
	planned := make(chan bool)
	go func() { planned <- w.Next(w.view, w.clock) != nil }()
	select {
	case moves := <-planned:
		if moves {
			t.Error("ranges were to leave groups that are whole")
		}
	case <-time.After(time.Minute):
		t.Fatal("the dry run does not end")
	}
}

// After a recovery, one group may report its new leader while the others' last reports still say that they wait.
func TestNoRangeLeavesAGroupThatHasJustBeenRebuilt(t *testing.T) {
	w := newWorld(t, 1, 3).addCollectors(20, false).form(600)
	w.view.Settings.Autopilot = false
	g := &w.view.Groups[1]
	state := entry(w.groups, g.ID)
	state.copies = map[string]copyState{g.Members[0].Node: {stalled: true}}
	wait := func(length time.Duration) (lost bool) {
		for end := w.clock + length; w.clock < end; w.clock += time.Second {
			w.watch(w.view, w.clock)
		}
		return state.lost.lasted(lostFor)
	}
	if !wait(time.Minute) {
		t.Fatal("a group that waits for proof does not count as lost")
	}
	if g.RebuiltAt = 1; wait(lostFor - time.Second) {
		t.Error("it counts as lost before its new member has had time to lead")
	}
	if !wait(2 * lostFor) {
		t.Error("it does not count as lost again")
	}
}
