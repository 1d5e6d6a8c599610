package daemon

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/server/coldstore"
)

func TestAKeyThatLacksARightFailsInitAndThenHealth(t *testing.T) {
	t.Parallel()
	store, err := coldstore.Open(t.Context(), coldstore.Config{Dir: t.TempDir(), Log: slog.Default()})
	must(t, err)
	var denied atomic.Value
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		call := r.Method
		if r.URL.Query().Has("list-type") {
			call = "LIST"
		}
		if call == denied.Load() && strings.Contains(r.URL.Path+r.URL.Query().Get("prefix"), bucket.TrialPrefix) {
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			return
		}
		store.ServeHTTP(w, r)
	}))
	t.Cleanup(func() { service.Close(); store.Close() })
	config := local.Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Stores: 1, Settings: []string{"--cold-url", service.URL + "/cold"}}
	for _, call := range []string{"PUT", "GET", "LIST", "DELETE"} {
		denied.Store(call)
		c, err := local.Start(t.Context(), config)
		if err == nil {
			c.Close()
		}
		must(t, localtest.Contains(fmt.Sprint(err), "needs a key that may write, read, list and delete"))
	}
	denied.Store("")
	c := localtest.Start(t, config)
	awaitStatus := func(parts ...string) {
		localtest.Eventually(t, func() error {
			return localtest.Contains(send(t, c, "GET", c.RouterURLs()[0]+"/v1/status", "").body, parts...)
		})
	}
	// A store makes its first trial as it starts, and the next only after minutes.
	c.Process("s1").Kill()
	denied.Store("DELETE")
	must(t, c.Process("s1").Start())
	awaitStatus(`"degraded"`, "Store s1 cannot write, read, list and delete")
	denied.Store("")
	awaitStatus(`"health":"ok"`)
}
