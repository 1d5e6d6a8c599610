package query_test

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestAStoreRefusesSmallCallsOnlyWhileThoseWaitLongForTheProcessor(t *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		fullCore := admit.NewScheduler(w, admit.Machine{Cores: 1})
		server := query.NewServer(w, fullCore)
		w.Sleep(time.Second)
		for range 1300 {
			w.Go(func() {
				defer fullCore.Begin(admit.Query, time.Second).End()
				w.Sleep(time.Millisecond)
			})
		}
		for id, want := range []rpc.Code{0, rpc.Overloaded, rpc.Overloaded, rpc.Overloaded, 0, 0} {
			w.Sleep(300 * time.Millisecond)
			var got rpc.Code
			server.Admit(query.SmallCall(uint64(id)), func(_ []byte, err error) { got = rpc.CodeOf(err) })
			if large := server.Admit(query.LargeCall(uint64(100+id), 0), func([]byte, error) {}); got != want || large == nil {
				t.Errorf("at %v a small call got %v, and a large one %v", w.Elapsed(), got, large != nil)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestASmallQueryGivesUpOnAFullStoreWithinTwoSeconds(t *testing.T) {
	cluster, _ := moved(t, somePoints)
	err := sim.Run(1, func(w *sim.World) {
		reader := query.NewReader(w, &fullStore{Cluster: cluster, until: sched.After(w, time.Minute)})
		began := w.Elapsed()
		if err := readFrom(t, reader, begin); err == nil || w.Elapsed()-began > 2*time.Second {
			t.Errorf("after %v the query ended with %v", w.Elapsed()-began, err)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
