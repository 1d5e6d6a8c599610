package daemon

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

func TestNodesThatMissedARevocationAreNamedAndLearnOfItFromTheColdStore(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Controls: 1, Stores: 3, Routers: 2, Secure: true})
	revoked, kept := grant(t, c, "revoked", auth.Read), grant(t, c, "kept", auth.Read)
	near, router, store := c.WithRole(cluster.Router)[0], c.WithRole(cluster.Router)[1], c.WithRole(cluster.Store)[0]
	admin := localtest.Client(t, c).Node(near.HTTP)
	var unreached api.Unreached
	localtest.Eventually(t, func() error {
		if err := admin.Call(t.Context(), http.MethodGet, "/v1/unreached", nil, &unreached); err != nil || len(unreached.Nodes) == 0 {
			return err
		}
		return fmt.Errorf("the grants have not reached %v", unreached.Nodes)
	})
	// A node that stops has saved its view, and misses all that follows.
	router.Stop()
	store.Stop()
	must(t, admin.Call(t.Context(), http.MethodDelete, "/v1/tokens/revoked", nil, nil))
	must(t, admin.Call(t.Context(), http.MethodGet, "/v1/unreached", nil, &unreached))
	if !slices.Contains(unreached.Nodes, router.Name) || !slices.Contains(unreached.Nodes, store.Name) || slices.Contains(unreached.Nodes, near.Name) {
		t.Errorf("it has not reached %v", unreached.Nodes)
	}
	for _, p := range slices.Concat(c.WithRole(cluster.Control), c.WithRole(cluster.Store)[1:], []*local.Process{near}) {
		p.Kill()
	}
	for _, p := range []*local.Process{store, router} {
		must(t, p.Start())
		localtest.Eventually(t, func() error { return admin.Node(p.HTTP).Call(t.Context(), http.MethodGet, "/v1/access", nil, nil) })
		localtest.Eventually(t, func() error {
			return localtest.Contains(send(t, c, "GET", p.URL()+"/v1/access?p="+revoked, "").body, "revoked")
		})
		expectStatus(t, "another token", send(t, c, "GET", p.URL()+"/v1/access?p="+kept, ""), http.StatusOK)
	}
}
