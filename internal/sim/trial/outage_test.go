package trial

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

const (
	outageSeeds  = 2
	outageLength = 25 * time.Second
)

// outages are single faults on a cluster with the default settings. While each lasts, no write is refused, and
// none waits longer than the limit in simulated time.
var outages = []struct {
	name   string
	limit  time.Duration
	strike func(t *trial, store, controlLeader *host)
}{
	{"a store is killed", time.Second, func(t *trial, h, _ *host) { t.takeDown(h, false) }},
	{"a store loses power", time.Second, func(t *trial, h, _ *host) { t.takeDown(h, true) }},
	{"a store is stopped", 100 * time.Millisecond, func(t *trial, h, _ *host) {
		_ = t.ask(h, func() error { h.node.Drain(2 * time.Second); return nil })
		t.takeDown(h, false)
	}},
	{"a store's disk stalls", time.Second, func(_ *trial, h, _ *host) { h.machine.Disk.Stall(time.Hour) }},
	{"a store's disk is full", time.Second, func(_ *trial, h, _ *host) { h.machine.Disk.Full = true }},
	{"a store hears nothing", time.Second, func(t *trial, h, _ *host) { t.cutWhere(func(_, to *host) bool { return to == h }) }},
	{"a store is not heard", time.Second, func(t *trial, h, _ *host) { t.cutWhere(func(from, _ *host) bool { return from == h }) }},
	{"a store loses its link to control", time.Second, func(t *trial, h, _ *host) { t.sever([]*host{h}, t.with(cluster.Control)) }},
	{"a store loses its link to the routers", time.Second, func(t *trial, h, _ *host) { t.sever([]*host{h}, t.with(cluster.Router)) }},
	{"a store's disk is wiped", time.Second, func(t *trial, h, _ *host) { t.alter(h, (*sim.Disk).Wipe) }},
	{"the control leader is killed", 100 * time.Millisecond, func(t *trial, _, h *host) { t.takeDown(h, false) }},
	{"the control leader loses power", 100 * time.Millisecond, func(t *trial, _, h *host) { t.takeDown(h, true) }},
	{"the control leader's clock jumps", 100 * time.Millisecond, func(_ *trial, _, h *host) { h.machine.ClockError = -time.Hour }},
	{"all of control loses power", 100 * time.Millisecond, func(t *trial, _, _ *host) {
		for _, h := range t.with(cluster.Control) {
			t.takeDown(h, true)
		}
	}},
	{"the cold store is down", 100 * time.Millisecond, func(t *trial, _, _ *host) { t.cold.Failure = 1 }},
}

func TestOneFaultDelaysWritesOnlyBriefly(test *testing.T) {
	for _, outage := range outages {
		test.Run(outage.name, func(test *testing.T) {
			var longest time.Duration
			var refusals int
			for seed := *firstSeed; seed < *firstSeed+outageSeeds; seed++ {
				err := sim.Run(seed, func(w *sim.World) {
					t := plainTrial(w, nil)
					w.Go(func() { t.probe(&longest, &refusals) })
					w.Sleep(w.Between(2*time.Second, 3*time.Second))
					outage.strike(t, pick(w, t.with(cluster.Store)...), t.controlLeader())
					w.Sleep(outageLength)
				})
				if err != nil {
					test.Fatalf("seed %d: %v", seed, err)
				}
			}
			test.Logf("longest wait %v, %d refusals", longest.Round(time.Millisecond), refusals)
			if longest > outage.limit || refusals > 0 {
				test.Errorf("want at most %v, and no refusal", outage.limit)
			}
		})
	}
}

// plainTrial forms a cluster of three control members, four stores and a router, with the default settings.
func plainTrial(w *sim.World, log io.Writer) *trial { return shapedTrial(w, log, controlApart(4)) }

func shapedTrial(w *sim.World, log io.Writer, layout shape, changes ...func(*cluster.Settings)) *trial {
	t := &trial{site: newSite(w, log), counts: map[string]int{}, settings: cluster.DefaultSettings()}
	t.settings.ColdURL = "simulated"
	for _, change := range changes {
		change(&t.settings)
	}
	for _, roles := range layout {
		if h := t.addHost("", roles...); h.Has(cluster.Control) {
			t.control = append(t.control, h.Name)
		}
	}
	for i := range 12 {
		t.meters = append(t.meters, fmt.Sprintf("m%02d", i))
	}
	t.ledger = newLedger(time.Second)
	t.form(t.settings, t.meters[1:], formLimit)
	t.await("becoming whole", formLimit, t.whole)
	return t
}

func (t *trial) controlLeader() *host {
	var status *cluster.Status
	t.await("finding the control leader", formLimit, func() error {
		return t.ask(t.hosts[0], func() (err error) {
			status, err = t.hosts[0].node.Agent.Status()
			return err
		})
	})
	return t.hosts[slices.IndexFunc(t.hosts, func(h *host) bool { return h.Name == status.Leaders[cluster.ControlGroup] })]
}

// probe sends a live point of every meter four times a second.
func (t *trial) probe(longest *time.Duration, refusals *int) {
	for h := t.with(cluster.Router)[0]; ; t.Sleep(250 * time.Millisecond) {
		lines, due := t.liveLines(), t.Elapsed()
		h.spawn(func() {
			if t.write(h, lines) != nil {
				*refusals++
			}
			*longest = max(*longest, t.Elapsed()-due)
		})
	}
}
