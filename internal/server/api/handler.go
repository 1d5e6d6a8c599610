package api

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/server/front"
)

// latencyBuckets are in seconds. One edge is the 250 ms within which writes should be acknowledged.
var latencyBuckets = []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 30}

const lengthRequired = "the request has neither a Content-Length nor a chunked body, so there is no telling where its body ends"

// Handler serves routes.
type Handler struct {
	http.Handler
	requests *prometheus.CounterVec
	latency  *prometheus.HistogramVec
}

// NewHandler serves the routes behind the guard, and counts and times their requests. Requests that
// match no route go to the route with the pattern "/", if there is one.
func NewHandler(routes []Route, guard *auth.Guard, registry prometheus.Registerer) *Handler {
	requests := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "wattshed_http_requests_total", Help: "HTTP requests by route and status.",
	}, []string{"route", "code"})
	latency := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "wattshed_http_request_duration_seconds", Help: "Time from an HTTP request's headers to the end of its answer.",
		Buckets: latencyBuckets,
	}, []string{"route"})
	mux := http.NewServeMux()
	catchesAll := false
	for _, route := range routes {
		labels := prometheus.Labels{"route": route.Pattern}
		mux.Handle(route.Pattern, promhttp.InstrumentHandlerCounter(requests.MustCurryWith(labels),
			promhttp.InstrumentHandlerDuration(latency.MustCurryWith(labels), guarded(guard, strict(ordered(route))))))
		catchesAll = catchesAll || route.Pattern == "/"
	}
	if !catchesAll {
		mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { explainNoRoute(mux, w, r) })
	}
	return &Handler{mux, requests, latency}
}

// setCommonHeaders keeps a browser from guessing at an answer, and a proxy from giving it again.
func setCommonHeaders(header http.Header, r *http.Request) {
	header.Set("X-Content-Type-Options", "nosniff")
	if r.Method != http.MethodPost { // No proxy keeps that unasked.
		header.Set("Cache-Control", "no-store")
	}
}

func guarded(guard *auth.Guard, route Route) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		setCommonHeaders(w.Header(), r)
		caller, refusal := guard.Admit(r, route.Scope)
		if refusal == nil && lacksLength(r) && strings.HasPrefix(r.Header.Get("Content-Type"), "application/x-www-form-urlencoded") {
			// A form that is not read would leave the request with only the parameters of its URL.
			refusal = &auth.Refusal{Status: http.StatusLengthRequired, Message: lengthRequired}
		}
		if refusal == nil {
			r, refusal = confined(r, route.Pattern, caller)
		}
		if refusal == nil {
			if route.Scope == auth.Read || route.changes() {
				r = withCaller(r, caller)
			}
			route.Handler(w, r)
			return
		}
		if route.Scope == auth.Write && r.Header.Get("Expect") == "" {
			front.Discard(r)
		}
		if refusal.Status == http.StatusUnauthorized {
			w.Header().Set("WWW-Authenticate", "Bearer")
		}
		writeError(w, refusal.Status, refusal.Message)
	}
}

// lacksLength reports whether a POST may have a body that net/http takes to be empty.
func lacksLength(r *http.Request) bool {
	return r.Method == http.MethodPost && r.ContentLength == 0 && r.Header["Content-Length"] == nil
}

// explainNoRoute answers in JSON, because Telegraf retries a plain-text refusal for ever.
func explainNoRoute(mux *http.ServeMux, w http.ResponseWriter, r *http.Request) {
	setCommonHeaders(w.Header(), r)
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete} {
		if _, pattern := mux.Handler(&http.Request{Method: method, URL: r.URL, Host: r.Host}); pattern != "/" {
			allowed = append(allowed, method)
		}
	}
	if len(allowed) == 0 {
		writeError(w, http.StatusNotFound, fmt.Sprintf(
			"this process has no %.100q; writes and queries go to a node with the router role, and /openapi.yaml lists the endpoints", r.URL.Path))
		return
	}
	if r.Method == http.MethodGet && writePaths[r.URL.Path] != nil && r.Referer() != "" {
		// Telegraf would drop its batch on a 405.
		writeError(w, http.StatusBadGateway, "a redirect has turned this write into a GET, and lost its points; use the final URL, or redirect with 307 or 308")
		return
	}
	w.Header().Set("Allow", strings.Join(allowed, ", "))
	writeError(w, http.StatusMethodNotAllowed, fmt.Sprintf("%.100q takes %s", r.URL.Path, strings.Join(allowed, " or ")))
}
