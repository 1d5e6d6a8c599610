package trial

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// emptyAndDamage stops the stores once their blocks are in a checkpoint. It empties the first, and garbles the blocks of some others.
func (r *ruin) emptyAndDamage(damaged ...*host) {
	r.writeFor(4*shortWindow, 200*time.Millisecond)
	r.Sleep(70 * time.Second)
	for _, h := range r.stores {
		r.takeDown(h, true)
	}
	r.stores[0].machine.Disk.Wipe()
	for _, h := range damaged {
		sizes := h.machine.Disk.Files()
		for _, name := range slices.Sorted(maps.Keys(sizes)) {
			if strings.Contains(name, "/block-") {
				garble(h.machine.Disk, name, 0, sizes[name])
			}
		}
	}
}

// Control names a successor for the emptied replica only if it has yet to miss the others.
func TestADamagedReplicaBesideAnEmptiedOneWaitsForItsSoundPeer(test *testing.T) {
	for _, pause := range []time.Duration{0, 10 * time.Second} {
		stage(test, shortWindow, false, func(r *ruin) {
			r.emptyAndDamage(r.stores[1])
			r.Sleep(pause)
			r.stores[0].keptDown--
			r.stores[1].keptDown--
			r.Sleep(90 * time.Second)
			r.stores[2].keptDown--
			r.awaitSurvey("serving everything", nothingLost)
		})
	}
}

func TestTwoDamagedReplicasBesideAnEmptiedOneCanBeRecovered(test *testing.T) {
	stage(test, shortWindow, false, func(r *ruin) {
		r.emptyAndDamage(r.stores[1:]...)
		for _, h := range r.stores {
			h.keptDown--
		}
		r.Sleep(time.Minute)
		r.rebuild()
		r.writeOnce()
		r.awaitSurvey("declaring the loss", func(_, lost int) bool { return lost > 0 })
	})
}

func TestAGroupThatIsRebuiltFromADamagedReplicaStartsAgain(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t, late, file := flushedTrial(w, func(*cluster.Settings) {})
		t.onEvent = func(*host) { clear(t.elected) } // A group that starts again counts its terms anew.
		w.Sleep(time.Minute)
		stores := t.with(cluster.Store)
		for _, h := range stores {
			t.takeDown(h, true)
			h.machine.Disk.FlipBit(file, 20)
		}
		for _, h := range stores {
			if h != late {
				h.keptDown--
			}
		}
		w.Sleep(2 * time.Minute)
		late.keptDown--
		w.Sleep(5 * time.Second)
		t.await("having three voters", 2*recoveryLimit, func() error {
			if r := late.node.Host.Replica(1); !late.up() || r == nil || t.routersView().Groups[1].RebuiltAt == 0 || len(r.Voters()) != 3 {
				return errors.New("the group has not")
			}
			return t.writeEverywhere()
		})
	})
	if err != nil {
		test.Fatal(err)
	}
}
