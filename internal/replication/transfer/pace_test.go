package transfer

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestWhatANodeWhoseWritesFillItsCoreStillSends(t *testing.T) {
	for urgent, want := range map[bool]float64{false: 9e6, true: 17e6} {
		err := sim.Run(1, func(w *sim.World) {
			const length = 5 * time.Second
			machine := w.NewMachine("a")
			core, node := machine.AddCore(), machine.Boot()
			p := &Pace{Runtime: node, Scheduler: admit.NewScheduler(node, admit.Machine{Idle: core.Idle, Used: core.Own, StandBack: node.StandBack})}
			node.Go(func() {
				for ; ; node.StandBack() {
					node.Charge(250 * time.Microsecond)
				}
			})
			rate := 0.0
			for range maxAhead {
				node.Go(func() {
					for ; ; sched.Sleep(node, time.Millisecond) {
						p.hold(urgent)
						node.Charge(6 * time.Millisecond)
						rate += ChunkBytes / length.Seconds()
					}
				})
			}
			if w.Sleep(length); rate < 0.8*want || rate > 1.3*want {
				t.Errorf("copies that are urgent (%v) get %.0f bytes a second, want %.0f", urgent, rate, want)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
