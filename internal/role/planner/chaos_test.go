package planner

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// upset does one random thing to the cluster or its fleet.
func (w *world) upset() {
	node := &w.view.Nodes[w.rng.IntN(len(w.view.Nodes))]
	current := w.view.Timeline.Current()
	switch w.rng.IntN(8) {
	case 0, 1:
		node.Down = !node.Down
	case 2:
		w.addNode(storeName(len(w.view.Nodes)), node.Zone, cluster.Store)
	case 3:
		node.Retiring = true
		w.addNode(storeName(len(w.view.Nodes)), node.Zone, cluster.Store)
	case 4:
		w.pace(w.fleet[w.rng.IntN(len(w.fleet)):], period/time.Duration(1+2*w.rng.IntN(2)))
	case 5:
		w.addCollectors(1, w.rng.IntN(2) == 0)
	case 6:
		w.usage[node.Name] = cluster.Usage{CPU: w.rng.Float64() + 0.5}
	case 7:
		if s, err := w.Resolve(w.view, []cluster.Change{{Split: current[w.rng.IntN(len(current))].ID}}); err == nil {
			s.RequestID = "request"
			w.commit(s)
		}
	}
}

// The world fails on any scheme that breaks the tiling, and the census on any group that is malformed.
func TestAnyHistoryEndsInWholeGroups(t *testing.T) {
	for seed := range breadth.Of[uint64](1, 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			zones := [][]string{nil, {"a", "b", "c"}}[seed%2]
			w := newWorld(t, seed, 3+int(2*seed%9), zones...).addCollectors(20, false).form(1 + int(seed%3)*7)
			for range 25 {
				w.upset()
				w.run(time.Duration(w.rng.IntN(15)) * time.Second)
				w.census()
			}
			for i := range w.view.Nodes {
				w.view.Nodes[i].Down = false
			}
			w.settle()
			c := w.census()
			for _, n := range w.view.Nodes {
				if n.Retiring != (c.groups[n.Name] == 0) || zones != nil && c.sharedZones > 0 {
					t.Fatalf("%+v in %+v", n, c)
				}
			}
		})
	}
}
