package bucket

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
)

func TestAnUploadThatSucceedsTellsOfItsUnansweredAttempts(t *testing.T) {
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
			_, _ = io.WriteString(w, "<Error><Code>SlowDown</Code></Error>")
		case name == "varnish":
			w.WriteHeader(http.StatusServiceUnavailable)
			_, _ = io.WriteString(w, "<html><body><h1>Error 503 Backend fetch failed</h1></body></html>")
		case name == "impatient":
			w.WriteHeader(http.StatusRequestTimeout)
		}
	}))
	defer server.Close()
	s, err := OpenS3(server.URL+"/bucket/folder", nil)
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]bool{"plain": false, "cut": true, "refused": false, "gateway": true, "varnish": true, "impatient": true} {
		if unanswered, err := s.PutNewTracked(name, []byte("x")); err != nil || unanswered != want {
			t.Errorf("%s: unanswered is %t, and the error %v", name, unanswered, err)
		}
	}
}
