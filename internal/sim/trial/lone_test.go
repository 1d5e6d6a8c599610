package trial

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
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
		runs := 0
		for name := range store.machine.Disk.Files() {
			if strings.HasPrefix(name, "groups/1/run") {
				runs++
			}
		}
		if runs > 10 {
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
