package api

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/router"
)

func TestALargeBodyThatGetsNoTurnIsRefusedAndASmallOneIsNot(t *testing.T) {
	r := newWriteRig(t)
	for range cap(r.intake.parsing) {
		r.intake.parsing <- struct{}{}
	}
	large := strings.Repeat(r.line("a"), largeBody/10)
	r.post("", "", strings.NewReader(large), http.StatusServiceUnavailable, routerBehind)
	r.post("", "", strings.NewReader(r.line("b")), http.StatusNoContent, "")
	if accepted := r.router.Stats().Accepted; accepted != 1 {
		t.Errorf("%d points were accepted, want only the small body's", accepted)
	}
	<-r.intake.parsing
	r.post("", "", strings.NewReader(large), http.StatusNoContent, "")
}

func TestAdmitAnswersAsAWriteDoes(t *testing.T) {
	r := newWriteRig(t)
	ask := func(query string, want int) {
		t.Helper()
		answer := httptest.NewRecorder()
		if r.admit(answer, httptest.NewRequest(http.MethodPost, "/v1/admit?"+query, nil)); answer.Code != want {
			t.Errorf("%q got %d %s, want %d", query, answer.Code, answer.Body, want)
		}
	}
	ask("bytes=500000", http.StatusNoContent)
	ask("bytes=-1", http.StatusBadRequest)
	ask("bytes=500000&waited_ms=1200", http.StatusNoContent)
	ask("bytes=500000&waited_ms=long", http.StatusBadRequest)
	ask("", http.StatusBadRequest)
	r.intake.waitingBytes.Add(int64(spareRate * runtime.NumCPU()))
	ask("bytes=500000", http.StatusServiceUnavailable)
}

func TestInvitationsAreBoundedUntilTheyArriveOrLapse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const body = 1 << 20
		in, room := newIntake(), spareRate*runtime.NumCPU()/body
		expect := func(want int, when string) {
			t.Helper()
			invited := 0
			for invited <= 2*room && in.invite(body) {
				invited++
			}
			if invited < want || invited > want+1 {
				t.Errorf("%s, %d bodies were invited, want %d", when, invited, want)
			}
		}
		expect(room, "at first")
		for range 5 {
			in.begin(body)
		}
		expect(5, "after 5 had come")
		time.Sleep(2 * time.Second)
		expect(room, "after a pause")
	})
}

func TestOnlyAFloodOfRefusalsIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := newIntake()
		held := func(reason point.Outcome, bytes int64) time.Duration {
			start := time.Now()
			in.holdRefusal(t.Context(), router.Result{Refused: []router.Refusal{{Reason: reason}}}, bytes, start)
			return time.Since(start)
		}
		if wait := held(point.Overloaded, usualBody); wait != 0 {
			t.Errorf("the first refusal was held for %s", wait)
		}
		in.refused.add(int64(10*spareRate*runtime.NumCPU()), time.Hour)
		if wait := held(point.Unavailable, usualBody) + held(point.Overloaded, largeBody-1); wait != 0 {
			t.Errorf("refusals that add no load were held for %s", wait)
		}
		if wait := held(point.Overloaded, usualBody); wait != router.AnswerWithin {
			t.Errorf("in a flood a refusal was held for %s, want %s", wait, router.AnswerWithin)
		}
	})
}
