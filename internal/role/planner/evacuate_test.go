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
