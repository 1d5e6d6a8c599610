package trial

import (
	"fmt"
	"slices"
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

// With a voter away a write takes two rounds, and each may first wait for a sync that is under way.
func TestWritesOfTwoRoundsOutlastAnAttemptAndAreStillStored(test *testing.T) {
	for sync := 200 * time.Millisecond; sync <= 600*time.Millisecond; sync += 40 * time.Millisecond {
		play(test, controlApart(3), func(t *trial) {
			stores := t.with(cluster.Store)
			t.takeDown(stores[2], false)
			t.Sleep(6 * time.Second)
			slowSyncs(sync, stores...)
			var longest time.Duration
			var refusals int
			for range 3 {
				t.Go(func() { t.probe(&longest, &refusals) })
				t.Sleep(90 * time.Millisecond)
			}
			t.Sleep(10 * time.Second)
			refusals = 0
			if t.Sleep(20 * time.Second); refusals > 0 {
				test.Errorf("with syncs of %v, %d writes were refused", sync, refusals)
			}
		})
	}
}

func TestOneSlowWriteBuysAStoreThatThenFreezesNoTime(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		stores := t.with(cluster.Store)
		t.Sleep(5 * time.Second)
		mend := t.slowDown(0, stores[:1])
		slowSyncs(700*time.Millisecond, stores[0])
		t.check("a router", t.writeEverywhere())
		mend()
		t.Sleep(15 * time.Second)
		stores[0].process.Pause()
		t.check("a router", t.writeEverywhere())
	})
}

// Control has one entry under way at a time, so its followers' disks rest while the leader's stalls.
func TestASlowDiskThatRestsDoesNotPassForAQuickOne(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		slowSyncs(700*time.Millisecond, t.hosts...)
		t.Sleep(5 * time.Second)
		members := t.with(cluster.Control)
		term := func(h *host) uint64 { return h.node.Host.Replica(cluster.ControlGroup).Leads() }
		leader := members[slices.IndexFunc(members, func(h *host) bool { return term(h) != 0 })]
		before := term(leader)
		for range 5 {
			leader.machine.Disk.Stall(3500 * time.Millisecond)
			t.Sleep(10 * time.Second)
		}
		if term(leader) != before {
			t.Fail(fmt.Errorf("%s has given way to a member that is as slow", leader.Name))
		}
	})
}
