package trial

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/transfer"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func inWorld(test *testing.T, script func(w *sim.World)) {
	test.Helper()
	if err := sim.Run(*firstSeed, script); err != nil {
		test.Fatal(err)
	}
}

// filesWith returns the files of a host whose paths have some text.
func filesWith(h *host, text string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h.machine.Disk.Files())), func(name string) bool { return !strings.Contains(name, text) })
}

// unreadables returns, for a store, the name of something that a disk may refuse as a whole.
var unreadables = map[string]func(*host) string{
	"a group's folder":     func(*host) string { return "groups/1" },
	"a segment of the log": func(h *host) string { return largestFile(h, "wal/0") },
	"the log's folder":     func(*host) string { return "wal" },
	"the groups' folder":   func(*host) string { return "groups" },
}

func (t *trial) awaitDeparture(h *host, limit time.Duration) {
	t.await("replacing "+h.Name, limit, func() error {
		if t.routersView().HoldsReplica(h.Name) {
			return errors.New("it still has replicas")
		}
		return nil
	})
}

func TestAStoreCopiesAgainWhatItCannotRead(test *testing.T) {
	for what, name := range unreadables {
		test.Run(what, func(test *testing.T) {
			inWorld(test, func(w *sim.World) {
				t, leader, _ := flushedTrial(w, func(*cluster.Settings) {})
				t.check("a router", t.writeEverywhere())
				t.alter(leader, func(d *sim.Disk) { d.Spoil(name(leader), true) })
				w.Sleep(2 * time.Second)
				t.await("becoming whole", recoveryLimit, t.whole)
				t.check("a replica", t.auditReplicas())
				if w.Sleep(15 * time.Second); len(filesWith(leader, ".unreadable-")) > 0 != strings.HasSuffix(what, "folder") {
					test.Errorf("all that can be listed should have been removed, and it has %v", filesWith(leader, ".unreadable-"))
				}
			})
		})
	}
}

func TestALeaderWhoseFolderBecomesUnreadableIsMended(test *testing.T) {
	inWorld(test, func(w *sim.World) {
		t, leader, _ := flushedTrial(w, func(*cluster.Settings) {})
		leader.machine.Disk.Spoil("groups/1", true)
		w.Sleep(15 * time.Second)
		t.await("becoming whole", recoveryLimit, t.whole)
		if t.check("a replica", t.auditReplicas()); len(filesWith(leader, "groups/1/")) == 0 {
			test.Error("it has no files in a new folder")
		}
		if len(filesWith(leader, "groups/1.unreadable-")) == 0 {
			test.Error("it still has the old folder")
		}
	})
}

func TestWhatNoStoreCanReadStaysWhereItIs(test *testing.T) {
	for what, name := range unreadables {
		test.Run(what, func(test *testing.T) {
			inWorld(test, func(w *sim.World) {
				t, _, _ := flushedTrial(w, func(*cluster.Settings) {})
				t.check("a router", t.writeEverywhere())
				stores, spoilt := t.with(cluster.Store), map[*host]string{}
				for _, h := range stores {
					t.takeDown(h, false)
					spoilt[h] = name(h)
					h.machine.Disk.Spoil(spoilt[h], true)
					h.keptDown--
				}
				w.Sleep(90 * time.Second)
				for _, h := range stores {
					if moved := filesWith(h, ".unreadable-"); len(moved) > 0 {
						w.Fail(fmt.Errorf("%s has given up %v", h.Name, moved))
					}
					h.machine.Disk.Spoil(spoilt[h], false)
				}
				t.await("becoming whole", recoveryLimit, t.whole)
				t.check("a router", t.readAll())
			})
		})
	}
}

func TestAStoreThatReadsNothingIsReplacedUntilItCan(test *testing.T) {
	inWorld(test, func(w *sim.World) {
		t, leader, _ := flushedTrial(w, func(*cluster.Settings) {})
		leader.machine.Disk.FailReads = true
		t.requireProblem(cluster.DiskFailing, leader.Name)
		t.addHost("", cluster.Store)
		t.awaitDeparture(leader, 2*time.Minute)
		w.Sleep(time.Minute)
		t.awaitDeparture(leader, 0)
		t.check("a router", t.readAll())
		leader.machine.Disk.FailReads = false
		w.Sleep(15 * time.Second)
		if t.await("becoming whole", recoveryLimit, t.whole); !t.routersView().HoldsReplica(leader.Name) {
			test.Error("it got no replica back")
		}
	})
}

func TestAStoreWithNoRoomIsReplaced(test *testing.T) {
	inWorld(test, func(w *sim.World) {
		t, leader, _ := flushedTrial(w, func(*cluster.Settings) {})
		t.crowdOut(leader, 5<<20)
		t.check("a router", t.makeNoise(70*time.Second))
		t.requireProblem("repair_blocked", leader.Name, "no room")
		t.addHost("", cluster.Store)
		t.awaitDeparture(leader, 2*time.Minute)
		t.await("becoming whole", recoveryLimit, t.whole)
		t.check("a replica", t.auditReplicas())
	})
}

func TestAFullStoreThatIsNeededTakesOnlyABacklogThatFits(test *testing.T) {
	for length, fits := range map[time.Duration]bool{time.Second: true, 50 * time.Second: false} {
		inWorld(test, func(w *sim.World) {
			t, stores := smallDisks(w, time.Hour, nil, 0, 0, 0)
			const left = 1 << 20
			t.crowdOut(stores[2], left)
			w.Sleep(time.Second)
			t.check("a router", t.makeNoise(length))
			t.takeDown(stores[1], false)
			w.Sleep(8 * time.Second)
			free, _, _ := stores[2].process.FS().Space()
			behind := stores[0].node.Host.Replica(1).Report().LastIndex - stores[2].node.Host.Replica(1).Report().LastIndex
			if free < left/8 || fits && behind > 1 {
				test.Errorf("after %v of writes it has %d bytes free, and lacks %d entries", length, free, behind)
			}
		})
	}
}

func TestALoneReplicaWithNoRoomToStartAgainDoesSoOnAnotherStore(test *testing.T) {
	inWorld(test, func(w *sim.World) {
		t, store, file := flushedTrial(w, func(s *cluster.Settings) { s.Replicas = 1 })
		r := loneRuin(t)
		t.crowdOut(store, 12<<20)
		store.machine.Disk.FlipBit(file, 20)
		w.Sleep(4 * time.Minute)
		if group := t.routersView().Groups[1]; group.RebuiltAt == 0 || group.Has(store.Name) {
			w.Fail(fmt.Errorf("the group is %+v", group))
		}
		if len(filesWith(store, "aside/")) == 0 {
			test.Error("the damaged copy is gone, though no one has accepted the loss")
		}
		r.await("taking writes", recoveryLimit, t.writeEverywhere)
	})
}

func TestARestoreRefusesDisksThatCannotSealItsNewestPoints(test *testing.T) {
	inSaver(test, 100*time.Second, func(s *saver) {
		s.writeFor(1)
		s.writeRandom(100_000)
		s.backUp(0)
		source := s.buckets[backupURL]
		target, _ := s.restored(source, func(target *saver) {
			small := target.hosts[1]
			small.machine.Disk.Capacity = 2 << 20
			plan, err := tierOf(source.Objects).PlanRestore(target.realm+sourceURL, "", math.MaxInt64)
			s.must(err)
			steps, err := plan.Steps(nil)
			s.must(err)
			request := cluster.InitRequest{Settings: plan.Portrait.Settings, Stores: len(target.with(cluster.Store)), Restore: steps[len(steps)-1]}
			target.run("being refused", func(h *host) error {
				if err := target.init(h, request); rpc.CodeOf(err) != rpc.Conflict || !strings.Contains(err.Error(), small.Name+" has 1 MiB free") {
					return fmt.Errorf("the answer is %w", err)
				}
				return nil
			})
			small.machine.Disk.Capacity = 0
		})
		target.holdsAll(0)
	})
}

func TestAnEmptiedStoreIsRefilledThoughOnlyOneSourceGivesBlocks(test *testing.T) {
	for _, fromBucket := range []bool{false, true} {
		inWorld(test, func(w *sim.World) {
			t, stores := smallDisks(w, time.Hour, nil, 0, 0, 0)
			t.check("a router", t.makeNoise(20*time.Second))
			w.Sleep(200 * time.Second)
			leader := t.leading(1)
			others := slices.DeleteFunc(slices.Clone(stores), func(h *host) bool { return h == leader })
			blocks, silent := filesWith(leader, "groups/1/block-"), []*host{leader, others[1]}
			if !fromBucket {
				t.cold.Failure, silent = 1, silent[:1]
			}
			for _, h := range silent {
				serveAllButBlocks(h)
			}
			t.alter(others[0], (*sim.Disk).Wipe)
			t.await("becoming whole", 15*time.Second, t.whole)
			if got := filesWith(others[0], "groups/1/block-"); len(blocks) == 0 || !slices.Equal(got, blocks) {
				test.Errorf("it has %v of %v", got, blocks)
			}
		})
	}
}

// serveAllButBlocks has a store leave every request for a block's chunk unanswered.
func serveAllButBlocks(h *host) {
	own := h.node.Host
	server := &transfer.Server{Runtime: own.Runtime, FS: own.FS, Pace: own.Fetcher("").Pace, Holder: func(c transfer.Caller) (transfer.Holder, error) {
		return own.Replica(c.Group).Files, nil
	}}
	own.Endpoint.Handle(rpc.KindFile, func(req *rpc.Request) {
		if !strings.Contains(string(req.Body), "block-") {
			server.Serve(req)
		}
	})
}

func TestANewStoreTakesOverStoredBytes(test *testing.T) {
	inWorld(test, func(w *sim.World) {
		const capacity = 16 << 20
		t, stores := smallDisks(w, time.Hour, sixPartitions, capacity, capacity, capacity)
		t.check("a router", t.makeNoise(80*time.Second))
		w.Sleep(2 * time.Minute)
		held := func(h *host) (bytes int64) { return h.node.Store.Stats().HotBytes }
		before, router := held(stores[0]), t.hosts[0]
		t.check(router.Name, t.ask(router, func() error {
			from := router.node.Agent.View().Settings
			to := from
			to.Autopilot = true
			return router.node.Agent.Configure(from, to)
		}))
		t.addHost("", cluster.Store).machine.Disk.Capacity = capacity
		w.Sleep(2 * time.Minute)
		t.await("becoming whole", recoveryLimit, t.whole)
		revision := t.routersView().Revision
		for _, h := range t.with(cluster.Store) {
			if share := float64(held(h)) / float64(before); share < 0.4 || share > 0.9 {
				test.Errorf("%s holds %.2f of what each store did", h.Name, share)
			}
		}
		if w.Sleep(3 * time.Minute); t.routersView().Revision != revision {
			test.Error("control goes on changing things")
		}
	})
}

// A full store may have removed its outdated files for a copy that then broke off, so missing files are an ordinary state.
func TestAReplicaThatLacksFilesWaitsForAnAbsentPeerBesideAnOldDisk(test *testing.T) {
	inWorld(test, func(w *sim.World) {
		t, old, _ := flushedTrial(w, func(*cluster.Settings) {})
		others := t.where(func(h *host) bool { return h.Has(cluster.Store) && h != old })
		lacking, absent, image := others[0], others[1], old.machine.Disk.Copy()
		t.requireNoRefusal(3 * time.Second)
		t.takeDown(absent, false)
		t.alter(old, func(d *sim.Disk) { d.Restore(image) })
		t.check(lacking.Name, t.ask(lacking, func() error { return lacking.process.FS().Remove(largestFile(lacking, "groups/1/run")) }))
		w.Sleep(30 * time.Second)
		absent.keptDown--
		t.await("becoming whole", recoveryLimit, t.whole)
		if t.check("a router", t.readAll()); t.routersView().Groups[1].RebuiltAt != 0 {
			test.Error("the group was rebuilt")
		}
	})
}

func TestAStoreTakesImportsBesideAStagingFolderThatItCannotRead(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router, want := t.with(cluster.Router)[0], importedLoads{}
		for round := range int64(3) {
			piece := importedLoads{{round, t.Now() - int64(1000*time.Hour)}: 1}
			t.importPiece(router, importer.PieceID{Edit: t.beginEdit(router, cluster.EditImport, fmt.Sprint(round)), Piece: 1}, piece.lines())
			maps.Copy(want, piece)
			for _, h := range t.with(cluster.Store) {
				names, _ := h.process.FS().List(".")
				t.alter(h, func(d *sim.Disk) {
					for _, name := range names {
						if strings.HasPrefix(name, "staging") {
							d.Spoil(name, true)
						}
					}
				})
				t.Sleep(2 * time.Second)
				t.await("becoming whole", recoveryLimit, t.whole)
			}
		}
		t.check(router.Name, t.readImported(router, want))
	})
}
