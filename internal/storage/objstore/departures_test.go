package objstore

import (
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestADepartureCountsUnlessOnlyAnotherSiteHasLeft(t *testing.T) {
	const leftAt = 900
	for name, c := range map[string]struct{ mover, viewsSite, reader, want uint64 }{
		"the cluster has left":                  {0, 0, 0, leftAt},
		"a copy has left":                       {7, 0, 0, 0},
		"the original of a copy has left":       {0, 7, 7, 0},
		"the cluster has left, and then moved":  {0, 0, 7, leftAt},
		"the cluster has moved, and then left":  {7, 0, 7, leftAt},
		"the cluster has left on its way there": {5, 0, 7, leftAt},
	} {
		b := membucket.New()
		if _, err := Mark(b, "c", 1); err != nil {
			t.Fatal(err)
		}
		put := func(site uint64, o cluster.Order, leftAt uint64) {
			if _, err := ServeRecord(sched.Real{}, b, &cluster.RecordRequest{Cluster: "c", Site: site, After: o.Slot - 1, Put: &o, LeftAt: leftAt}); err != nil {
				t.Fatal(err)
			}
		}
		for slot := range uint64(2 * pageOrders) {
			put(c.viewsSite, cluster.Order{ID: slot + 1, Slot: slot + 1}, 0)
		}
		put(c.mover, cluster.Order{ID: 999, Slot: 2*pageOrders + 1, MovesFrom: "here"}, leftAt)
		view := &cluster.View{Cluster: "c", Revision: 10, Record: cluster.Record{Last: 1, Site: c.viewsSite}}
		if got, err := LastDeparture(sched.Real{}, b, view, c.reader); got != c.want || err != nil {
			t.Errorf("%s: got %d and %v, want %d", name, got, err, c.want)
		}
	}
}
