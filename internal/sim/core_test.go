package sim_test

import (
	"math"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestTasksTakeTurnsOnACore(t *testing.T) {
	run(t, 1, func(w *sim.World) {
		m := w.NewMachine("a")
		core, p := m.AddCore(), m.Boot()
		var ended []time.Duration
		for range 3 {
			p.Go(func() {
				p.Charge(100 * time.Millisecond)
				ended = append(ended, p.Elapsed())
			})
		}
		w.Sleep(time.Second)
		if len(ended) != 3 || ended[0] != 100*time.Millisecond || ended[2] != 300*time.Millisecond {
			t.Errorf("the tasks ended at %v", ended)
		}
		if core.Own() != 300*time.Millisecond || core.Idle() != 700*time.Millisecond {
			t.Errorf("the process had %v, and the core was idle for %v", core.Own(), core.Idle())
		}
	})
}

func TestAStolenCoreGivesOnlyTheRest(t *testing.T) {
	run(t, 1, func(w *sim.World) {
		m := w.NewMachine("a")
		core, p := m.AddCore(), m.Boot()
		core.Stolen = 0.75
		p.Go(func() {
			for {
				p.Charge(time.Millisecond)
				sched.Sleep(p, 1)
			}
		})
		w.Sleep(100 * time.Second)
		if math.Abs(core.Own().Seconds()-25) > 2 || core.Idle() > time.Second {
			t.Errorf("the process had %v, and the core was idle for %v", core.Own(), core.Idle())
		}
	})
}

func TestACensusCountsPacketsAndTheirCost(t *testing.T) {
	run(t, 1, func(w *sim.World) {
		m := w.NewMachine("b")
		m.AddCore().Packet = time.Millisecond
		m.StartCensus(nil)
		p, sender := m.Boot(), rpc.NewEndpoint(w, w.Network())
		rpc.NewEndpoint(p, p.Network()).Handle(rpc.KindRaft, func(*rpc.Request) {})
		for range 10 {
			sender.Send("b", rpc.KindRaft, make([]byte, 30))
			sender.Send("b", rpc.KindRaft, make([]byte, 30))
			w.Sleep(10 * time.Millisecond)
		}
		w.Sleep(2 * time.Second)
		first, second := m.Census()[0], m.Census()[1]
		if first.Frames != 20 || first.PacketsOf[rpc.KindRaft] != 10 || first.Bytes != 1000 || first.Busy != 10*time.Millisecond {
			t.Errorf("the first second had %+v", first)
		}
		if second.Frames != 0 || second.Busy != 0 {
			t.Errorf("the next had %+v", second)
		}
	})
}
