package client

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"testing"
)

func TestImportLinesLeavesOutWhatALostAttemptHasStored(t *testing.T) {
	var bodies []string
	answers := []string{
		`{"accepted":3,"accepted_rows":[[2,3],[5,5]],"staged":2,"refused":[]}`, `{"resend":true}`,
		`{"staged":2,"refused":[]}`, `{"done":true,"accepted":2,"refused":[]}`,
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); path.Base(r.URL.Path) == "points" {
			bodies = append(bodies, string(body))
		} else if len(bodies) == 1 {
			w.WriteHeader(http.StatusConflict)
		}
		fmt.Fprint(w, answers[0])
		answers = answers[1:]
	}))
	defer server.Close()
	c, _ := New(Config{URLs: []string{server.URL}})
	got, err := c.ImportLines(t.Context(), Piece{Edit: 1}, []byte("a\nb\nc\nd\ne"), Seconds, true)
	if err != nil || got.Accepted != 5 || !slices.Equal(bodies, []string{"a\nb\nc\nd\ne", "a\n\n\nd\n\n"}) {
		t.Errorf("it sent %q, and gave %+v and %v", bodies, got, err)
	}
}
