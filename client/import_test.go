package client_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/client"
)

func TestARestoringReplaceBeginsThroughARouterThatAsksForNoConsent(t *testing.T) {
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), "restores") {
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprint(w, `{"code":"invalid","message":"the body has the unknown field \"restores\". That object takes request_id, kind"}`)
		} else {
			fmt.Fprint(w, `{"edit":7}`)
		}
	}))
	defer router.Close()
	c, err := client.New(client.Config{URLs: []string{router.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if edit, err := c.BeginRestoring(t.Context(), "", 3); edit != 7 || err != nil {
		t.Errorf("got edit %d, and %v", edit, err)
	}
}
