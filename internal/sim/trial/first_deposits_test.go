package trial

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// Control renews no horizon until it has formed the cluster. That is no silence, and a deposit could not be withdrawn from a disk that hangs.
func TestRangesLeaveAGroupWhoseFollowersDisksHangAsTheClusterForms(test *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+2; seed++ {
		err := sim.Run(seed, func(w *sim.World) {
			t := &trial{site: newSite(w, nil), counts: map[string]int{}, settings: cluster.DefaultSettings(), meters: []string{"a"}}
			t.control, t.ledger = []string{t.addHost("", cluster.Control, cluster.Router).Name}, newLedger(time.Second)
			for range 7 {
				t.addHost("", cluster.Store)
			}
			t.Sleep(5 * time.Second)
			t.form(t.settings, nil, formLimit)
			t.await("a first write", formLimit, t.writeEverywhere)
			group := t.routersView().Timeline.Place([]byte("a"), t.Now()).Group
			for _, h := range t.with(cluster.Store) {
				if r := h.node.Host.Replica(group); r != nil && r.Leads() == 0 {
					h.machine.Disk.Stall(time.Hour)
				}
			}
			t.await("taking writes", 30*time.Second, t.writeEverywhere)
		})
		if err != nil {
			test.Errorf("seed %d: %v", seed, err)
		}
	}
}
