package trial

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func slowSyncs(length time.Duration, hosts ...*host) {
	for _, h := range hosts {
		h.machine.Disk.MinSync, h.machine.Disk.MaxSync = length, length+length/10
	}
}

// slowDisks leave every group a majority that can sync. Where three syncs take longer than a write may, only reads are owed.
var slowDisks = []struct {
	name   string
	writes bool
	strike func(t *trial, stores []*host)
}{
	{"all disks are slow", true, func(t *trial, _ []*host) { slowSyncs(700*time.Millisecond, t.hosts...) }},
	{"one disk is slow and another store dies", true, func(t *trial, stores []*host) {
		slowSyncs(700*time.Millisecond, stores[0])
		t.Sleep(5 * time.Second)
		t.takeDown(stores[1], false)
	}},
	{"one disk crawls and another store dies", false, func(t *trial, stores []*host) {
		slowSyncs(3*time.Second, stores[0])
		t.Sleep(5 * time.Second)
		t.takeDown(stores[1], false)
	}},
	{"all disks are slow and a store loses power", true, func(t *trial, stores []*host) {
		slowSyncs(700*time.Millisecond, t.hosts...)
		t.Sleep(5 * time.Second)
		t.takeDown(stores[0], true)
	}},
	{"all disks are slow and one hangs", true, func(t *trial, stores []*host) {
		slowSyncs(700*time.Millisecond, t.hosts...)
		t.Sleep(5 * time.Second)
		stores[0].machine.Disk.Stall(time.Hour)
	}},
	{"all disks crawl and a store dies", false, func(t *trial, stores []*host) {
		slowSyncs(3*time.Second, t.hosts...)
		t.takeDown(stores[0], false)
	}},
}

func TestGroupsServeOnSlowDisks(test *testing.T) {
	for _, c := range slowDisks {
		test.Run(c.name, func(test *testing.T) {
			for seed := *firstSeed; seed < *firstSeed+outageSeeds; seed++ {
				err := sim.Run(seed, func(w *sim.World) {
					t := plainTrial(w, nil)
					var longest time.Duration
					var refusals int
					w.Go(func() { t.probe(&longest, &refusals) })
					w.Sleep(2 * time.Second)
					old := everything()
					old.To = w.Now()
					c.strike(t, t.with(cluster.Store))
					w.Sleep(45 * time.Second)
					refusals = 0
					for h, end := t.with(cluster.Router)[0], w.Elapsed()+10*time.Second; w.Elapsed() < end; w.Sleep(time.Second) {
						t.check(h.Name, t.ask(h, func() error { return t.read(h, old, false) }))
					}
					if c.writes && refusals > 0 {
						w.Fail(fmt.Errorf("%d writes were refused in 10 s", refusals))
					}
				})
				if err != nil {
					test.Errorf("seed %d: %v", seed, err)
				}
			}
		})
	}
}
