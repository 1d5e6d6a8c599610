package query_test

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// outage is a cluster in which one group answers nothing until its end.
type outage struct {
	*querytest.Cluster
	rt    sched.Runtime
	group timeline.GroupID
	end   sched.Deadline
}

func (o *outage) CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if left := o.end.Left(); group == o.group && left > 0 {
		sched.Sleep(o.rt, min(left, timeout))
		if left > timeout {
			return nil, rpc.Errorf(rpc.Unavailable, "no leader")
		}
	}
	return o.Cluster.CallGroup(group, kind, timeout, body...)
}

func readFrom(t *testing.T, reader *query.Reader, from int64) error {
	answer, err := reader.Run(t.Context(), plan.Plan{Scan: point.Selector{Meters: ids[:1], From: from, To: from + 2*second}})
	if err == nil {
		answer.Close()
	}
	return err
}

// readThrough asks 100 times a second of group 1, of group 2 and of both, and counts the failures of each kind.
func readThrough(t *testing.T, length time.Duration) (failed [3]int) {
	cluster, _ := moved(t, somePoints)
	err := sim.Run(1, func(w *sim.World) {
		rt := w.NewMachine("router").Boot()
		reader := query.NewReader(rt, &outage{cluster, rt, 1, sched.After(rt, length)})
		for range (length + time.Second) / (10 * time.Millisecond) {
			for i, from := range []int64{begin, begin + 110*second, begin + 104*second} {
				rt.Go(func() {
					if readFrom(t, reader, from) != nil {
						failed[i]++
					}
				})
			}
			w.Sleep(10 * time.Millisecond)
		}
		w.Sleep(time.Minute)
	})
	if err != nil {
		t.Fatal(err)
	}
	return failed
}

func TestReadsOfADeadGroupHoldUpNoOthers(t *testing.T) {
	if failed := readThrough(t, 20*time.Second); failed[0] == 0 || failed[1] > 0 || failed[2] == 0 {
		t.Errorf("%d reads of the dead group failed, %d of the other, and %d of both", failed[0], failed[1], failed[2])
	}
}

func TestAnElectionFailsNoRead(t *testing.T) {
	if failed := readThrough(t, 1500*time.Millisecond); failed != [3]int{} {
		t.Errorf("these reads failed: %v", failed)
	}
}

func TestAGroupThatIsBackIsReadWhileAnotherIsDead(t *testing.T) {
	cluster, _ := moved(t, somePoints)
	err := sim.Run(1, func(w *sim.World) {
		rt := w.NewMachine("router").Boot()
		o := &outage{cluster, rt, 2, sched.After(rt, 10*time.Second)}
		reader := query.NewReader(rt, o)
		rt.Go(func() { _ = readFrom(t, reader, begin+110*second) }) // the last that the router hears of group 2
		w.Sleep(time.Hour)
		o.group, o.end = 1, sched.After(rt, time.Minute)
		for i := range 2000 {
			rt.Go(func() { _ = readFrom(t, reader, begin) })
			if i >= 400 && i%100 == 0 {
				rt.Go(func() {
					if err := readFrom(t, reader, begin+110*second); err != nil {
						t.Error(err)
					}
				})
			}
			w.Sleep(10 * time.Millisecond)
		}
		w.Sleep(time.Minute)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// fullStore refuses every call until a time.
type fullStore struct {
	*querytest.Cluster
	until   sched.Deadline
	refused int
}

func (f *fullStore) CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if f.until.Left() > 0 {
		f.refused++
		return nil, rpc.Errorf(rpc.Overloaded, "full")
	}
	return f.Cluster.CallGroup(group, kind, timeout, body...)
}

func TestAFullStoreGetsFewCallsHoweverManyQueriesWait(t *testing.T) {
	cluster, _ := moved(t, somePoints)
	err := sim.Run(1, func(w *sim.World) {
		rt := w.NewMachine("router").Boot()
		store := &fullStore{Cluster: cluster, until: sched.After(rt, 10*time.Second)}
		reader, failedSince := query.NewReader(rt, store), 0
		for i := range 7500 {
			rt.Go(func() {
				if readFrom(t, reader, begin) != nil && i > 6500 {
					failedSince++
				}
			})
			w.Sleep(2 * time.Millisecond)
		}
		w.Sleep(time.Minute)
		if store.refused > 40 || failedSince > 0 {
			t.Errorf("the store refused %d calls, and %d queries failed once it had had room for 3 s", store.refused, failedSince)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
