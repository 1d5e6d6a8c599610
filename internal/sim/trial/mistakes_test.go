package trial

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// The cases of this file are an operator's mistakes. Undoing the mistake must be enough to mend each.

// threeStores forms a cluster in which every store has every point, and data goes cold within seconds.
func threeStores(w *sim.World, capacity int) *trial {
	t := &trial{site: newSite(w, nil), counts: map[string]int{}, settings: cluster.DefaultSettings(), meters: []string{"a", "z"}}
	t.control = []string{t.addHost("", cluster.Control, cluster.Router).Name}
	for range 3 {
		t.addHost("", cluster.Store).machine.Disk.Capacity = capacity
	}
	s := &t.settings
	s.LateWindow, s.HotRetention, s.ColdBucket, s.ColdURL = 6*time.Second, 30*time.Second, 5*time.Second, "simulated"
	t.ledger = newLedger(s.ColdBucket)
	t.form(t.settings, nil, formLimit)
	t.await("becoming whole", formLimit, t.whole)
	return t
}

func TestStoresStartedUnderOtherNamesLoseNothing(test *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		t := threeStores(w, 0)
		t.cold.Failure = 1
		t.await("writing", formLimit, t.writeEverywhere)
		w.Sleep(5 * time.Second)
		for _, rename := range []func(*host){func(h *host) { h.Name += "-new" }, func(h *host) { h.Name = h.Addr }} {
			for _, h := range t.with(cluster.Store) {
				rename(h)
				h.process.Kill()
			}
			w.Sleep(10 * time.Second)
		}
		t.await("reading everything", recoveryLimit, func() error {
			return t.ask(t.hosts[0], func() error { return t.read(t.hosts[0], everything(), false) })
		})
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestAChangeOfSettingsCannotUndoOneThatItHasNotSeen(test *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		t := threeStores(w, 0)
		h, longer, manual := t.hosts[0], t.settings, t.settings
		longer.ColdRetention, manual.Autopilot = 2*longer.ColdRetention, false
		configure := func(to cluster.Settings) error {
			return t.ask(h, func() error { return h.node.Agent.Configure(t.settings, to) })
		}
		first, repeat, second := configure(longer), configure(longer), configure(manual)
		kept := h.node.Agent.View().Settings.ColdRetention
		if first != nil || repeat != nil || rpc.CodeOf(second) != rpc.Conflict || kept != longer.ColdRetention {
			test.Errorf("the changes got %v, %v and %v, and the cold retention is %v", first, repeat, second, kept)
		}
	})
	if err != nil {
		test.Fatal(err)
	}
}

// writeNoise sends a live point, which does not compress, for each of some hundred meters.
func (t *trial) writeNoise() error {
	var body []byte
	for i := range 500 {
		body = fmt.Appendf(body, "reading,meter=m%d voltage=%v,load=%v,temperature=%v %d\n",
			i, t.Random.Float64(), t.Random.Float64(), t.Random.Float64(), t.Now())
	}
	return t.ask(t.hosts[0], func() error {
		if result := t.hosts[0].router.Write(body, time.Nanosecond); len(result.Refused) > 0 {
			return errors.New(result.Refused[0].Detail)
		}
		return nil
	})
}

func TestDisksThatFillWhileTheColdStoreIsAwayDrainWhenItReturns(test *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		t := threeStores(w, 8<<20)
		t.cold.Failure = 1
		for refusals := 0; refusals < 100; w.Sleep(250 * time.Millisecond) {
			refusals++
			if t.writeNoise() == nil {
				refusals = 0
			}
		}
		t.cold.Failure = 0
		t.await("moving old data to the cold tier", recoveryLimit, t.tiered)
		t.await("taking writes", recoveryLimit, t.writeNoise)
	})
	if err != nil {
		test.Fatal(err)
	}
}
