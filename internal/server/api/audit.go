package api

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"strings"

	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// auditedBytes is how much of a request's body is logged.
const auditedBytes = 1000

type callerKey struct{}

func withCaller(r *http.Request, caller auth.Caller) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), callerKey{}, caller))
}

// callerOf is empty for a write, and in a cluster with no tokens.
func callerOf(r *http.Request) auth.Caller {
	caller, _ := r.Context().Value(callerKey{}).(auth.Caller)
	return caller
}

// Audited logs each request that only an admin or an editor may make and that can change something. It refuses one for whose line the
// log has no room.
func Audited(routes []Route, log *slog.Logger, hasRoom func(auth.Scope) bool) []Route {
	for i, route := range routes {
		// An edit is logged when it begins. Its further requests are many, and no delete could take their readings out of a log.
		if !route.changes() || strings.HasPrefix(route.Pattern, http.MethodGet) || strings.Contains(route.Pattern, "/v1/edits/{edit}/") {
			continue
		}
		routes[i].Handler = func(w http.ResponseWriter, r *http.Request) {
			if !hasRoom(callerOf(r).Scope()) {
				writeError(w, http.StatusServiceUnavailable, "this node's log has stalled, and it takes no action that would be missing there; ask another node")
				return
			}
			record := &auditRecord{ResponseWriter: w, ReadCloser: r.Body}
			r.Body = record
			route.Handler(record, r)
			details := []any{"token", callerOf(r).Name, "client", r.RemoteAddr, "action", r.Method + " " + r.URL.Path, "status", record.status}
			// A refused body may hold a secret, such as a cold URL with a password.
			if record.status < http.StatusMultipleChoices && len(record.body) > 0 {
				details = append(details, "request", strings.TrimSpace(string(record.body)))
			}
			log.Info("an admin's action", details...)
		}
	}
	return routes
}

// auditRecord notes the start of a request's body, and the status of its answer.
type auditRecord struct {
	http.ResponseWriter
	io.ReadCloser
	body   []byte
	status int
}

func (a *auditRecord) Read(p []byte) (int, error) {
	n, err := a.ReadCloser.Read(p)
	a.body = append(a.body, p[:min(n, auditedBytes-len(a.body))]...)
	return n, err
}

func (a *auditRecord) WriteHeader(status int) {
	a.status = status
	a.ResponseWriter.WriteHeader(status)
}

func (a *auditRecord) Unwrap() http.ResponseWriter { return a.ResponseWriter }
