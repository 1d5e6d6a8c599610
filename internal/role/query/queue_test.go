package query

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestEachStreamGetsItsNextPageSoonHoweverLittleTimeItsStoreHas(t *testing.T) {
	const streams, settled = 100, 40 * time.Second
	for _, share := range []float64{1, 0.02} {
		err := sim.Run(1, func(w *sim.World) {
			server, core := NewServer(w, nil), sched.NewSemaphore(w, 1)
			longest, smallest := time.Duration(0), largeWork
			for range streams {
				w.Go(func() {
					for {
						began, call := w.Elapsed(), server.Admit(LargeCall(w.Rand(), 1<<40), func([]byte, error) {})
						_ = call.AwaitTurn()
						work := call.fairWork()
						core.Acquire(1, sched.Forever)
						w.Sleep(time.Duration(float64(work) * float64(workTime) / share))
						core.Release(1)
						call.turns.noteWork(int64(work), w.Elapsed())
						call.Finish(nil, nil)
						if began > settled {
							longest, smallest = max(longest, w.Elapsed()-began), min(smallest, work)
						}
					}
				})
			}
			if w.Sleep(2 * settled); longest == 0 || longest > 4*time.Second || share == 1 && smallest < 4*smallWork {
				t.Errorf("with %v of a core a page took up to %v, and had as little as %d of work", share, longest, smallest)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
