package planner

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestEveryStoreOfARestoredClusterLeadsItsShare(t *testing.T) {
	for _, stores := range []int{3, 6, 15} {
		w := newWorld(t, 1, stores)
		w.clock += time.Second
		for i := range stores {
			w.usage[storeName(i)] = cluster.Usage{}
		}
		w.report()
		changes, err := w.Found(w.view, 2*stores, nil, w.clock)
		leads := map[string]int{}
		for _, change := range changes {
			leads[change.Leader]++
		}
		for i := range stores {
			if leads[storeName(i)] != 2 {
				t.Fatalf("%d stores lead %v: %v", stores, leads, err)
			}
		}
	}
}
