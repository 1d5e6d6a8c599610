package planner

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestNoGroupIsFoundedOnStoresInMaintenance(t *testing.T) {
	for _, excused := range [][]int{{0, 3, 6}, {0, 1, 2, 3, 4, 5, 6, 7}} {
		w := newWorld(t, 1, 9).addCollectors(9, false).form(18)
		before := len(w.view.Groups)
		for _, i := range excused {
			w.view.Node(storeName(i)).MaintenanceUntil = epoch + int64(time.Hour)
		}
		w.addNode(storeName(9), "", cluster.Store)
		w.run(10 * time.Second)
		if grew := len(w.view.Groups) > before; grew != (len(excused) == 3) {
			t.Errorf("with %d stores in maintenance, there are %d new groups", len(excused), len(w.view.Groups)-before)
		}
		for _, g := range w.view.Groups[before:] {
			for _, m := range g.Members {
				if w.view.InMaintenance(w.view.Node(m.Node)) {
					t.Errorf("group %d was founded on %s", g.ID, m.Node)
				}
			}
		}
	}
}

func TestAStoreLeadsAgainAfterMaintenanceWhereLeadingCostsLittle(t *testing.T) {
	f := newFarm(newWorld(t, 1, 3).addCollectors(12, true), 60, 0.6)
	f.leading = 1.05
	f.view.Node(storeName(0)).MaintenanceUntil = epoch + int64(time.Minute)
	if f.run(30 * time.Second); f.census().leads[storeName(0)] != 0 {
		t.Fatal("a store in maintenance leads")
	}
	f.machines[storeName(0)].speed /= 1.3
	if f.run(2 * time.Minute); f.census().leads[storeName(0)] != 2 {
		t.Errorf("the stores lead %v", f.census().leads)
	}
}
