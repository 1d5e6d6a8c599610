package trial

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// replicasOn returns the ids of a host's replicas that are to stay.
func (t *trial) replicasOn(h *host) (ids []uint64) {
	for _, g := range t.routersView().Groups {
		if m := g.On(t.routersView().Node(h.Name).Disk); m != nil && !m.Leaving {
			ids = append(ids, m.Replica)
		}
	}
	return ids
}

func TestAStoreThatReturnsBeforeItsCopiesAreDoneKeepsItsReplicas(test *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+outageSeeds; seed++ {
		err := sim.Run(seed, func(w *sim.World) {
			t := plainTrial(w, nil)
			h := pick(w, t.with(cluster.Store)...)
			t.check(h.Name, t.writeEverywhere())
			before := t.replicasOn(h)
			t.takeDown(h, true)
			w.Sleep(55 * time.Second)
			// No copy can begin while the stores are cut off from each other.
			mend := t.cutWhere(func(from, to *host) bool {
				return from.Has(cluster.Store) && to.Has(cluster.Store) && from != h && to != h
			})
			t.await("starting the repair", 20*time.Second, func() error {
				if len(t.replicasOn(h)) == len(before) {
					return errors.New("no replica is leaving")
				}
				return nil
			})
			h.keptDown--
			w.Sleep(10 * time.Second)
			mend()
			t.await("becoming whole", recoveryLimit, t.whole)
			if after := t.replicasOn(h); !slices.Equal(after, before) {
				w.Fail(fmt.Errorf("the store had the replicas %v, and has %v", before, after))
			}
			t.check(h.Name, t.writeEverywhere())
			router := t.with(cluster.Router)[0]
			t.await("changing the scheme", recoveryLimit, func() error {
				return t.ask(router, func() error {
					_, err := router.node.Agent.Change(cluster.ChangeRequest{Changes: []cluster.Change{{Move: 1}}, RequestID: "move"})
					return err
				})
			})
		})
		if err != nil {
			test.Fatalf("seed %d: %v", seed, err)
		}
	}
}
