package trial

import (
	"errors"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestAnEntryThatMakesNoSenseStopsNoReplica(test *testing.T) {
	// The first byte is the kind: points, a floor, an edit of the catalog, and none that is known.
	entries := []string{"\x01\x03\x03 cut short", "\x02 short", "\x03 no edit", "\xc8"}
	var longest time.Duration
	var refusals, committed int
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t := plainTrial(w, nil)
		w.Go(func() { t.probe(&longest, &refusals) })
		w.Sleep(2 * time.Second)
		for _, h := range t.with(cluster.Store) {
			t.check("a leader", t.ask(h, func() (err error) {
				for _, r := range h.node.Host.Replicas() {
					for i := 0; i < len(entries) && r.Leads() != 0; i++ {
						_, failure := r.Commit([]byte(entries[i]), time.Second)
						err, committed = errors.Join(err, failure), committed+1
					}
				}
				return err
			}))
		}
		// Another replica of each group that it led now has to have applied them too.
		t.takeDown(t.with(cluster.Store)[0], false)
		w.Sleep(5 * time.Second)
	})
	if err != nil || committed == 0 || refusals > 0 || longest > 2*time.Second {
		test.Errorf("after %d such entries, %d writes were refused and one waited %v (%v)", committed, refusals, longest, err)
	}
}
