package rpc_test

import (
	"slices"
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
		if left := a.Beat().Until(0); left < rpc.BeatLength-2*time.Millisecond || a.Beat().Number() != c.Beat().Number() {
			t.Errorf("as c's beat begins, a's has %v left", left)
		}
		var onBeat []bool
		a.Handle(rpc.KindWrite, func(r *rpc.Request) {
			onBeat = append(onBeat, r.OnBeat())
			r.Reply(nil, nil)
		})
		var delayed []bool
		call := func(from *rpc.Endpoint) {
			_, _ = from.Call("a", rpc.KindWrite, time.Second)
			delayed = append(delayed, a.Beat().SyncDelay() > 0)
		}
		call(c)
		c.Beat().Strike()
		call(c)
		call(nodes[1])
		w.Sleep(rpc.BeatLength)
		call(c)
		if !slices.Equal(onBeat, []bool{false, true, false, false}) || !slices.Equal(delayed, []bool{false, true, true, false}) {
			t.Errorf("calls on the beat: %v; syncs that wait: %v", onBeat, delayed)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
