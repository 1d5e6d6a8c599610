package api

import (
	_ "embed"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// Description describes every route in OpenAPI.
//
//go:embed openapi.yaml
var Description []byte

// ProcessRoutes are the endpoints of every process. Ready returns why it cannot do its job, or nil.
func ProcessRoutes(ready func() error, metrics prometheus.Gatherer) []Route {
	return []Route{
		{"GET /ready", auth.Public, func(w http.ResponseWriter, _ *http.Request) {
			if err := ready(); err != nil {
				writeError(w, http.StatusServiceUnavailable, err.Error())
				return
			}
			writeJSON(w, http.StatusOK, map[string]string{"status": "ready"})
		}},
		{"GET /metrics", auth.Monitor, promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}).ServeHTTP},
		{"GET /debug/pprof/{profile}", auth.Admin, serveProfile},
		{"GET /openapi.yaml", auth.Public, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/yaml")
			_, _ = w.Write(Description)
		}},
	}
}

func serveProfile(w http.ResponseWriter, r *http.Request) {
	switch name := r.PathValue("profile"); name {
	case "profile":
		pprof.Profile(w, r)
	case "trace":
		pprof.Trace(w, r)
	default:
		pprof.Handler(name).ServeHTTP(w, r)
	}
}
