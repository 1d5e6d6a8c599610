package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// heldRouter holds writes until it is released, and checks too if it is paused.
type heldRouter struct {
	url     string
	release chan struct{}
	writes  atomic.Int64
}

func newHeldRouter(t *testing.T, paused bool) *heldRouter {
	h := &heldRouter{release: make(chan struct{})}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if r.Method == http.MethodPost {
			h.writes.Add(1)
		}
		if paused || r.Method == http.MethodPost {
			select {
			case <-h.release:
			case <-r.Context().Done():
			}
		}
		w.WriteHeader(http.StatusNoContent)
	}))
	t.Cleanup(server.Close)
	h.url = server.URL
	return h
}

func writeLine(t *testing.T, c *Client) (retried int) {
	t.Helper()
	result, err := c.WriteLines(t.Context(), []byte("a\n"), Seconds)
	assertEqual(t, []any{result.Accepted, err}, []any{1, nil})
	return result.Retried[Unavailable]
}

func TestAPausedRouterGetsOneWriteUntilItIsBack(t *testing.T) {
	t.Parallel()
	paused := newHeldRouter(t, true)
	// A write that waited for its own timeout could not be sent again.
	c := mustNew(t, Config{URLs: []string{paused.url, newScript(t, answer{status: 204}).url}, RetryFor: attemptTimeout - time.Second})
	for range 30 {
		writeLine(t, c)
		time.Sleep(recheckEvery / 10)
	}
	assertEqual(t, paused.writes.Load(), int64(1))
	close(paused.release)
	for tries := 0; paused.writes.Load() == 1; tries++ {
		if writeLine(t, c); tries == 300 {
			t.Fatal("the router is never used again")
		}
		time.Sleep(recheckEvery / 10)
	}
}

func TestAWriteStaysUnlessItsRouterAloneIsSilent(t *testing.T) {
	t.Parallel()
	for name, paused := range map[string]bool{"slow routers that answer checks": false, "all routers silent": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second := newHeldRouter(t, paused), newHeldRouter(t, paused)
			time.AfterFunc(2*(suspectAfter+checkTimeout), func() { close(first.release) })
			assertEqual(t, writeLine(t, mustNew(t, Config{URLs: []string{first.url, second.url}, InOrder: true})), 0)
		})
	}
}
