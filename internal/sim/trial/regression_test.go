package trial

import (
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// Too few seeds meet the cases of this file for the usual run to guard them.

func TestOneFastClockCannotPledgeFarAhead(test *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		t := plainTrial(w, nil)
		store := t.with(cluster.Store)[0]
		store.machine.ClockError = 48 * time.Hour
		for _, h := range t.with(cluster.Control) {
			t.takeDown(h, true)
		}
		w.Sleep(10 * time.Second)
		pledge, err := t.askPledge(store)
		if ahead := time.Duration(pledge.Below - w.Now()); err != nil || ahead <= 0 || ahead > 2*t.settings.Lead {
			test.Errorf("the store has pledged %v ahead: %v", ahead, err)
		}
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestANodeThatCannotSyncIsNeverElected(test *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		var log strings.Builder
		t := plainTrial(w, &log)
		stalled := t.with(cluster.Store)[0]
		stalled.machine.Disk.Stall(time.Hour)
		log.Reset()
		// The other stores hear only the stalled one, so each is free to vote for it.
		t.cutWhere(func(from, to *host) bool {
			return from.Has(cluster.Store) && to.Has(cluster.Store) && from != stalled && to != stalled
		})
		w.Sleep(10 * time.Second)
		if strings.Contains(log.String(), "msg=leading node="+stalled.Name) {
			test.Errorf("it was elected:\n%s", &log)
		}
	})
	if err != nil {
		test.Fatal(err)
	}
}

// askPledge returns a store's standing pledge, as a router gets it.
func (t *trial) askPledge(store *host) (pledge cluster.Pledge, err error) {
	router := t.with(cluster.Router)[0]
	err = t.ask(router, func() (err error) {
		pledge, err = rpc.CallJSON[cluster.Pledge](router.node.Agent.Endpoint, store.Addr, rpc.KindPledge, time.Second, 0)
		return err
	})
	return pledge, err
}
