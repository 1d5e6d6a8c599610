package daemon

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/server/coldstore"
)

func TestAGatewayThatDropsConditionsGetsNoMoveAndShowsInStatus(t *testing.T) {
	t.Parallel()
	store, err := coldstore.Open(t.Context(), coldstore.Config{Dir: t.TempDir(), Log: slog.Default()})
	must(t, err)
	t.Cleanup(func() { store.Close() })
	gateway := func(drops *atomic.Bool) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if drops.Load() {
				r.Header.Del("If-None-Match")
			}
			store.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		return server.URL + "/cold"
	}
	var firstDrops, secondDrops atomic.Bool
	first, second := gateway(&firstDrops), gateway(&secondDrops)
	c := localtest.Start(t, local.Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Stores: 1, Settings: []string{"--cold-url", first}})
	secondDrops.Store(true)
	moved := sendOrder(t, c, "PATCH", c.RouterURLs()[0]+"/v1/settings", `{"cold_url":"`+second+`"}`)
	must(t, localtest.Contains(moved.body, "must support conditional writes"))

	// A store makes its first trial as it starts, and the next only after minutes.
	c.Process("s1").Kill()
	firstDrops.Store(true)
	must(t, c.Process("s1").Start())
	localtest.Eventually(t, func() error {
		return localtest.Contains(send(t, c, "GET", c.RouterURLs()[0]+"/v1/status", "").body, "cold_store_failing", "must support conditional writes")
	})
}
