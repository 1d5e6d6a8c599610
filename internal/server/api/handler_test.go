package api

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltra-grid/wattshed/internal/server/auth"
)

func TestNoProxyMayKeepAnAnswer(t *testing.T) {
	routes := []Route{{"GET /v1/readings", auth.Public, func(http.ResponseWriter, *http.Request) {}}}
	handler := NewHandler(append(routes, ProcessRoutes(func() error { return nil }, prometheus.NewRegistry())...), &auth.Guard{}, prometheus.NewRegistry())
	for _, path := range []string{"/v1/readings", "/ready", "/metrics", "/missing"} {
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, http.NoBody))
		if got := w.Header().Get("Cache-Control"); got != "no-store" {
			t.Errorf("%s gives %d with the Cache-Control %q", path, w.Code, got)
		}
	}
}
