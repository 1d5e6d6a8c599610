package transfer

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestWhatANodeWithNoIdleTimeStillSends(t *testing.T) {
	for strained, want := range map[bool][2]float64{false: {leastSending, urgentSending}, true: {leastSending, leastSending}} {
		err := sim.Run(1, func(w *sim.World) {
			const length = 20 * time.Second
			machine := admit.Machine{Cores: 1, Idle: func() time.Duration { return 0 }}
			p := &Pace{Runtime: w, Scheduler: admit.NewScheduler(w, machine), Strained: func() bool { return strained }}
			w.Sleep(time.Second)
			var sent [2]float64
			end := sched.After(w, length)
			_ = sched.Parallel(w, 16, 16, func(i int) error {
				for p.hold(i%2 == 1); end.Left() > 0; p.hold(i%2 == 1) {
					sent[i%2] += ChunkBytes / length.Seconds()
					w.Sleep(time.Millisecond)
				}
				return nil
			})
			for i, rate := range sent {
				if rate < 0.9*want[i] || rate > want[i]+12e6 { // the scheduler always leaves a little room
					t.Errorf("with writes waiting: %v, routine and urgent copies get %.0f bytes a second, want %.0f", strained, sent, want)
				}
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestAFloorThatHoldsUpWritesIsTriedEverLessOften(t *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		tries, harmful := 0, true
		p := &Pace{Runtime: w, Strained: func() bool {
			tries++
			return harmful
		}}
		for ; w.Elapsed() < 10*time.Minute; w.Sleep(StrainPeriod) {
			p.calm()
		}
		harmful = false
		if w.Sleep(mostBackoff); tries > 12 || !p.calm() {
			t.Errorf("it was tried %d times, and is back: %v", tries, p.calm())
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
