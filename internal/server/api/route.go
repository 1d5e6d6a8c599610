// Package api is Wattshed's HTTP interface: writing, reading, layout and health.
package api

import (
	"net/http"

	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// A Route is one endpoint. Handlers check no credentials, since they run only for requests that
// have the route's scope.
type Route struct {
	// Pattern is a method and a path, as http.ServeMux takes them: "GET /v1/readings".
	Pattern string
	Scope   auth.Scope
	Handler http.HandlerFunc
}

// changes reports whether the route is for those who may change more than a collector does.
func (r Route) changes() bool { return r.Scope == auth.Edit || r.Scope == auth.Admin }
