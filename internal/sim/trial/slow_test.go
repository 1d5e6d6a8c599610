package trial

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// slowdowns leave a store's machine looking idle.
var slowdowns = map[string]func(*trial, *host){
	"it is stopped most of the time": func(t *trial, h *host) {
		for {
			h.process.Pause()
			t.Sleep(t.Between(200*time.Millisecond, 300*time.Millisecond))
			h.process.Resume()
			t.Sleep(30 * time.Millisecond)
		}
	},
	"the routers cannot reach it": func(t *trial, h *host) {
		t.cutWhere(func(from, to *host) bool { return from.Has(cluster.Router) && to == h })
	},
}

func TestAStoreThatAnswersSlowlyGivesUpWhatItLeads(test *testing.T) {
	for name, strike := range slowdowns {
		eachSeed(test, breadth.Of[uint64](1, 4), controlApart(4), func(t *trial) {
			w := t.World
			var longest time.Duration
			var refusals int
			w.Go(func() { t.probe(&longest, &refusals) })
			w.Sleep(3 * time.Second)
			slow, version := pick(w, t.with(cluster.Store)...), t.routersView().Timeline.Version()
			w.Go(func() { strike(t, slow) })
			w.Sleep(10 * time.Second)
			longest, refusals = 0, 0
			w.Sleep(time.Minute)
			leads := slices.ContainsFunc(slow.node.Host.Replicas(), func(r *consensus.Replica) bool { return r.Leads() != 0 })
			if leads || longest > 100*time.Millisecond || refusals > 0 || t.routersView().Timeline.Version() != version {
				w.Fail(fmt.Errorf("%s: it leads: %v; %d refusals, a wait of %v, and scheme %d", name, leads, refusals, longest, t.routersView().Timeline.Version()))
			}
		})
	}
}

func TestAStoreLeadsNothingWhileItsHostRobsIt(test *testing.T) {
	eachSeed(test, breadth.Of[uint64](1, 4), controlApart(4), func(t *trial) {
		var longest time.Duration
		var refusals int
		t.Go(func() { t.probe(&longest, &refusals) })
		t.Sleep(3 * time.Second)
		robbed := pick(t.World, t.with(cluster.Store)...)
		busyLeads := func() (count int) {
			for id := range t.routersView().Front() {
				if r := robbed.node.Host.Replica(id); r != nil && r.Leads() != 0 {
					count++
				}
			}
			return count
		}
		before := busyLeads()
		robbed.cpu, robbed.stolen = 0.6, 0.4
		t.Sleep(10 * time.Second)
		soon := busyLeads()
		t.Sleep(30 * time.Second)
		later := busyLeads()
		robbed.cpu, robbed.stolen = 0, 0
		t.Sleep(15 * time.Second)
		if before == 0 || soon+later > 0 || busyLeads() != before || refusals > 0 {
			t.Fail(fmt.Errorf("it led %d groups, then %d and %d, and at last %d, with %d refusals", before, soon, later, busyLeads(), refusals))
		}
	})
}

func TestAStoreThatRoutersCannotReachGivesUpWhatItLeadsWithNoTraffic(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t := plainTrial(w, nil)
		w.Sleep(15 * time.Second)
		cut := pick(w, t.with(cluster.Store)...)
		slowdowns["the routers cannot reach it"](t, cut)
		w.Sleep(15 * time.Second)
		if slices.ContainsFunc(cut.node.Host.Replicas(), func(r *consensus.Replica) bool { return r.Leads() != 0 }) {
			w.Fail(fmt.Errorf("%s still leads", cut.Name))
		}
	})
	if err != nil {
		test.Error(err)
	}
}
