package trial

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/cluster"
	"github.com/veltra-grid/wattshed/internal/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// Too few seeds meet this case for the usual run to guard it.
func TestOneFastClockCannotPledgeFarAhead(test *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		t := plainTrial(w)
		store := t.with(cluster.Store)[0]
		store.machine.ClockError = 48 * time.Hour
		for _, h := range t.with(cluster.Control) {
			t.takeDown(h, true)
		}
		w.Sleep(10 * time.Second)
		pledge, err := rpc.CallJSON[cluster.Pledge](rpc.NewEndpoint(w, w.Network()), store.Addr, rpc.KindPledge, time.Second, 0)
		if ahead := time.Duration(pledge.Below - w.Now()); err != nil || ahead <= 0 || ahead > 2*t.settings.Lead {
			test.Errorf("the store has pledged %v ahead: %v", ahead, err)
		}
	})
	if err != nil {
		test.Fatal(err)
	}
}
