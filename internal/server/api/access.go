package api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// A token with a limit is refused by every route that is not named here. So a new route is closed to it until its author has seen to that.

// confinedPaths has those whose answers come only from plans, which the query.Reader confines, or that show nothing of any meter.
var confinedPaths = strings.Fields(`
	/v1/readings /v1/aggregate /v1/latest /v1/silent /v1/meters /v1/band /v1/top /v1/changes /v1/energy /v1/total /v1/breaks /v1/voltage /v1/history
	/api/v1/query /api/v1/query_range /api/v1/series /api/v1/labels /api/v1/label/{name}/values /federate
	/api/v1/metadata /api/v1/rules /api/v1/query_exemplars /v1/schema /v1/access /v1/fields /v1/admit /query /v1/status/cold /v1/ticket`)

// heedingPaths has those, besides the paths of writes, whose handlers keep the limit themselves.
var heedingPaths = strings.Fields(`/v1/labels /v1/exchanges /v1/edits /v1/edits/{edit}/prepare /v1/edits/{edit}/points /v1/edits/{edit}/commit`)

// TakesLimited reports whether a token of a scope may use a route although it has a limit.
func TakesLimited(pattern string, scope auth.Scope) bool {
	path := pathOf(pattern)
	readsRules := pattern == "GET /v1/settings" && scope == auth.Edit // An import parses its rows by them.
	return slices.Contains(confinedPaths, path) || slices.Contains(heedingPaths, path) || writePaths[path] != nil || readsRules
}

// confined returns the request with its caller's limit in force, or else why the caller may not make it.
func confined(r *http.Request, pattern string, caller auth.Caller) (*http.Request, *auth.Refusal) {
	if !caller.IsLimited() {
		return r, nil
	}
	limit, known := caller.Limit()
	switch {
	case !known:
		return r, &auth.Refusal{Status: http.StatusForbidden, Message: "the token has a limit that this program does not know"}
	case !TakesLimited(pattern, caller.Scope()):
		return r, &auth.Refusal{Status: http.StatusForbidden, Message: "this concerns all meters, and the token is limited to some"}
	}
	return r.WithContext(query.WithAccess(r.Context(), plan.Access{Prefix: limit.Prefix, Labels: labelTests(limit.Labels)})), nil
}

func accessOf(r *http.Request) plan.Access { return query.AccessOf(r.Context()) }

// checkOwn refuses to change a meter outside the prefix of the request's token.
func checkOwn(r *http.Request, meter string) error {
	if prefix := accessOf(r).Prefix; !strings.HasPrefix(meter, prefix) {
		return rpc.Errorf(rpc.Denied, "the meter %.130q is outside the token's prefix %q", meter, prefix)
	}
	return nil
}

// ownAccess tells a reader of its own token. The name is empty on a cluster that has none.
func ownAccess(r *http.Request) (any, error) {
	caller := callerOf(r)
	limit, _ := caller.Limit()
	return struct {
		Name  string     `json:"name"`
		Scope auth.Scope `json:"scope,omitempty"`
		auth.Limit
	}{caller.Name, caller.Scope(), limit}, nil
}
