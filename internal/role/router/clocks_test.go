package router

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

func TestAPointInFoldedTimeIsTooOldWhateverItsAge(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		old := r.Now()
		for range timeline.FoldStep + 1 {
			r.cluster.Recut(3, "h", "p")
			r.Sleep(time.Millisecond)
			r.cluster.Pulse()
		}
		if err := r.cluster.Fold(); err != nil {
			t.Fatal(err)
		}
		r.Sleep(5 * time.Second)
		r.expect(line("a", old, 1)+line("a", r.Now(), 1), "1 too_old[1]", time.Second)
	})
}

func TestALongLeadStoresNoPointBeyondMaxFutureWhileControlIsAway(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.cluster.Settings().Lead, r.cluster.Settings().MaxFuture = 20*time.Second, 3*time.Second
		r.cluster.Pulse()
		r.cluster.CutOff, r.cluster.ControlDown = true, true
		r.Sleep(5 * time.Second)
		ahead := func(by time.Duration) string { return line("a", r.Now()+int64(by), 1) }
		r.expect(ahead(0)+ahead(3*time.Second)+ahead(12*time.Second), "2 scheme_unsure[3]", 2*time.Second)
	})
}
