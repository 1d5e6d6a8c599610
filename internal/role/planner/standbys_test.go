package planner

import (
	"testing"
	"time"
)

func TestTheGroupsOfALostStoreOrZoneGoToDifferentSurvivors(t *testing.T) {
	for stores := 3; stores <= 33; stores++ {
		for _, zones := range [][]string{nil, {"a", "b", "c"}} {
			if zones != nil && stores%3 != 0 {
				continue // the stores of the smaller zones hold more replicas, and should rest in them
			}
			w, backs := newWorld(t, 1, stores, zones...).form(1), map[[2]string]int{}
			for _, g := range dataGroups(w.view) {
				for _, m := range g.Members {
					pair := [2]string{m.Node, g.Leader}
					if zones != nil {
						pair[1] = w.view.Node(g.Leader).Zone
					}
					if backs[pair] += oneIf(m.Node != g.Leader && !g.Spare(m.Node)); backs[pair] > 1 {
						t.Errorf("with %d stores in the zones %v, %s would take over two groups from %s", stores, zones, pair[0], pair[1])
					}
				}
			}
		}
	}
}

func TestAnEmptyStoreReplacesADeadOneThoughOtherProgramsFillItsProcessor(t *testing.T) {
	f := steadyFarm(t, 3, 0.4)
	dead := f.view.Node("s0002")
	dead.Down, dead.Retiring = true, true
	f.add("s0003")
	f.machines["s0003"].others = 1
	f.until(time.Minute, "its replicas leave", func() bool { return f.census().groups["s0002"] == 0 })
}
