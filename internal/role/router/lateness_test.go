package router

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

func TestTheTimeThatAWriteLayUnreadCounts(t *testing.T) {
	for _, controlDown := range []bool{false, true} {
		for _, unread := range []time.Duration{time.Second, 2500 * time.Millisecond, 3100 * time.Millisecond, 3600 * time.Millisecond} {
			simulate(t, 1, func(r *rig) {
				r.expect(r.lines(3, "amx", 0), "3", time.Second)
				r.silence(1)
				r.Sleep(2 * restBeforeAsking)
				r.cluster.ControlDown = controlDown
				began := r.Elapsed()
				result := r.Await(&Write{Lines: []byte(r.lines(3, "amx", 0)), Unit: time.Nanosecond, Sender: new(Sender), Unread: unread})
				if took := unread + r.Elapsed() - began; took > max(AnswerWithin, unread+leastLeft) || !result.Retryable() {
					t.Errorf("after %v unread, the answer took %v in all, and was %+v", unread, took, result)
				}
			})
		}
	}
}

func TestAWriteThatWaitedOutAPauseIsStored(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.answerIn(2 * time.Second)
		if result := r.Await(&Write{Lines: []byte(r.lines(3, "amx", 0)), Unit: time.Nanosecond, Sender: new(Sender), Unread: time.Minute}); result.Accepted != 3 {
			t.Errorf("got %+v", result)
		}
	})
}

func TestARouterThatBecomesLateGivesUpSoonerOnTheWritesThatItHolds(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.silence(1)
		r.Go(func() {
			r.Sleep(2 * time.Second)
			r.lateness.note(5*rpc.BeatLength, false)
		})
		r.expect(r.lines(1, "a", 0), "0 unavailable[1]", 3*time.Second)
	})
}

func TestARouterOnFullCoresLeavesMoreTimeForItsAnswers(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.silence(1)
		r.cluster.RouterBusy = 0.9
		r.expect(r.lines(1, "a", 0), "0 unavailable[1]", 3100*time.Millisecond)
	})
}
