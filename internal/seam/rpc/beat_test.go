package rpc_test

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestNodesTakeTheBeatFromTheirPeersFrames(t *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		var nodes []*rpc.Endpoint
		for _, name := range []string{"a", "b", "c"} {
			p := w.NewMachine(name).Boot()
			nodes = append(nodes, rpc.NewEndpoint(p, p.Network()))
			w.Sleep(13 * time.Millisecond)
		}
		a, c := nodes[0], nodes[2]
		// The calls are refused, but that takes a frame each way.
		for range 10 {
			_, _ = nodes[1].Call("a", rpc.KindWrite, time.Second)
			_, _ = nodes[1].Call("c", rpc.KindWrite, time.Second)
		}
		w.Sleep(c.Beat().Until(0))
		if phase, struck := a.Beat().Phase(); phase > 2*time.Millisecond || struck || a.Beat().SyncDelay() != 0 {
			t.Errorf("at c's phase 0, a is at %v, and struck is %v", phase, struck)
		}
		c.Beat().Strike()
		_, _ = c.Call("a", rpc.KindWrite, time.Second)
		if phase, struck := a.Beat().Phase(); !struck || a.Beat().SyncDelay() != rpc.SyncPhase-phase {
			t.Errorf("a has not heard that the beat was struck")
		}
		w.Sleep(rpc.BeatLength)
		_, _ = c.Call("a", rpc.KindWrite, time.Second)
		if _, struck := a.Beat().Phase(); struck {
			t.Error("the next beat counts as struck too")
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
