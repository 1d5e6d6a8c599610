package transfer

import (
	"cmp"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestWhatANodeWhoseWritesFillItsCoreStillSends(t *testing.T) {
	for urgent, want := range map[bool]float64{false: 9e6, true: 34e6} {
		err := sim.Run(1, func(w *sim.World) {
			const warmUp, length = 20 * time.Second, 5 * time.Second
			node, p := fullNode(w)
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
			w.Sleep(warmUp)
			rate = 0
			if w.Sleep(length); rate < 0.8*want || rate > 1.3*want {
				t.Errorf("copies that are urgent (%v) get %.0f bytes a second, want %.0f", urgent, rate, want)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestARepairOntoAFullNodeKeepsUpWithAFullSender(t *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		const warmUp, length = 20 * time.Second, 10 * time.Second
		node, p := fullNode(w)
		c := Fetcher{FS: w.FS(), Dir: ".", Pace: p, Fits: func(int, float64, int64) bool { return true }}.begin(Terms{Priority: Urgent}, nil)
		node.Go(func() {
			for chunk := make([]byte, ChunkBytes); ; {
				out, err := disk.CreateCopy(c.FS, c.Dir, "block-0")
				if err = cmp.Or(err, c.write(out, chunk)); err != nil {
					w.Fail(err)
				}
				out.Abandon()
				node.Charge(6 * time.Millisecond)
			}
		})
		w.Sleep(warmUp)
		before := c.written.Load()
		if w.Sleep(length); float64(c.written.Load()-before) < 30e6*length.Seconds() {
			t.Errorf("it copies %.0f bytes a second", float64(c.written.Load()-before)/length.Seconds())
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// fullNode returns a process whose live work fills its core.
func fullNode(w *sim.World) (*sim.Process, *Pace) {
	machine := w.NewMachine("a")
	core, node := machine.AddCore(), machine.Boot()
	node.Go(func() {
		for ; ; node.StandBack() {
			node.Charge(250 * time.Microsecond)
		}
	})
	return node, &Pace{Runtime: node, Scheduler: admit.NewScheduler(node, admit.Machine{Idle: core.Idle, Used: core.Own, StandBack: node.StandBack})}
}
