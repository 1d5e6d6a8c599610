package daemon

import (
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

func grant(t *testing.T, c *local.Cluster, name string, scope auth.Scope) string {
	token := auth.NewToken()
	must(t, localtest.Client(t, c).Call(t.Context(), "PUT", "/v1/tokens/"+name, api.TokenGrant{Scope: scope, SHA256: auth.HashToken(token)}, nil))
	return token
}

func expectStatus(t *testing.T, what string, got answer, status int) {
	t.Helper()
	if got.status != status {
		t.Errorf("%s: got %d %s, want %d", what, got.status, got.body, status)
	}
}

func TestASecureCluster(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Controls: 1, Stores: 1, Routers: 2, Secure: true})
	tokens := map[auth.Scope]string{}
	for _, scope := range auth.TokenScopes {
		tokens[scope] = grant(t, c, string(scope), scope)
	}
	t.Run("every route refuses a missing or weaker token", func(t *testing.T) { checkRoutesRefuse(t, c, tokens) })
	t.Run("tokens come as clients send them", func(t *testing.T) { checkTokenForms(t, c, tokens[auth.Write]) })
	t.Run("a revoked token stops on every router", func(t *testing.T) { checkRevocation(t, c) })
	t.Run("the cold store needs its key", func(t *testing.T) {
		cold := c.Process(local.ColdStore).URL()
		expectStatus(t, "listing", send(t, c, "GET", cold+"/wattshed?list-type=2", ""), http.StatusForbidden)
		expectStatus(t, "metrics", send(t, c, "GET", cold+"/metrics", ""), http.StatusUnauthorized)
	})
	t.Run("nodes talk only to the cluster's certificates", func(t *testing.T) { checkPeersNeedCertificates(t, c) })
	t.Run("without control an unknown token is retryable", func(t *testing.T) {
		c.Process("c1").Kill()
		target := c.RouterURLs()[0] + "/v1/schemes"
		expectStatus(t, "known", send(t, c, "GET", target, "", "Authorization", "Token "+tokens[auth.Read]), http.StatusOK)
		expectStatus(t, "unknown", send(t, c, "GET", target, "", "Authorization", "Token wst_new"), http.StatusServiceUnavailable)
	})
	t.Run("no secret is in a log", func(t *testing.T) {
		coldKey, err := auth.ReadSecret(c.CredentialsDir(), auth.ColdKeyFile)
		must(t, err)
		for _, p := range c.Processes() {
			log, err := os.ReadFile(p.LogFile())
			must(t, err)
			if strings.Contains(string(log), "wst_") || strings.Contains(string(log), coldKey[strings.LastIndex(coldKey, "=")+1:]) {
				t.Errorf("the log of %s holds a secret", p.Name)
			}
		}
	})
}

func checkRoutesRefuse(t *testing.T, c *local.Cluster, tokens map[auth.Scope]string) {
	weaker := map[auth.Scope][]auth.Scope{
		auth.Monitor: {auth.Write},
		auth.Read:    {auth.Write, auth.Monitor},
		auth.Write:   {auth.Read, auth.Edit, auth.Monitor},
		auth.Edit:    {auth.Read, auth.Write, auth.Monitor},
		auth.Admin:   {auth.Read, auth.Write, auth.Edit, auth.Monitor},
	}
	open := map[string]bool{"/": true, "/console/{file}": true, "/ready": true, "/ping": true, "/health": true, "/openapi.yaml": true}
	for _, o := range describedOperations(t) {
		if open[o.Path] {
			continue
		}
		target, body := o.example(t, c)
		o.check(t, send(t, c, o.Method, target, body), http.StatusUnauthorized)
		o.check(t, send(t, c, o.Method, target, body, "Authorization", "Token wst_wrong"), http.StatusUnauthorized)
		for _, scope := range weaker[o.scope()] {
			o.check(t, send(t, c, o.Method, target, body, "Authorization", "Token "+tokens[scope]), http.StatusForbidden)
		}
	}
}

func checkTokenForms(t *testing.T, c *local.Cluster, token string) {
	target, line := c.RouterURLs()[0]+"/write", fmt.Sprintf("r,meter=a voltage=1 %d", time.Now().UnixNano())
	basic := base64.StdEncoding.EncodeToString([]byte("anyone:" + token))
	for _, header := range []string{"Token " + token, "Bearer " + token, "Token anyone:" + token, "Basic " + basic} {
		expectStatus(t, header, send(t, c, "POST", target, line, "Authorization", header), http.StatusNoContent)
	}
	expectStatus(t, "u and p", send(t, c, "POST", target+"?u=anyone&p="+token, line), http.StatusNoContent)
}

func checkRevocation(t *testing.T, c *local.Cluster) {
	token := grant(t, c, "leaked", auth.Read)
	for _, router := range c.RouterURLs() {
		expectStatus(t, "a new token", send(t, c, "GET", router+"/v1/schemes", "", "Authorization", "Token "+token), http.StatusOK)
	}
	must(t, localtest.Client(t, c).Call(t.Context(), "DELETE", "/v1/tokens/leaked", nil, nil))
	for _, router := range c.RouterURLs() {
		localtest.Eventually(t, func() error {
			return localtest.Contains(send(t, c, "GET", router+"/v1/schemes", "", "Authorization", "Token "+token).body, "revoked")
		})
	}
}

func checkPeersNeedCertificates(t *testing.T, c *local.Cluster) {
	dir, err := auth.Issue(t.TempDir(), []string{"127.0.0.1"}, auth.Roles...)
	must(t, err)
	stranger, err := auth.Load(dir)
	must(t, err)
	foreign, err := stranger.PeerTLS().GetClientCertificate(nil)
	must(t, err)
	for name, certificate := range map[string]*tls.Certificate{"no": {}, "another cluster's": foreign} {
		conn, err := tls.Dial("tcp", c.Process("s1").Listen, &tls.Config{
			RootCAs:              c.ClientConfig().TLS.RootCAs,
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil },
		})
		must(t, err)
		// In TLS 1.3 a client hears that it was refused only when it first reads.
		if _, err := conn.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "certificate") {
			t.Errorf("a peer with %s certificate got %v", name, err)
		}
		conn.Close()
	}
}

func TestALoopbackClusterRefusesWebPages(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Stores: 1})
	router := c.RouterURLs()[0]
	for _, o := range describedOperations(t) {
		target, body := o.example(t, c)
		o.check(t, send(t, c, o.Method, target, body, "Host", "rebound.example"), http.StatusForbidden)
		if o.scope() != auth.Public {
			o.check(t, send(t, c, o.Method, target, body, "Sec-Fetch-Site", "cross-site"), http.StatusForbidden)
			o.check(t, send(t, c, o.Method, target, body, "Origin", "http://page.example"), http.StatusForbidden)
		}
	}
	cold := c.Process(local.ColdStore).URL() + "/wattshed/object"
	expectStatus(t, "the cold store", send(t, c, "DELETE", cold, "", "Host", "rebound.example"), http.StatusForbidden)
	expectStatus(t, "a link to the console", send(t, c, "GET", router+"/", "", "Sec-Fetch-Site", "cross-site"), http.StatusOK)
	expectStatus(t, "localhost", send(t, c, "GET", router+"/v1/schemes", "", "Host", "localhost:8086"), http.StatusOK)
}

func TestAnInsecureProcessRefusesOnlyBrowsersUnderANameThatAStrangerCouldOwn(t *testing.T) {
	p, err := openProcess(Options{Dir: t.TempDir(), Log: slog.Default(), Insecure: true, BrowserHosts: []string{"Meters.example.com"}})
	must(t, err)
	defer p.lock.Close()
	for host, foreign := range map[string]bool{
		"rebound.example:8086": true, "rebound.example.:8086": true, "local.example.com": true, "192.0.2.1.example.com": true, "a.meters.example.com": true,
		"192.0.2.1:8086": false, "[2001:db8::1]:8086": false, "router:8086": false, "r.db.svc.cluster.local": false, "meters.example.com:8086": false,
	} {
		for _, c := range []struct {
			who, method string
			header      http.Header
			page        bool
		}{
			{"a page's write", "POST", http.Header{"Origin": {"http://" + host}}, true},
			{"a page's read", "GET", http.Header{"Accept-Language": {""}, "Connection": {"keep-alive"}, "User-Agent": {"curl"}}, true},
			{"the console behind HTTPS", "GET", http.Header{"Accept-Language": {"de"}, "Connection": {"keep-alive"}, "Sec-Fetch-Mode": {"cors"}}, false},
			{"a collector", "POST", http.Header{"Accept-Language": {"en"}, "Connection": {"keep-alive"}}, false},
			{"a script", "GET", http.Header{"Connection": {"keep-alive"}, "User-Agent": {"Mozilla/5.0"}}, false},
			{"a dashboard's server", "GET", http.Header{"Accept-Language": {"de"}, "User-Agent": {"Mozilla/5.0"}}, false},
		} {
			refusal := p.guard.Check(&http.Request{Method: c.method, Host: host, Header: c.header, URL: &url.URL{Path: "/"}}, auth.Read)
			if (refusal != nil) != (foreign && c.page) {
				t.Errorf("%s at %s got %v", c.who, host, refusal)
			}
		}
	}
}

// No address here is listened on: openProcess only judges them.
func TestOnlyLoopbackIsAllowedWithoutCredentials(t *testing.T) {
	credentials, err := auth.Issue(t.TempDir(), []string{"db1.example"}, auth.Roles...)
	must(t, err)
	for address, loopback := range map[string]bool{
		"127.0.0.1:1": true, "127.8.0.1:1": true, "[::1]:1": true, "localhost:1": true,
		":1": false, "0.0.0.0:1": false, "[::]:1": false, "192.0.2.1:1": false, "localhost.example:1": false,
	} {
		for _, options := range []Options{{}, {Insecure: true}, {CredentialsDir: credentials}} {
			allowed := loopback || options.Insecure || options.CredentialsDir != ""
			options.Dir, options.Log = t.TempDir(), slog.Default()
			p, err := openProcess(options, "127.0.0.1:2", address)
			if (err == nil) != allowed {
				t.Errorf("%s with %+v: %v", address, options, err)
			}
			if err == nil {
				p.lock.Close()
			}
		}
	}
}
