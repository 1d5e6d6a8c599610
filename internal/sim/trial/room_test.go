package trial

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// smallDisks forms a cluster whose first host is a router and whose second is control. It has a store for each capacity,
// and hot data that goes cold after a retention. The meters of writeNoise are spread over as many partitions as there are cuts, and one.
func smallDisks(w *sim.World, retention time.Duration, cuts []string, capacities ...int) (*trial, []*host) {
	t := &trial{site: newSite(w, nil), counts: map[string]int{}, settings: cluster.DefaultSettings()}
	t.addHost("", cluster.Router)
	t.control = []string{t.addHost("", cluster.Control).Name}
	for _, capacity := range capacities {
		t.addHost("", cluster.Store).machine.Disk.Capacity = capacity
	}
	s := &t.settings
	s.LateWindow, s.HotRetention, s.ColdBucket, s.ColdURL, s.Autopilot = 6*time.Second, retention, 5*time.Second, "simulated", false
	t.ledger = newLedger(s.ColdBucket)
	t.form(t.settings, cuts, formLimit)
	t.await("becoming whole", formLimit, t.whole)
	return t, t.with(cluster.Store)
}

var sixPartitions = []string{"m18", "m25", "m33", "m4", "m48"}

// makeNoise writes four times a second for a while, and returns the last refusal.
func (t *trial) makeNoise(length time.Duration) (refused error) {
	for end := t.Elapsed() + length; t.Elapsed() < end; t.Sleep(250 * time.Millisecond) {
		if err := t.writeNoise(); err != nil {
			refused = fmt.Errorf("at %v: %w", t.Elapsed(), err)
		}
	}
	return refused
}

func TestOneGroupCannotFillTheSharedLog(test *testing.T) {
	const capacity = 16 << 20
	for name, c := range map[string]struct {
		cuts   []string
		strike func(t *trial, stores []*host)
	}{
		"a store is down beside idle groups": {[]string{"m2", "m3", "m4"}, func(t *trial, stores []*host) {
			// It leads an idle group, whose next leader keeps its first entry for it.
			t.takeDown(stores[2], false)
		}},
		"one link is cut": {sixPartitions, func(t *trial, stores []*host) {
			t.Cut(stores[0].Addr, stores[1].Addr)
			t.Cut(stores[1].Addr, stores[0].Addr)
		}},
	} {
		err := sim.Run(*firstSeed, func(w *sim.World) {
			t, stores := smallDisks(w, 12*time.Second, c.cuts, capacity, capacity, capacity)
			_ = t.makeNoise(5 * time.Second)
			// The followers have yet to learn that this write is committed.
			t.check("a router", t.writeNoise())
			c.strike(t, stores)
			_ = t.makeNoise(5 * time.Second)
			t.check("a router", t.makeNoise(90*time.Second))
			// What was carried forward is there after a power cut.
			t.crash(true, stores[:2]...)
			t.await("taking writes", recoveryLimit, t.writeNoise)
			for _, h := range stores {
				if h.up() && len(h.node.Host.Aside()) > 0 {
					w.Fail(fmt.Errorf("%s has set aside %+v", h.Name, h.node.Host.Aside()))
				}
			}
		})
		if err != nil {
			test.Errorf("%s: %v", name, err)
		}
	}
}

func TestDisksThatFillWhileControlIsAwayDrainWhenItReturns(test *testing.T) {
	for name, capacities := range map[string][]int{"all": {6 << 20, 6 << 20, 6 << 20}, "only the followers": {0, 6 << 20, 6 << 20}} {
		err := sim.Run(*firstSeed, func(w *sim.World) {
			t, stores := smallDisks(w, 12*time.Second, nil, capacities...)
			t.check("a router", t.makeNoise(time.Second))
			t.takeDown(t.hosts[1], false)
			if t.makeNoise(150*time.Second) == nil {
				w.Fail(errors.New("the disks have not filled"))
			}
			for _, h := range stores {
				if problems := h.node.Host.Problems(); len(problems) > 0 {
					w.Fail(fmt.Errorf("%v", problems))
				}
			}
			t.hosts[1].keptDown--
			t.await("taking writes", 2*recoveryLimit, t.writeNoise)
		})
		if err != nil {
			test.Errorf("%s: %v", name, err)
		}
	}
}

func TestAStoreThatFillsAloneCatchesUpOnceItsDataFits(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t, _ := smallDisks(w, 2*time.Minute, sixPartitions, 0, 0, 3<<20)
		t.check("a router", t.makeNoise(2*time.Minute))
		w.Sleep(2 * time.Minute)
		t.await("becoming whole", 2*recoveryLimit, t.whole)
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestAReturningStoreMakesRoomForItsCopies(test *testing.T) {
	const retention, capacity = 2 * time.Minute, 10 << 20
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t, stores := smallDisks(w, retention, nil, 0, 0, capacity)
		t.check("a router", t.makeNoise(retention))
		t.check("a router", t.whole())
		t.takeDown(stores[2], false)
		_ = t.makeNoise(retention)
		stores[2].keptDown--
		t.check("a router", t.makeNoise(20*time.Second))
		t.await("becoming whole", 10*time.Second, t.whole)
	})
	if err != nil {
		test.Fatal(err)
	}
}

// crowdOut has something else take 60 MiB of a host's disk, which leaves the node some bytes. Its reserve is about 16 MiB.
func (t *trial) crowdOut(h *host, left int) {
	ballast := make([]byte, 60<<20)
	t.check(h.Name, t.ask(h, func() error { return disk.WriteFile(h.process.FS(), "ballast", ballast) }))
	h.machine.Disk.Capacity = len(ballast) + left
}

func TestANearlyFullStoreStillCopiesWhatIsSmall(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t := shapedTrial(w, nil, controlApart(3))
		stores := t.with(cluster.Store)
		t.crowdOut(stores[2], 3<<20)
		for range 70 { // It is left out, and its leaders take a checkpoint.
			_ = t.writeEverywhere()
			w.Sleep(time.Second)
		}
		t.takeDown(stores[1], false)
		t.await("reading", 10*time.Second, t.readAll)
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestAFullDiskTakesNoSalvagedPointThoughControlHasNotHeardOfIt(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t, store, _ := flushedTrial(w, func(s *cluster.Settings) { s.Replicas = 1 })
		entry := batch.Points{Fields: len(t.settings.Fields)}
		entry.Add(0, []byte("a"), t.Now()-int64(time.Minute), []point.Value{point.FromFloat(1), point.Missing, point.Missing})
		surplus := quarantine.Surplus{Group: 1, Dir: "aside", Replay: func(apply func([]byte, quarantine.Standing) error) error {
			return apply(entryOf(&entry), quarantine.Standing{Surplus: true})
		}}
		salvage := func() error {
			return t.ask(store, func() error {
				_, err := store.node.Store.Recovery.Salvage(surplus)
				return err
			})
		}
		t.takeDown(t.hosts[0], false)
		t.crowdOut(store, 12<<20)
		w.Sleep(time.Second)
		before := store.node.Host.Tally()
		if err := salvage(); err == nil || store.node.Host.Tally() != before {
			test.Errorf("the full disk took %d points: %v", store.node.Host.Tally()-before, err)
		}
		store.machine.Disk.Capacity = 0
		if t.await("salvaging", recoveryLimit, salvage); store.node.Host.Tally() != before+1 {
			test.Error("the point is not stored once there is room")
		}
	})
	if err != nil {
		test.Fatal(err)
	}
}

// The disks stay full until they have half a reserve more, and no report falls into the moment that made them so.
func TestControlHearsOfEveryDiskThatRefusesPoints(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		for _, h := range t.with(cluster.Store) {
			t.crowdOut(h, 12<<20)
			t.Sleep(120 * time.Millisecond)
			h.machine.Disk.Capacity += 14 << 20
		}
		if t.Sleep(2 * time.Second); t.writeEverywhere() == nil {
			t.Fail(errors.New("the disks are not full"))
		}
		for _, h := range t.with(cluster.Store) {
			t.requireProblem("disk_full", h.Name)
		}
	})
}

// The backlog comes faster than checkpoints, so its points are only in the logs when the disks reach their reserve.
// sendBacklog writes a point of 2,000 meters, and reports whether any was accepted.
func (t *trial) sendBacklog(at int64) (accepted bool) {
	t.Sleep(20 * time.Millisecond) // That is a fifth of an 8 MiB disk's reserve between two looks at it.
	var body []byte
	for i := range 2000 {
		body = fmt.Appendf(body, "reading,meter=m%d voltage=%v,load=%v,temperature=%v %d\n", i, t.Random.Float64(), t.Random.Float64(), t.Random.Float64(), at)
	}
	router := t.hosts[0]
	t.check(router.Name, t.ask(router, func() error {
		accepted = router.router.Write(body, time.Nanosecond).Accepted > 0
		return nil
	}))
	return accepted
}

func TestNoBacklogFillsTheSmallestDisk(test *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+breadth.Of[uint64](2, 40); seed++ {
		if err := sim.Run(seed, func(w *sim.World) {
			t, stores := smallDisks(w, time.Hour, sixPartitions, 8<<20, 32<<20, 32<<20)
			w.Go(func() {
				for ; ; w.Sleep(10 * time.Millisecond) {
					if free, total, _ := stores[0].process.FS().Space(); free < (cluster.Usage{DiskTotal: total}).Reserve()/8 {
						w.Fail(fmt.Errorf("%d bytes are free", free))
					}
				}
			})
			for at := t.Now() - int64(30*time.Minute); t.sendBacklog(at); {
				at += int64(time.Second)
			}
		}); err != nil {
			test.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestABacklogLeavesRoomForItsCheckpoints(test *testing.T) {
	const small = 8 << 20
	for _, others := range []int{small, 4 * small} {
		inWorld(test, func(w *sim.World) {
			t, stores := smallDisks(w, time.Hour, sixPartitions, small, others, others)
			for at := t.Now() - int64(30*time.Minute); t.sendBacklog(at); {
				at += int64(time.Second)
			}
			for range 90 {
				for _, h := range stores {
					if free, total, _ := h.process.FS().Space(); free < (cluster.Usage{DiskTotal: total}).Reserve()/8 { // Copies may leave only a quarter.
						w.Fail(fmt.Errorf("%s has %d bytes free", h.Name, free))
					}
				}
				w.Sleep(time.Second)
			}
		})
	}
}
