package rpc_test

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestOnlyTheCalleeAnswersANamedCall(t *testing.T) {
	simulate(t, func(_ *sim.World, _ *sim.Process, a, b *rpc.Endpoint) {
		rpc.HandleJSON(b, rpc.KindPurged, func(_ string, n int) (int, error) { return n + 1, nil })
		check := func(from *rpc.Endpoint, name string, disk uint64, meant bool) {
			got, err := rpc.AskJSON[int](from, rpc.Callee{Addr: "b", Name: name, Disk: disk}, rpc.KindPurged, time.Second, 1)
			if meant && got != 2 || !meant && rpc.CodeOf(err) != rpc.Unavailable {
				t.Errorf("a call from %s for %q on disk %d got %d, %v", from.Addr(), name, disk, got, err)
			}
		}
		check(a, "s1", 0, false)
		b.Identify("s1", func() uint64 { return 7 })
		for _, from := range []*rpc.Endpoint{a, b} {
			check(from, "s1", 7, true)
			check(from, "s1", 0, true)
			check(from, "s1", 8, false)
			check(from, "s2", 7, false)
			check(from, "s2", 0, false)
		}
	})
}

func TestAProofCannotBeAskedOfAnAddress(t *testing.T) {
	simulate(t, func(_ *sim.World, _ *sim.Process, a, _ *rpc.Endpoint) {
		defer func() {
			if recover() == nil {
				t.Error("the call was made")
			}
		}()
		_, _ = a.Call("b", rpc.KindPurged, time.Second)
	})
}
