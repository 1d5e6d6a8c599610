package daemon

import (
	"net/http"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestNodesThatMissedAChangeOfKindLearnFromTheColdStoreThatTheyDid(t *testing.T) {
	t.Parallel()
	c := secured{t, localtest.Start(t, local.Config{Controls: 1, Stores: 3, Routers: 2, Secure: true})}
	near, router, store := c.WithRole(cluster.Router)[0], c.WithRole(cluster.Router)[1], c.WithRole(cluster.Store)[0]
	router.Stop()
	store.Stop()
	c.run("settings", "--field-kind", "load=energy", "--url", near.URL())
	for _, p := range slices.Concat(c.WithRole(cluster.Control), c.WithRole(cluster.Store)[1:], []*local.Process{near}) {
		p.Kill()
	}
	must(t, store.Start())
	must(t, router.Start())
	localtest.Eventually(t, func() error {
		const energy = "/v1/energy?meter=a&field=load&precision=s&from=1&to=2&timeout=1s&p="
		err := localtest.Client(t, c.Cluster).Node(router.HTTP).Call(t.Context(), http.MethodGet, "/v1/access", nil, nil)
		if err != nil {
			return err
		}
		return localtest.Contains(send(t, c.Cluster, "GET", router.URL()+energy+c.ClientConfig().Token, "").body, "kinds have changed")
	})
}
