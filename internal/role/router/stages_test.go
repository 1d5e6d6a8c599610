package router

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/seam/timing"
)

func TestTheStagesOfWritesAddUpToTheirWaits(t *testing.T) {
	for name, credit := range map[string]int{"ample credit": 100_000, "short credit": 30} {
		simulate(t, 1, func(r *rig) {
			const writes, callTime = 100, 12 * time.Millisecond
			r.cluster.Credit = credit
			r.answerIn(callTime)
			var waited time.Duration
			_ = sched.Parallel(r.World, writes, writes, func(i int) error {
				r.Sleep(time.Duration(i) * 5 * time.Millisecond)
				_, took := r.write(r.lines(30, "amx", 0))
				waited += took
				return nil
			})
			total := func(h *timing.Histogram) time.Duration {
				_, sum, _ := h.Read()
				return sum
			}
			s := &r.Stages
			door, step, calls := total(&s.Door), total(&s.Step), total(&s.Calls)
			if sum := total(&s.Queue) + total(&s.Parse) + door + step + calls; sum != waited || calls != writes*callTime {
				t.Errorf("%s: the stages add up to %v of %v, with %v in calls", name, sum, waited, calls)
			}
			if step == 0 || (door > 0) != (credit == 30) {
				t.Errorf("%s: %v at the door, and %v until the step", name, door, step)
			}
		})
	}
}
