package audit

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

// The store's own wait outlasts the time for which the client repeats a request.
func TestTheAuditOutwaitsAReplicaThatReplays(t *testing.T) {
	var asked atomic.Int32
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if time.Sleep(5 * time.Millisecond); asked.Add(1) < 4 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer store.Close()
	c, err := client.New(client.Config{URLs: []string{store.URL}, RetryFor: time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	rows, err := readReplica(t.Context(), c, 1)
	if err != nil {
		t.Fatal(err)
	}
	rows.Close()
}
