package router

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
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

func TestAfterAnUntimedStopNoPointIsFromTheFutureUntilTheClocksAreAccepted(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		batch := func(from, to int, ahead time.Duration) string {
			var body strings.Builder
			for i := from; i < to; i++ {
				body.WriteString(line(fmt.Sprint("m", i), r.Now()+int64(ahead), 1))
			}
			return body.String()
		}
		expect := func(body string, want point.Outcome) {
			t.Helper()
			result, _ := r.write(body)
			if len(result.Refused) == 0 || result.Refused[0].Reason != want || want == point.SchemeUnsure && len(r.Problems()) == 0 {
				t.Errorf("want %v; %d were accepted, the problems are %v, and it refused %.80s", want, result.Accepted, r.Problems(), fmt.Sprint(result.Refused))
			}
		}
		expect(batch(0, 100, time.Minute), point.Future)
		r.cluster.Clock().Guessed = true
		expect(batch(0, 1, time.Minute), point.SchemeUnsure)
		expect(batch(0, 100, 5*24*time.Hour), point.SchemeUnsure)
		for range 10 { // A backlog can look like timely points for any length of time.
			r.Sleep(15 * time.Minute)
			r.write(batch(0, 5000, 0))
			expect(batch(0, 1, time.Minute), point.SchemeUnsure)
		}
		r.cluster.Clock().Guessed = false
		expect(batch(0, 1, time.Minute), point.Future)
		if problems := r.Problems(); len(problems) > 0 {
			t.Errorf("the doubt outlasts the operator's word: %v", problems)
		}
	})
}
