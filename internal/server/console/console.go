// Package console is the web page that a router serves at /. It holds no data of its own, and asks
// the public interface for everything, with the operator's token.
package console

import (
	"cmp"
	"embed"
	"net/http"

	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

//go:embed web
var web embed.FS

// policy lets the page load and contact nothing but its own router, and forbids making markup of
// strings, so that a meter id can only ever be text.
const policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Routes serve the page and its files.
func Routes() []api.Route {
	return []api.Route{
		{Pattern: "GET /{$}", Scope: auth.Public, Handler: serve},
		{Pattern: "GET /console/{file}", Scope: auth.Public, Handler: serve},
	}
}

func serve(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", policy)
	w.Header().Set("Cache-Control", "no-cache")
	http.ServeFileFS(w, r, web, "web/"+cmp.Or(r.PathValue("file"), "index.html"))
}
