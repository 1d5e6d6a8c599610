package trial

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// flushedTrial returns a cluster whose points are all in files, with the leader of group 1 and the largest of its files.
func flushedTrial(w *sim.World, settings func(*cluster.Settings)) (t *trial, leader *host, file string) {
	t = &trial{site: newSite(w, nil), counts: map[string]int{}, settings: cluster.DefaultSettings(), meters: []string{"a", "b", "c"}}
	t.control = []string{t.addHost("", cluster.Control, cluster.Router).Name}
	for range 3 {
		t.addHost("", cluster.Store)
	}
	t.settings.Autopilot, t.ledger = false, newLedger(time.Second)
	settings(&t.settings)
	t.form(t.settings, nil, formLimit)
	t.await("becoming whole", formLimit, t.whole)
	for range 100 {
		t.check("a router", t.writeEverywhere())
		w.Sleep(100 * time.Millisecond)
	}
	w.Sleep(70 * time.Second)
	leader = t.where(func(h *host) bool { r := h.node.Host.Replica(1); return r != nil && r.Leads() != 0 })[0]
	return t, leader, largestFile(leader, "groups/1/run")
}

func largestFile(h *host, prefix string) string {
	sizes := h.machine.Disk.Files()
	maps.DeleteFunc(sizes, func(name string, _ int) bool { return !strings.HasPrefix(name, prefix) })
	return slices.MaxFunc(slices.Sorted(maps.Keys(sizes)), func(a, b string) int { return sizes[a] - sizes[b] })
}

func (t *trial) readAll() error {
	h := t.with(cluster.Router)[0]
	return t.ask(h, func() error { return t.read(h, everything(), false) })
}

// delayScrub restarts a leader and waits until it leads again. Its first scrub is then still some seconds away.
func (t *trial) delayScrub(leader *host, change func(*sim.Disk)) {
	t.takeDown(leader, false)
	change(leader.machine.Disk)
	leader.keptDown--
	t.await("leading again", 5*time.Second, func() error {
		if !leader.up() || leader.node.Host.Replica(1) == nil || leader.node.Host.Replica(1).Leads() == 0 {
			return fmt.Errorf("%s does not lead", leader.Name)
		}
		return nil
	})
}

func TestAnUnreadableSectorOnALeaderFailsNoRead(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t, leader, file := flushedTrial(w, func(*cluster.Settings) {})
		t.delayScrub(leader, func(*sim.Disk) {})
		leader.machine.Disk.SpoilSector(file, 20)
		t.check("a router", t.readAll())
		t.await("becoming whole", 5*time.Second, t.whole)
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestALeadersDamagedFileDoesNotHoldUpTheRepairOfAnotherStore(test *testing.T) {
	for name, spoil := range map[string]func(*sim.Disk, string, int){"a flipped bit": (*sim.Disk).FlipBit, "a bad sector": (*sim.Disk).SpoilSector} {
		err := sim.Run(*firstSeed, func(w *sim.World) {
			t, leader, file := flushedTrial(w, func(*cluster.Settings) {})
			t.delayScrub(leader, func(*sim.Disk) {})
			spoil(leader.machine.Disk, file, 20)
			other := t.where(func(h *host) bool { return h != leader && h.Has(cluster.Store) })[0]
			t.takeDown(other, false)
			other.machine.Disk.Wipe()
			other.keptDown--
			t.await("copying the file", 6*time.Second, func() error {
				if other.machine.Disk.Files()[file] == 0 {
					return fmt.Errorf("%s lacks %s", other.Name, file)
				}
				return nil
			})
		})
		if err != nil {
			test.Errorf("%s: %v", name, err)
		}
	}
}

func TestALoneReplicaWithADamagedFileServesWhileItIsBeingReplaced(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t, leader, file := flushedTrial(w, func(s *cluster.Settings) { s.Replicas = 1 })
		leader.machine.Disk.FlipBit(file, 20)
		h := t.hosts[0]
		t.check(h.Name, t.ask(h, func() error { return h.node.Agent.Retire(leader.Name) }))
		w.Sleep(30 * time.Second)
		t.check(h.Name, t.writeEverywhere())
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestAStoreStartsWithAnUnreadableSectorInItsLogOrItsView(test *testing.T) {
	for _, prefix := range []string{"wal/", "view"} {
		err := sim.Run(*firstSeed, func(w *sim.World) {
			t := shapedTrial(w, nil, controlApart(3))
			t.check("a router", t.writeEverywhere())
			h := t.with(cluster.Store)[0]
			t.alter(h, func(d *sim.Disk) {
				file := largestFile(h, prefix)
				d.SpoilSector(file, d.Files()[file]/2)
			})
			w.Sleep(witnessTime)
			t.await("becoming whole", recoveryLimit, t.whole)
			t.check("a router", t.readAll())
		})
		if err != nil {
			test.Errorf("%s: %v", prefix, err)
		}
	}
}

func TestRangesLeaveAGroupWhoseFollowersDisksHang(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t := shapedTrial(w, nil, controlApart(7))
		t.check("a router", t.writeEverywhere())
		for _, h := range t.with(cluster.Store) {
			if r := h.node.Host.Replica(1); r != nil && r.Leads() == 0 {
				h.machine.Disk.Stall(time.Hour)
			}
		}
		h := t.with(cluster.Router)[0]
		t.await("showing the outage", 15*time.Second, func() error {
			return t.ask(h, func() error {
				status, err := h.node.Agent.Status()
				if err == nil && !slices.ContainsFunc(status.Problems, func(p cluster.Problem) bool { return p.Kind == "group_down" }) {
					return fmt.Errorf("the problems are %v", status.Problems)
				}
				return err
			})
		})
		t.await("taking writes", 30*time.Second, t.writeEverywhere)
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestDisksThatAllFailToReadForAWhileCostNoReplica(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t, _, _ := flushedTrial(w, func(*cluster.Settings) {})
		stores := t.with(cluster.Store)
		for _, h := range stores {
			h.machine.Disk.FailReads = true
		}
		for end := w.Elapsed() + 20*time.Second; w.Elapsed() < end; w.Sleep(time.Second) {
			_ = t.readAll()
		}
		for _, h := range stores {
			if h.machine.Disk.FailReads = false; len(h.node.Host.Aside()) > 0 {
				w.Fail(fmt.Errorf("%s has set aside %+v", h.Name, h.node.Host.Aside()))
			}
		}
		t.await("reading", 5*time.Second, t.readAll)
	})
	if err != nil {
		test.Fatal(err)
	}
}

// An entry stays in the log whatever its answer was, so its outcome must not depend on an error that passes.
func TestAPassingReadErrorChangesNoValueOfALoneReplica(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t, h, _ := flushedTrial(w, func(s *cluster.Settings) { s.Replicas = 1 })
		point := t.ledger.all[0]
		addField := func(value int) (stored bool) {
			line := fmt.Appendf(nil, "reading,meter=%s temperature=%d %d\n", point.meter, value, point.time)
			t.check("a router", t.ask(t.hosts[0], func() error {
				stored = len(t.hosts[0].router.Write(line, time.Nanosecond).Refused) == 0
				return nil
			}))
			return stored
		}
		h.machine.Disk.FailReads = true
		addField(5)
		h.machine.Disk.FailReads = false
		before := addField(7)
		t.delayScrub(h, func(*sim.Disk) {})
		if after := addField(7); after != before {
			w.Fail(fmt.Errorf("a value was taken before a restart: %v, and after it: %v", before, after))
		}
		// Nor does such an error leave the replica marked as damaged.
		h.machine.Disk.FailReads = true
		w.Sleep(15 * time.Second)
		h.machine.Disk.FailReads = false
		t.await("becoming whole", 15*time.Second, t.whole)
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestALoneReplicaSkipsNoAcknowledgedLineInAReplay(test *testing.T) {
	for name, passes := range map[string]bool{"the wrong bytes pass": true, "they stay": false} {
		err := sim.Run(*firstSeed, func(w *sim.World) {
			t, h, file := flushedTrial(w, func(s *cluster.Settings) { s.Replicas = 1 })
			router := t.hosts[0]
			t.check(router.Name, t.ask(router, func() error { return t.write(router, []line{{entry: t.ledger.all[0], warm: true}}) }))
			t.invert(h, file)
			h.process.Kill()
			w.Sleep(1500 * time.Millisecond)
			clear(t.elected) // If the damage stays, the group starts again, and counts its terms anew.
			if passes {
				t.invert(h, file)
				t.await("reading", 10*time.Second, t.readAll)
			}
			t.await("taking writes", recoveryLimit, t.writeEverywhere)
		})
		if err != nil {
			test.Errorf("%s: %v", name, err)
		}
	}
}
