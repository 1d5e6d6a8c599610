package intake

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/router"
)

// fullRouter has room or not, and counts the requests that it is told to count as its own refusals.
type fullRouter struct {
	Router
	full atomic.Bool
	shed atomic.Int64
}

func (r *fullRouter) Queued() (writes int, memory int64) { return 0, 0 }

func (r *fullRouter) Prospect() (point.Outcome, string) {
	if r.full.Load() {
		return point.Overloaded, "full"
	}
	return point.Stored, ""
}

func (r *fullRouter) Shed(reason point.Outcome, _ string) router.Result {
	r.shed.Add(1)
	return router.Result{Refused: []router.Refusal{{Reason: reason}}}
}

func TestAskersAreInvitedOldestFirstAndNoFasterThanBodiesArriveOrLapse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const body, room = 1 << 20, spareRate >> 20
		r := new(fullRouter)
		q := NewQueue(r, 1)
		r.full.Store(true)
		var askers sync.WaitGroup
		invited := make([]atomic.Bool, 10*room)
		for i := range invited {
			askers.Go(func() {
				outcome := q.Ask(t.Context(), body, time.Duration(len(invited)-i)*time.Second)
				invited[i].Store(outcome.Stored())
			})
		}
		expect := func(after time.Duration, want int) {
			t.Helper()
			time.Sleep(after)
			synctest.Wait()
			var got strings.Builder
			for i := range invited {
				fmt.Fprint(&got, map[bool]string{true: "y", false: "n"}[invited[i].Load()])
			}
			if first := strings.Index(got.String(), "n"); first < want || first > want+2 || strings.Contains(got.String(), "ny") {
				t.Errorf("invited %s, want the first %d", &got, want)
			}
		}
		expect(lookEvery, 0)
		r.full.Store(false)
		expect(lookEvery, room)
		for range 5 {
			q.noteArrival(body)
		}
		expect(lookEvery, room+5)
		expect(time.Second, 2*room+5)
		askers.Wait()
		time.Sleep(lookEvery)
	})
}

func TestAskersThatNeverSendShutNoOneOutOfAnIdleRouter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(new(fullRouter), 1)
		var idlers sync.WaitGroup
		for range 100 {
			idlers.Go(func() { q.Ask(t.Context(), usualBody, time.Hour) })
		}
		synctest.Wait()
		if outcome := q.Ask(t.Context(), 1<<20, 0); !outcome.Stored() {
			t.Errorf("the sender gets %+v", outcome.Refused)
		}
		idlers.Wait()
		time.Sleep(lookEvery)
	})
}

func TestABodyThatBreaksOffIsRetryableAndNoFaultOfTheRouter(t *testing.T) {
	r := new(fullRouter)
	if outcome := NewQueue(r, 1).Broken(); !outcome.Retryable() || r.shed.Load() > 0 {
		t.Errorf("the outcome is %+v, and %d requests count as shed", outcome, r.shed.Load())
	}
}
