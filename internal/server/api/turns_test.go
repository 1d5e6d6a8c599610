package api

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestASlowAnswerKeepsItsTurnUntilItHasBeenSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, codes := inTurns(2, func(http.ResponseWriter, *http.Request) { time.Sleep(time.Minute) }), make(chan int, 3)
		ask := func() {
			answer := httptest.NewRecorder()
			handler(answer, httptest.NewRequest(http.MethodGet, "/", nil))
			codes <- answer.Code
		}
		for range 3 {
			go ask()
		}
		got := []int{<-codes, <-codes, <-codes}
		ask()
		if got = append(got, <-codes); !slices.Equal(got, []int{503, 200, 200, 200}) {
			t.Errorf("three requests at once, and then another, got %v", got)
		}
	})
}
