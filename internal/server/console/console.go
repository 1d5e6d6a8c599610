// Package console is the web page that a router serves at /. It holds no data of its own, and asks
// the public interface for everything, with the operator's token.
package console

import (
	"cmp"
	"embed"
	"net/http"
	"strings"

	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// third_party holds uPlot 1.6.32, unchanged from its npm package.
//
//go:embed web third_party/*.js third_party/*.css third_party/*.LICENSE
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
	folder, file := "web/", cmp.Or(r.PathValue("file"), "index.html")
	if strings.HasPrefix(file, "uPlot.") {
		folder = "third_party/"
	}
	http.ServeFileFS(w, r, web, folder+file)
}
