package trial

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func TestDamageThatHidesTheReplacementOfAnEntryIsNoLoss(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		group, router := t.groupOf(t.meters[0]).ID, t.with(cluster.Router)[0]
		t.requireNoRefusal(5 * time.Second)
		deposed := t.leading(group)
		mend := t.sever([]*host{deposed}, t.with(cluster.Store))
		t.await("a write under the next leader", recoveryLimit, func() error { return t.send(router, t.liveLines()) })
		replacing := t.where(func(h *host) bool { return h.Has(cluster.Store) && h != deposed })[0].node.Host.Replica(group).Lineage().Newest()
		t.requireNoRefusal(time.Second)
		mend()
		t.requireNoRefusal(3 * time.Second)
		t.takeDown(deposed, true)
		d := deposed.machine.Disk
		file := slices.Min(slices.Collect(maps.Keys(logFiles(d))))
		at := bytes.Index(d.Content(file), binary.LittleEndian.AppendUint64(nil, replacing.ID))
		if at < 0 {
			t.Fail(errors.New("the log lacks the next leader's first entry"))
		}
		at -= at % disk.BlockBytes
		garble(d, file, at, at+disk.BlockBytes)
		deposed.keptDown--
		t.requireAllServed()
	}, func(s *cluster.Settings) { s.Autopilot = false })
}

// A deposed leader has a write that no other log got. It has not heard its successor when the third store is lost,
// and the group is rebuilt.
func TestARebuildingShowsNoLossByAnotherSurvivorsUnansweredWrite(test *testing.T) {
	for name, c := range map[string]struct{ seamless, clashing, forgets bool }{
		"after a power cut": {}, "after a plain election": {seamless: true}, "with other values since": {seamless: true, clashing: true},
		"after a power cut, with other values since": {clashing: true},
		"the same, if its leader has restarted too":  {clashing: true, forgets: true},
	} {
		test.Run(name, func(test *testing.T) {
			play(test, controlApart(3), func(t *trial) {
				group, router := t.groupOf(t.meters[0]).ID, t.with(cluster.Router)[0]
				t.requireNoRefusal(5 * time.Second)
				deposed, lines := t.leading(group), []line{{entry: t.newPoint(t.meters[0], t.Now())}}
				others := t.where(func(h *host) bool { return h.Has(cluster.Store) && h != deposed })
				mend := t.sever([]*host{deposed}, others)
				router.spawn(func() { _ = t.write(router, lines) })
				t.Sleep(100 * time.Millisecond)
				if t.restart([]*host{router}, 0); !c.seamless {
					t.restart(others, time.Second)
				}
				if c.forgets {
					t.restart([]*host{deposed}, 0)
				}
				later := t.liveLines()[:1]
				if c.clashing {
					later = []line{{entry: lines[0].entry, voltage: 1}}
				}
				t.await("a write under the next leader", recoveryLimit, func() error { return t.send(router, later) })
				t.lose(others[0])
				t.restart(others[1:], time.Second) // It then waits for proof from the only other member in sync.
				t.Sleep(10 * time.Second)
				t.check(router.Name, t.goOnWithout(router, others[0].Name))
				if t.Sleep(time.Second); t.routersView().Groups[group].RebuiltAt == 0 {
					t.Fail(errors.New("the group was not rebuilt"))
				}
				mend()
				t.addHost("", cluster.Store)
				t.Sleep(time.Minute)
				if c.forgets { // Its disk is then the same as if it had answered.
					t.awaitDoubts(router, cluster.Disputed)
					t.choose(router, t.disputes(router), false)
				}
				t.awaitDoubts(router)
				t.requireAllServed()
			}, func(s *cluster.Settings) { s.Autopilot = false })
		})
	}
}

func TestAStoreThatMissedMoreLeadersThanALineageListsShowsNoLoss(test *testing.T) {
	breadth.FullOnly(test, "a few minutes")
	stage(test, shortWindow, true, func(r *ruin) {
		r.changeSettings(func(s *cluster.Settings) { s.HotRetention = 2 * shortWindow })
		r.writeFor(time.Second, 200*time.Millisecond)
		away := r.stores[2]
		r.takeDown(away, true)
		for r.leaderOf(r.firstGroup()).node.Host.Replica(r.firstGroup()).Lineage()[0].First != 0 {
			r.changeLeaders(100)
			r.Sleep(witnessTime)
		}
		away.keptDown--
		r.Sleep(4 * witnessTime)
		if r.routersView().LossChangedAt(r.firstGroup()) != 0 {
			r.Fail(errors.New("a loss was declared"))
		}
		r.await("letting the copy go", recoveryLimit, r.nothingAside)
	})
}

func TestAnEmptyDiskAmongTwoReplicasNeedsNoOperator(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		t.await("a write", recoveryLimit, t.writeEverywhere)
		t.onEvent = func(*host) { clear(t.elected) } // A rebuilt group counts its terms anew.
		t.alter(t.leading(t.groupOf(t.meters[0]).ID), (*sim.Disk).Wipe)
		t.requireAllServed()
	}, func(s *cluster.Settings) { s.Replicas = 2 })
}
