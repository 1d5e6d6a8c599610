package scenarios_test

import (
	"errors"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// Later releases know limited tokens.
func TestAReleaseNeverTakesALimitedTokenForAFullOne(t *testing.T) {
	withEach(t, []string{"4c6f07b7"}, func(t *testing.T, release string) {
		r := startWith(t, release, local.Config{Stores: 1, Routers: 2, Secure: true})
		r.write(spread(time.Now()))

		token := auth.NewToken()
		at := func(router, token string) *client.Client {
			config := r.ClientConfig()
			config.URLs, config.Token, config.RetryFor = []string{r.Process(router).URL()}, token, -1
			c, err := client.New(config)
			r.must(err)
			return c
		}
		grantAt := func(router string) error {
			grant := api.TokenGrant{Scope: auth.Read, Limit: auth.Limit{Prefix: "a"}, SHA256: auth.HashToken(token)}
			return at(router, r.ClientConfig().Token).Call(t.Context(), http.MethodPut, "/v1/tokens/limited", grant, nil)
		}
		r.restartAs(localtest.Binary(t), "s1", "r1")
		for router, why := range map[string]string{"r1": "need cluster format 5", "r2": "prefix"} {
			if err := grantAt(router); err == nil || localtest.Contains(err.Error(), why) != nil {
				t.Fatalf("while r2 is not upgraded, %s answers the grant with %v", router, err)
			}
		}
		r.restartAs(localtest.Binary(t), "r2")
		localtest.Eventually(t, func() error { return grantAt("r1") })
		r.must(at("r2", token).Call(t.Context(), http.MethodGet, "/v1/meters?prefix=", nil, nil))

		// With an empty folder, the release starts. It stops at the first view, which is what would tell it of the token.
		old := r.Process("r2")
		old.Stop()
		r.install(release)
		r.must(errors.Join(os.RemoveAll(old.Dir()), old.Start()))
		localtest.Eventually(t, func() error {
			if at("r2", token).Call(t.Context(), http.MethodGet, "/v1/meters?prefix=", nil, nil) == nil {
				t.Fatal("the release answers a limited token")
			}
			return localtest.Contains(r.logsOf("r2"), "too old for the cluster's format")
		})
		r.awaitExit("r2")
	})
}
