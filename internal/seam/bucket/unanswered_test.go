package bucket

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
)

func TestAPutThatSucceedsRemembersItsUnansweredAttempts(t *testing.T) {
	var tried sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		name := strings.TrimPrefix(r.URL.Path, "/bucket/folder/")
		switch _, again := tried.LoadOrStore(name, true); {
		case again:
		case name == "cut":
			panic(http.ErrAbortHandler)
		case name == "gateway":
			w.WriteHeader(http.StatusGatewayTimeout)
		case name == "refused":
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	s, err := OpenS3(server.URL+"/bucket/folder", nil)
	for _, name := range []string{"plain", "cut", "refused", "gateway"} {
		if err == nil {
			err = s.Put(name, strings.NewReader("x"), 1)
		}
	}
	if got := s.Unanswered(); err != nil || len(got) != 2 || got[0].Name != "cut" || got[1].Name != "gateway" {
		t.Errorf("it remembers %v: %v", got, err)
	}
}
