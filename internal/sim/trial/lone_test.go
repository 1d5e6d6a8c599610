package trial

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// loneTrial has one replica of each group, and blocks that the cold store has copies of. It returns the store of group 1.
func loneTrial(w *sim.World) (*trial, *host) {
	t := shapedTrial(w, nil, controlApart(2), func(s *cluster.Settings) { s.Replicas, s.LateWindow = 1, 6*time.Second })
	for range 100 {
		t.check("a router", t.writeEverywhere())
		w.Sleep(100 * time.Millisecond)
	}
	w.Sleep(5 * time.Minute)
	return t, t.where(func(h *host) bool { return h.Has(cluster.Store) && h.node.Host.Replica(1) != nil })[0]
}

func TestALoneReplicaMendsABlockFromTheColdStoreAndRetires(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t, store := loneTrial(w)
		router := t.with(cluster.Router)[0]
		store.machine.Disk.FlipBit(largestFile(store, "groups/1/block"), 20)
		t.check(router.Name, t.ask(router, func() error { return router.node.Agent.Retire(store.Name) }))
		t.await("retiring", 2*recoveryLimit, func() error {
			if t.routersView().HoldsReplica(store.Name) {
				return errors.New("the store still has replicas")
			}
			return nil
		})
		t.await("reading", recoveryLimit, t.readAll)
	})
	if err != nil {
		test.Fatal(err)
	}
}

// invert damages a byte of a file, or undoes that.
func (t *trial) invert(h *host, file string) {
	const offset = 20
	t.check(h.Name, t.ask(h, func() error {
		f, err := h.process.FS().Open(file)
		if b := make([]byte, 1); err == nil {
			_, _ = f.ReadAt(b, offset)
			_, err = f.WriteAt([]byte{^b[0]}, offset)
		}
		return err
	}))
}

func TestRepeatsThatMeetALoneReplicasDamagedRunMakeFewRuns(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t, store, file := flushedTrial(w, func(s *cluster.Settings) { s.Replicas = 1 })
		router := t.hosts[0]
		repeat := func() error {
			return t.ask(router, func() error { return t.write(router, []line{{entry: t.ledger.all[0]}}) })
		}
		t.invert(store, file)
		for range 200 {
			if repeat() == nil {
				w.Fail(errors.New("a point was accepted that could not be compared"))
			}
			t.check("a router", t.writeEverywhere())
			w.Sleep(200 * time.Millisecond)
		}
		if runs := store.runs(); runs > 10 {
			test.Errorf("the group has %d runs", runs)
		}
		t.invert(store, file)
		t.await("taking the repeat once the damage has passed", recoveryLimit, repeat)
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestALoneReplicaOpensAfterMendingABlocksIndex(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t, store := loneTrial(w)
		t.alter(store, func(d *sim.Disk) {
			block := largestFile(store, "groups/1/block")
			d.FlipBit(block, d.Files()[block]-12)
		})
		w.Sleep(30 * time.Second)
		t.check("a router", t.readAll())
		if aside := store.node.Host.Aside(); len(aside) > 0 {
			test.Errorf("the store has set aside %+v", aside)
		}
	})
	if err != nil {
		test.Fatal(err)
	}
}

func (h *host) runs() (count int) {
	for name := range h.machine.Disk.Files() {
		if strings.HasPrefix(name, "groups/1/run") {
			count++
		}
	}
	return count
}

// loneRuin lets a group of one replica start again, and holds its reads to what they declare.
func loneRuin(t *trial) *ruin {
	t.onEvent = func(*host) { clear(t.elected) } // A group that starts again counts its terms anew.
	router := t.with(cluster.Router)[0]
	return &ruin{trial: t, writer: router, console: router}
}

func TestALoneReplicaThatStartsBeforeTheColdStoreDeclaresNoLossForABlocksIndex(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t, store := loneTrial(w)
		r := loneRuin(t)
		t.cold.Failure = 1
		t.alter(store, func(d *sim.Disk) {
			block := largestFile(store, "groups/1/block")
			d.FlipBit(block, d.Files()[block]-12)
		})
		w.Sleep(30 * time.Second)
		t.requireNoRefusal(time.Minute)
		t.cold.Failure = 0
		r.awaitSurvey("serving everything", nothingLost)
		r.await("letting the copy go", recoveryLimit, r.nothingAside)
	})
	if err != nil {
		test.Fatal(err)
	}
}

// withheld is a bucket whose reads of one length fail.
type withheld struct {
	bucket.Bucket
	length int
}

func (b withheld) ReadAt(name string, p []byte, offset int64) error {
	if len(p) == b.length {
		return errors.New("the read timed out")
	}
	return b.Bucket.ReadAt(name, p, offset)
}

func TestASoleSurvivorMendsABlockFromTheCopyThatItsLostHistoryKept(test *testing.T) {
	stage(test, shortWindow, true, func(r *ruin) {
		r.changeSettings(func(s *cluster.Settings) { s.HotRetention = time.Hour })
		r.writeFor(2*shortWindow, 200*time.Millisecond)
		r.Sleep(5 * time.Minute)
		survivor, group := r.leaderOf(r.firstGroup()), r.firstGroup()
		r.takeDown(survivor, true)
		r.writeFor(shortWindow, 200*time.Millisecond)
		r.Sleep(time.Minute)
		r.cold.Failure = 1
		for _, h := range r.stores {
			if h != survivor {
				r.takeDown(h, true)
			}
		}
		block := largestFile(survivor, fmt.Sprintf("groups/%d/block-", group))
		survivor.machine.Disk.FlipBit(block, 20)
		survivor.keptDown--
		r.Sleep(witnessTime)
		r.rebuild()
		r.Sleep(30 * time.Second)
		rebuiltAt := r.routersView().Groups[group].RebuiltAt
		// The search of the bucket ends before the block has been fetched.
		objects := r.cold.Objects
		r.cold.Objects, r.cold.Failure = withheld{objects, survivor.machine.Disk.Files()[block]}, 0
		r.Sleep(3 * time.Minute)
		r.cold.Objects = objects
		r.Sleep(time.Minute)
		if rebuiltAt == 0 || r.routersView().Groups[group].RebuiltAt != rebuiltAt {
			test.Error("the group was not rebuilt just once")
		}
		r.awaitSurvey("serving everything", func(missing, _ int) bool { return missing == 0 })
	})
}

func TestALoneReplicaRetiresWithADamagedFileThatHasNoCopy(test *testing.T) {
	for name, spoil := range map[string]func(*sim.Disk, string, int){"a flipped bit": (*sim.Disk).FlipBit, "a bad sector": (*sim.Disk).SpoilSector} {
		err := sim.Run(*firstSeed, func(w *sim.World) {
			t, store, _ := flushedTrial(w, func(s *cluster.Settings) { s.Replicas = 1 })
			r, router := loneRuin(t), t.hosts[0]
			w.Sleep(15 * time.Minute)
			spoil(store.machine.Disk, largestFile(store, "groups/1/block"), 20)
			for range 150 {
				t.check("a router", t.writeEverywhere())
				w.Sleep(time.Second)
			}
			if t.routersView().Groups[1].RebuiltAt != 0 {
				w.Fail(errors.New("the group started again for a block that is in nobody's way"))
			}
			t.check(router.Name, t.ask(router, func() error { return router.node.Agent.Retire(store.Name) }))
			w.Sleep(90 * time.Second)
			r.awaitSurvey("serving the rest", func(missing, _ int) bool { return missing > 0 && missing < len(t.ledger.all)/2 })
			_, err := r.recover(cluster.RecoverRequest{AcceptLoss: true})
			r.check("control", err)
			r.await("letting the copy go", recoveryLimit, r.nothingAside)
			if t.routersView().HoldsReplica(store.Name) {
				w.Fail(errors.New("the store still has replicas"))
			}
		})
		if err != nil {
			test.Errorf("%s: %v", name, err)
		}
	}
}

func TestADamagedRunOfALoneReplicaKeepsNoLaterPointFromBeingSealed(test *testing.T) {
	for name, lost := range map[string]bool{"a page": true, "the index, which is in memory": false} {
		err := sim.Run(*firstSeed, func(w *sim.World) {
			t, store, file := flushedTrial(w, func(s *cluster.Settings) { s.Replicas = 1 })
			r, damagedAt := loneRuin(t), store.machine.Disk.Files()[file]-12
			if lost {
				damagedAt = 20
			}
			store.machine.Disk.FlipBit(file, damagedAt)
			w.Sleep(2 * time.Minute)
			for range 150 {
				t.check("a router", t.writeEverywhere())
				w.Sleep(10 * time.Second)
			}
			if runs := store.runs(); runs > 15 {
				w.Fail(fmt.Errorf("the group has %d runs", runs))
			}
			r.awaitSurvey("serving the rest", func(missing, _ int) bool { return missing > 0 == lost })
		})
		if err != nil {
			test.Errorf("%s: %v", name, err)
		}
	}
}

func TestALoneReplicaIsWholeOnceItsDamagedRunHasBeenSealed(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t, store, file := flushedTrial(w, func(s *cluster.Settings) { s.Replicas = 1 })
		store.machine.Disk.FlipBit(file, store.machine.Disk.Files()[file]-12) // the index, which is in memory
		if w.Sleep(30 * time.Second); store.node.Host.Replica(1).Report().CaughtUp {
			w.Fail(errors.New("the scrub has not found the damage"))
		}
		if w.Sleep(20 * time.Minute); store.machine.Disk.Files()[file] != 0 {
			w.Fail(errors.New("the run is still there"))
		}
		t.await("becoming whole", recoveryLimit, t.whole)
		t.check("a router", t.readAll())
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestABacklogThatMeetsALoneReplicasDamagedRunMakesFewRunsAndFillsItIn(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t, store, file := flushedTrial(w, func(s *cluster.Settings) { s.Replicas = 1 })
		r, router := loneRuin(t), t.hosts[0]
		t.invert(store, file)
		for range 2 {
			for _, e := range t.ledger.all[:300] {
				_ = t.ask(router, func() error { return t.write(router, []line{{entry: e}}) })
				_ = t.writeEverywhere()
				if w.Sleep(100 * time.Millisecond); store.runs() > 50 {
					w.Fail(fmt.Errorf("the group has %d runs", store.runs()))
				}
			}
		}
		r.awaitSurvey("serving everything", func(missing, _ int) bool { return missing == 0 })
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestPointsThatSalvageCouldNotReadComeBackOnceTheErrorPasses(test *testing.T) {
	for name, accept := range map[string]bool{"by itself": false, "though the loss is accepted": true} {
		err := sim.Run(*firstSeed, func(w *sim.World) {
			t, store, file := flushedTrial(w, func(s *cluster.Settings) { s.Replicas = 1 })
			r := loneRuin(t)
			store.machine.Disk.SpoilSector(file, 20)
			w.Sleep(3 * time.Minute)
			r.awaitSurvey("serving the rest", func(missing, _ int) bool { return missing > 0 })
			store.machine.Disk.MendSectors(path.Join(cluster.AsideFolder(1, store.node.Host.Aside()[0].ID), path.Base(file)))
			if r.blind = accept; accept {
				_, err := r.recover(cluster.RecoverRequest{AcceptLoss: true})
				r.check("control", err)
			}
			r.awaitSurvey("serving everything", nothingLost)
			r.await("letting the copy go", recoveryLimit, r.nothingAside)
		})
		if err != nil {
			test.Errorf("%s: %v", name, err)
		}
	}
}

func TestPointsInALogComeBackOnceItsReadErrorPasses(test *testing.T) {
	for _, c := range []struct{ accept, atEnd bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		err := sim.Run(*firstSeed, func(w *sim.World) {
			t, store, _ := flushedTrial(w, func(s *cluster.Settings) { s.Replicas = 1 })
			r := loneRuin(t)
			for range 20 {
				t.check("a router", t.writeEverywhere())
			}
			var segment string
			t.alter(store, func(d *sim.Disk) {
				segment = slices.Max(slices.Collect(maps.Keys(logFiles(d))))
				end := d.Files()[segment] - 1
				if !c.atEnd {
					end -= 8 * disk.BlockBytes
				}
				for i := range 4 {
					d.SpoilSector(segment, end-i*disk.BlockBytes)
				}
			})
			w.Sleep(time.Minute)
			r.awaitSurvey("serving the rest", func(missing, _ int) bool { return missing > 0 })
			store.machine.Disk.MendSectors(path.Join(cluster.AsideFolder(1, store.node.Host.Aside()[0].ID), segment))
			if r.blind = c.accept; c.accept {
				_, err := r.recover(cluster.RecoverRequest{AcceptLoss: true})
				r.check("control", err)
			}
			r.awaitSurvey("serving everything", func(missing, _ int) bool { return missing == 0 })
			if !c.accept {
				_, err := r.recover(cluster.RecoverRequest{AcceptLoss: true})
				r.check("control", err)
			}
			r.await("letting the copies go", recoveryLimit, r.nothingAside)
			r.awaitSurvey("declaring nothing", nothingLost)
		})
		if err != nil {
			test.Errorf("%+v: %v", c, err)
		}
	}
}

func TestALoneReplicaStartsAgainOnlyWithRoomToSpare(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t, store, file := flushedTrial(w, func(s *cluster.Settings) { s.Replicas = 1 })
		loneRuin(t)
		for _, other := range t.where(func(h *host) bool { return h.Has(cluster.Store) && h != store }) {
			t.takeDown(other, false) // or the group would start again there
		}
		d, needed := store.machine.Disk, 0
		for name, size := range d.Files() {
			if strings.HasPrefix(name, "groups/1/") {
				needed += size
			}
		}
		d.FlipBit(file, 20)
		for range 3600 {
			d.Capacity = 1 << 30
			t.check(store.Name, t.ask(store, func() error {
				free, total, err := store.process.FS().Space()
				d.Capacity = (int(total-free) + 2*needed) * 4 / 3 // A quarter is the reserve.
				return err
			}))
			w.Sleep(100 * time.Millisecond)
		}
		if t.routersView().Groups[1].RebuiltAt != 0 {
			w.Fail(errors.New("the group started again with little more room than its files take"))
		}
		status := &saver{site: t.site}
		if !status.hasProblem("damage_waits") {
			w.Fail(errors.New("status does not name the wait"))
		}
		d.Capacity = 0
		if w.Sleep(3 * time.Minute); t.routersView().Groups[1].RebuiltAt == 0 {
			w.Fail(errors.New("the group has not started again"))
		}
		if status.hasProblem("damage_waits") {
			w.Fail(errors.New("status still names the wait"))
		}
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestAcceptingALossKeepsACopyWhosePointsWaitForRoom(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t, store, file := flushedTrial(w, func(s *cluster.Settings) { s.Replicas = 1 })
		r := loneRuin(t)
		for range 100 {
			t.check("a router", t.writeEverywhere())
		}
		t.crowdOut(store, 12<<20)
		t.alter(store, func(d *sim.Disk) { d.FlipBit(file, d.Files()[file]-12) })
		w.Sleep(time.Minute)
		var before int
		r.awaitSurvey("declaring the loss", func(missing, _ int) bool { before = missing; return missing > 0 })
		r.blind = true
		_, err := r.recover(cluster.RecoverRequest{AcceptLoss: true})
		r.check("control", err)
		w.Sleep(time.Minute)
		store.machine.Disk.Capacity = 0
		r.awaitSurvey("serving the rest", func(missing, _ int) bool { return missing < before })
		r.await("letting the copy go", recoveryLimit, r.nothingAside)
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestACopyThatHasBeenSalvagedLeavesAFullDiskAfterARestart(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t, store, file := flushedTrial(w, func(s *cluster.Settings) { s.Replicas = 1 })
		r := loneRuin(t)
		for range 100 {
			t.check("a router", t.writeEverywhere())
		}
		t.alter(store, func(d *sim.Disk) {
			d.FlipBit(file, d.Files()[file]-12) // the index, so that the replica cannot open
			d.FlipBit(file, 20)                 // a page, whose points are lost
		})
		w.Sleep(time.Minute)
		var before int
		r.awaitSurvey("declaring the loss", func(missing, _ int) bool { before = missing; return missing > 0 })
		t.crowdOut(store, 12<<20)
		t.alter(store, func(*sim.Disk) {})
		w.Sleep(30 * time.Second)
		r.blind = true
		_, err := r.recover(cluster.RecoverRequest{AcceptLoss: true})
		r.check("control", err)
		r.await("letting the copy go", recoveryLimit, r.nothingAside)
		r.awaitSurvey("serving the rest", func(missing, _ int) bool { return missing == before })
	})
	if err != nil {
		test.Fatal(err)
	}
}
