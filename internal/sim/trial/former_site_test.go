package trial

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

func TestARecoveryAtAFormerSiteHasWhatWasEditedAtTheHome(test *testing.T) {
	for _, homeAgain := range []bool{false, true} {
		play(test, controlOnStores(3, 1), func(t *trial) {
			router, erased, imported := t.with(cluster.Router)[0], t.daysAgo(30), t.daysAgo(20)
			t.importKept(router, erased)
			t.Sleep(5 * time.Second)
			control, machines := t.control, map[*host]*sim.Machine{}
			for _, h := range t.hosts {
				machines[h] = h.machine
			}
			t.moveAll(nil)
			t.Sleep(20 * time.Second)
			t.insist(router, "deleting", func() error {
				_, err := router.node.Edits.Begin(deleteOf("kept", point.AlignDown(t.daysAgo(25), int64(time.Hour))))
				return err
			})
			t.importKept(router, imported)
			t.Sleep(10 * time.Second)
			if homeAgain {
				t.check("the bucket", objstore.MoveHome(t.cold.Objects, t.routersView().Cluster, 0))
			}

			lost := t.hosts[1:3]
			for _, h := range t.hosts {
				t.takeDown(h, true)
				if h.machine, h.Addr = machines[h], machines[h].Addr; !slices.Contains(lost, h) {
					h.keptDown = 0
				}
			}
			t.control = control
			t.Sleep(15 * time.Second)
			t.check("the recovery", t.goOnWithout(router, lost[0].Name, lost[1].Name))
			t.Sleep(20 * time.Second)
			for want, at := range []int64{erased, imported} {
				if values, _ := t.readKept(router, at, loadField); values != want {
					test.Errorf("%d values are read, want %d", values, want)
				}
			}
		})
	}
}
