package planner

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// largeWorld has stores whose names sort in another order than their zones take turns in.
func largeWorld(t *testing.T, stores int) *world {
	w := newWorld(t, 1, 0)
	for i := range stores {
		w.addNode(fmt.Sprint("s", i), fmt.Sprint("zone", i%3), cluster.Store)
	}
	return w
}

func TestALargeClusterFormsWithItsLeadershipsEven(t *testing.T) {
	for _, stores := range []int{279, 936, 1000} {
		w := largeWorld(t, stores)
		for _, n := range w.view.Nodes { // Some machines are busy with starting.
			w.Observe(0, &cluster.Report{Identity: n.Identity, Usage: cluster.Usage{CPU: float64(w.rng.IntN(2))}})
		}
		w.planGroups()
		for _, n := range w.view.Nodes {
			w.usage[n.Name] = cluster.Usage{}
		}
		founded := len(w.changes)
		w.form(1).run(5 * time.Second)
		if len(w.changes) > founded {
			t.Errorf("%d stores then had %d changes, such as %+v", stores, len(w.changes)-founded, w.changes[founded])
		}
	}
}

func TestOneUnevenLeadershipIsNotPassedRoundTheWholeCluster(t *testing.T) {
	w := newWorld(t, 1, 200).form(1)
	w.run(5 * time.Second)
	// Each group of half the ring is led by the next one's leader. That leaves one store with none, far from one with two.
	for i, g := 0, &w.view.Groups[1]; i < 50; i++ {
		next := slices.MaxFunc(g.Members, func(a, b cluster.Member) int { return cmp.Compare(a.Node, b.Node) }).Node
		led := slices.IndexFunc(w.view.Groups, func(other cluster.Group) bool { return other.Leader == next && other.ID != g.ID })
		if led < 0 {
			t.Fatalf("the chain ends after %d groups", i)
		}
		g.Leader, g = next, &w.view.Groups[led]
	}
	changes := len(w.changes)
	if w.run(10 * time.Second); len(w.changes)-changes > maxChainLength {
		t.Errorf("it made %d handovers", len(w.changes)-changes)
	}
}
