package daemon

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

func TestAReplacedAdminTokenStopsWritingOnAKeptConnection(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Controls: 1, Stores: 1, Routers: 1, Secure: true})
	old, router := c.ClientConfig().Token, c.WithRole(cluster.Router)[0]
	kept := &http.Transport{TLSClientConfig: c.ClientConfig().TLS}
	defer kept.CloseIdleConnections()
	write := func() int {
		line := fmt.Sprint("r,meter=a voltage=1 ", time.Now().UnixNano())
		answer, err := (&http.Client{Transport: kept}).Post(router.URL()+"/write?p="+old, "", strings.NewReader(line))
		must(t, err)
		defer answer.Body.Close()
		_, _ = io.Copy(io.Discard, answer.Body)
		return answer.StatusCode
	}
	// The connection moves to the loop, and the new cluster's view comes to rest.
	for range 50 {
		write()
		time.Sleep(100 * time.Millisecond)
	}
	must(t, os.WriteFile(filepath.Join(router.CredentialsDir(), "tokens.json"), []byte("{}"), 0o600))
	localtest.Eventually(t, func() error {
		write()
		return localtest.Contains(send(t, c, "POST", router.URL()+"/write?p="+old, "").body, "revoked")
	})
	if status := write(); status != http.StatusUnauthorized && status != http.StatusServiceUnavailable {
		t.Errorf("the kept connection got %d", status)
	}
}

func TestATokenExpiresThoughControlWasAway(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Controls: 1, Stores: 1, Routers: 1, Secure: true})
	token, expires := auth.NewToken(), time.Now().Add(15*time.Second)
	must(t, localtest.Client(t, c).Call(t.Context(), "PUT", "/v1/tokens/brief", api.TokenGrant{Scope: auth.Read, SHA256: auth.HashToken(token), Expires: expires}, nil))
	read := func() answer { return send(t, c, "GET", c.RouterURLs()[0]+"/v1/schemes?p="+token, "") }
	if got := read(); time.Now().Before(expires) {
		expectStatus(t, "before its expiry", got, http.StatusOK)
	}
	c.Process("c1").Kill()
	time.Sleep(time.Until(expires))
	if got := read(); got.status == http.StatusOK {
		t.Error("a node that is cut off from control honours the expired token")
	}
	must(t, c.Process("c1").Start())
	localtest.Eventually(t, func() error { return localtest.Contains(read().body, "expired") })
}

func TestNoSingleClockEndsAToken(t *testing.T) {
	now, hour := time.Now().UnixNano(), int64(time.Hour)
	for name, c := range map[string]struct {
		expires int64
		clock   cluster.Clock
		want    validity
	}{
		"never":                        {0, cluster.Clock{Time: now}, undoubted},
		"control has jumped ahead":     {now + hour, cluster.Clock{Time: now, Jump: 2 * time.Hour, Followed: 2 * time.Hour}, undoubted},
		"this node is ahead":           {now - hour, cluster.Clock{Time: now - 2*hour}, unended},
		"the cluster has just started": {now - hour, cluster.Clock{Time: now - 2*hour, Jump: 2 * time.Hour}, ending},
		"cluster time still lags":      {now - hour, cluster.Clock{Time: now - 2*hour, Jump: 2 * time.Hour, Followed: 2 * time.Hour}, ended},
	} {
		if got := validityOf(c.expires, c.clock); got != c.want {
			t.Errorf("%s: got standing %d, want %d", name, got, c.want)
		}
	}
}
