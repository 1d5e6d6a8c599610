package trial

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/witness"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
)

var threeBareNodes = slices.Concat(nodes(1, cluster.Control, cluster.Store, cluster.Router), nodes(2, cluster.Control, cluster.Store))

// awaitColdWitness waits until the cold store is a witness in the log of every group, or of none.
func (t *trial) awaitColdWitness(wanted bool) {
	t.awaitWitnesses(func(list []string) bool { return slices.ContainsFunc(list, cluster.IsColdWitness) == wanted })
}

func (t *trial) awaitWitnesses(wanted func(list []string) bool) {
	t.await("changing the witnesses", 30*time.Second, func() error {
		for _, g := range t.routersView().Groups {
			if h := t.leading(g.ID); h == nil || !wanted(h.node.Host.Replica(g.ID).Report().Witnesses) {
				return fmt.Errorf("%s has %v", g.Name(), g.Witnesses)
			}
		}
		return nil
	})
}

func (t *trial) serveAll() error { return errors.Join(t.writeEverywhere(), t.readAll()) }

func TestTwoOfThreeBareNodesRestartByTheWordOfTheColdStore(test *testing.T) {
	play(test, threeBareNodes, func(t *trial) {
		t.requireNoRefusal(5 * time.Second)
		t.takeDown(t.hosts[2], true)
		t.requireNoRefusal(8 * time.Second)
		for i := range 12 {
			t.restart([][]*host{t.hosts[:1], t.hosts[1:2], t.hosts[:2]}[i%3], time.Second)
			t.Sleep(time.Second)
			t.await("serving", 20*time.Second, t.serveAll)
		}
		if objects, groups := len(named(t.cold.Objects, witness.ColdPrefix)), len(t.routersView().Groups); objects > 10*groups {
			t.Fail(fmt.Errorf("%d groups keep %d objects", groups, objects))
		}
		t.hosts[2].keptDown--
		t.awaitWitnesses(func(list []string) bool { return len(list) == 1 })
		t.requireAllServed()
	})
}

type takingNoObject struct{ bucket.Bucket }

func (takingNoObject) Put(string, io.Reader, int64) error { return errors.New("the bucket is full") }

func (takingNoObject) PutNew(string, []byte) error { return errors.New("the bucket is full") }

func TestAColdStoreThatFailsHoldsUpNoTwoOfThreeBareNodes(test *testing.T) {
	for name, fail := range map[string]func(*trial){
		"it refuses":  func(t *trial) { t.cold.Failure = 1 },
		"it hangs":    func(t *trial) { t.cold.Failure, t.cold.MaxDelay = 1, 10*time.Second },
		"it is slow":  func(t *trial) { t.cold.MaxDelay = 1500 * time.Millisecond },
		"it is full":  func(t *trial) { t.cold.Objects = takingNoObject{t.cold.Objects} },
		"it is empty": func(t *trial) { t.cold.Objects = membucket.New() },
	} {
		for _, first := range []bool{false, true} {
			test.Run(fmt.Sprint(name, ", first: ", first), func(test *testing.T) {
				play(test, threeBareNodes, func(t *trial) {
					t.requireNoRefusal(5 * time.Second)
					if first {
						fail(t)
						t.requireNoRefusal(20 * time.Second)
					}
					t.lose(t.hosts[2])
					if !first {
						t.requireNoRefusal(10 * time.Second)
						fail(t)
					}
					t.requireNoRefusal(20 * time.Second)
					t.awaitColdWitness(false)
					t.hosts[1].process.Pause()
					t.Sleep(3 * time.Second)
					t.hosts[1].process.Resume()
					t.await("electing again", 10*time.Second, t.writeEverywhere)
				})
			})
		}
	}
}

// Control has no time to take the cold store off the lists.
func TestTwoOfThreeBareNodesElectLeadersAsTheColdStoreFails(test *testing.T) {
	play(test, threeBareNodes, func(t *trial) {
		t.requireNoRefusal(5 * time.Second)
		t.lose(t.hosts[2])
		t.awaitWitnesses(func(list []string) bool { return len(list) == 3 })
		t.requireNoRefusal(time.Second)
		t.cold.Failure, t.cold.MaxDelay = 1, 10*time.Second
		for _, h := range t.hosts[:2] {
			h.process.Pause()
			t.Sleep(3 * time.Second)
			h.process.Resume()
		}
		t.await("electing again", 10*time.Second, t.writeEverywhere)
	})
}

// The cold store's record is all that shows that the third node was away. A bucket that lacks it must not pass for one that has none.
func TestTheColdStoreProvesNoOldDiskWhole(test *testing.T) {
	for _, emptied := range []bool{false, true} {
		play(test, threeBareNodes, func(t *trial) {
			old, whole, away := t.hosts[0], t.hosts[1], t.hosts[2]
			t.requireNoRefusal(5 * time.Second)
			t.takeDown(away, true)
			t.awaitWitnesses(func(list []string) bool { return len(list) == 3 })
			t.requireNoRefusal(time.Second)
			image, objects := old.machine.Disk.Copy(), t.cold.Objects
			t.requireNoRefusal(time.Second)
			t.takeDown(whole, true)
			t.takeDown(old, true)
			if old.machine.Disk.Restore(image); emptied {
				t.cold.Objects = membucket.New()
			}
			old.keptDown--
			away.keptDown--
			for range 15 {
				if t.Sleep(time.Second); slices.ContainsFunc(t.routersView().Groups, func(g cluster.Group) bool { return t.leading(g.ID) != nil }) {
					t.Fail(errors.New("a group goes on without the only store that has all its writes"))
				}
			}
			t.cold.Objects = objects
			whole.keptDown--
			t.requireAllServed()
		})
	}
}
