package trial

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestStoresOnOldDisksPledgeNothingWhileControlWaits(test *testing.T) {
	for name, stagger := range map[string]time.Duration{"together": 0, "one by one": 6 * time.Second} {
		test.Run(name, func(test *testing.T) {
			play(test, controlOnStores(4, 1), func(t *trial) {
				old := slices.Concat(t.hosts[4:], t.hosts[:3])
				meter, version := t.forgetMove(old, t.hosts[3], 6)
				if stagger > 0 {
					old[0].machine.Disk.Wipe() // with no witness, control waits for as long as it takes
				}
				for _, h := range old {
					h.keptDown = 0
					t.Sleep(stagger)
				}
				t.requireNoWriteFor(9*time.Second+4*stagger, meter)
				t.requireAllGoOn(version)
				t.await("writing", 15*time.Second, t.writeEverywhere)
			})
		})
	}
}

func TestStoresOnOldDisksPledgeNothingWithoutControlIfTheColdStoreKnowsBetter(test *testing.T) {
	play(test, controlApart(4), func(t *trial) {
		stores := t.with(cluster.Store)
		old := append(slices.Clone(stores[:3]), t.with(cluster.Router)...)
		meter, version := t.forgetMove(old, stores[3], 30)
		for _, h := range old {
			h.keptDown = 0
		}
		t.requireNoWriteFor(40*time.Second, meter)
		t.requireAllGoOn(version)
	}, func(s *cluster.Settings) { s.LateWindow = 10 * time.Second })
}
