package daemon

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// connect returns what sends a request of the scope over one connection, and gives the answer's header.
func connect(t *testing.T, d *door, scope auth.Scope) func() http.Header {
	conn := drawLife(t.Context(), nil)
	route := d.keep([]api.Route{{Scope: scope, Handler: func(http.ResponseWriter, *http.Request) {}}})[0]
	return func() http.Header {
		answer := httptest.NewRecorder()
		route.Handler(answer, httptest.NewRequestWithContext(conn, http.MethodPost, "/", nil))
		return answer.Header()
	}
}

func TestOnlyAnOldConnectionIsEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &door{stop: t.Context()}
		old := connect(t, d, auth.Write)
		time.Sleep(longestLife)
		if header := connect(t, d, auth.Write)(); len(header) > 0 {
			t.Errorf("a new connection got %v", header)
		}
		if header := old(); header.Get("Connection") != "close" || header.Get(stoppingHeader) != "" {
			t.Errorf("an old connection got %v", header)
		}
	})
}

func TestAStoppingRouterServesOnWhileWritesCome(t *testing.T) {
	for _, c := range []struct {
		scope      auth.Scope
		last, open time.Duration
	}{
		{auth.Public, time.Minute, 0},
		{auth.Write, 2 * time.Second, 2*time.Second + quietFor},
		{auth.Write, time.Minute, noticeFor},
	} {
		synctest.Test(t, func(t *testing.T) {
			stop, signal := context.WithCancel(t.Context())
			d, start := &door{stop: stop}, time.Now()
			closing, send := d.closing(), connect(t, d, c.scope)
			send()
			signal()
			for synctest.Wait(); closing.Err() == nil; synctest.Wait() {
				if time.Sleep(quietFor / 2); time.Since(start) > c.last {
					continue
				}
				if header := send(); header.Get("Connection") != "close" || header.Get(stoppingHeader) == "" {
					t.Errorf("%+v: an answer has %v", c, header)
				}
			}
			if open := time.Since(start); open != c.open || d.ready() == nil {
				t.Errorf("%+v: the port closed after %v, and readiness is %v", c, open, d.ready())
			}
		})
	}
}
