package query_test

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestAStoreRefusesSmallCallsOnlyWhileItHoldsAsManyAsItMay(t *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		server, held := query.NewServer(w, nil), []*query.Call(nil)
		var refusal error
		for refusal == nil {
			held = append(held, server.Admit(query.SmallCall(w.Rand()), func(_ []byte, err error) { refusal = err }))
		}
		if large := server.Admit(query.LargeCall(w.Rand(), 0), func([]byte, error) {}); len(held) != 257 || rpc.CodeOf(refusal) != rpc.Overloaded || large == nil {
			t.Errorf("small call %d got %v, and a large one %v", len(held), refusal, large != nil)
		}
		if held[0].Finish(nil, nil); server.Admit(query.SmallCall(w.Rand()), func([]byte, error) {}) == nil {
			t.Error("a small call is refused after another has ended")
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
