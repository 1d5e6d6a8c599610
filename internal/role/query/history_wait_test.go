package query_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// slowHistory is a cluster whose first group takes some time for a page of history, and for a probe.
type slowHistory struct {
	*querytest.Cluster
	rt          sched.Runtime
	page, probe time.Duration
}

func (s slowHistory) CallGroup(group timeline.GroupID, _ rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	var call query.HistoryCall
	takes := s.page
	if err := json.Unmarshal(body[0], &call); err != nil || group != 1 {
		return []byte("{}"), err
	} else if call.Probe {
		takes = s.probe
	}
	if sched.Sleep(s.rt, min(takes, timeout)); takes > timeout {
		return nil, rpc.Errorf(rpc.Unavailable, "no answer")
	}
	return []byte("{}"), nil
}

func withSlowHistory(t *testing.T, page, probe time.Duration, script func(w *sim.World, ask func(meter string) error)) {
	c := fleet(2)
	c.Current.Format = cluster.NewestFormat
	simulated(t, c, func(w *sim.World, _ *query.Reader) {
		reader, memory := query.NewReader(w, slowHistory{c, w, page, probe}), admit.NewMemory(w, 256<<20, false, true)
		reader.Within(memory, nil)
		script(w, func(meter string) error {
			q := oneMeter(meter)
			q.Limit = 50_000
			h, err := reader.History(t.Context(), q, trail.Position{})
			if err == nil {
				h.Close()
			}
			return err
		})
		if memory.Queries.Used() != 0 {
			t.Errorf("%d bytes are still in use", memory.Queries.Used())
		}
	})
}

func TestHistoryWaitsForAGroupThatIsOnlySlow(t *testing.T) {
	withSlowHistory(t, 30*time.Second, 0, func(_ *sim.World, ask func(string) error) {
		if err := ask("m0007"); err != nil {
			t.Error(err)
		}
	})
}

func TestHistoriesOfADeadGroupFailSoonAndHoldUpNoneOfAnother(t *testing.T) {
	withSlowHistory(t, time.Hour, time.Hour, func(w *sim.World, ask func(string) error) {
		_ = sched.Parallel(w, 200, 200, func(i int) error {
			if i > 0 {
				if err := ask("m0007"); err == nil || w.Elapsed() > 15*time.Second {
					t.Errorf("after %v the dead group's history ended with %v", w.Elapsed(), err)
				}
				return nil
			}
			w.Sleep(time.Second)
			if began, err := w.Elapsed(), ask("m1007"); err != nil || w.Elapsed() > began {
				t.Errorf("the other group's took %v: %v", w.Elapsed()-began, err)
			}
			return nil
		})
	})
}
