package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestAnImportOfLabelsWhoseAnswerWasLostIsNotMadeAgain(t *testing.T) {
	for first, wanted := range map[int]bool{http.StatusServiceUnavailable: false, http.StatusPreconditionFailed: true} {
		var attempts atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			if r.Method == http.MethodPost {
				w.WriteHeader([]int{first, http.StatusPreconditionFailed, http.StatusOK}[attempts.Add(1)-1])
			}
			_, _ = io.WriteString(w, `{"ticket":"t","code":"x","message":"x"}`)
		}))
		defer server.Close()
		c, err := New(Config{URLs: []string{server.URL}})
		if err != nil {
			t.Fatal(err)
		}
		if err := c.Call(t.Context(), http.MethodPost, "/v1/labels", nil, nil); (err == nil) != wanted || (attempts.Load() == 3) != wanted {
			t.Errorf("after a %d, %d attempts gave %v", first, attempts.Load(), err)
		}
	}
}
