package sqlserver_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
)

func TestASessionEndsWithItsTokenWhileItsRouterHoldsTheSchemaBack(t *testing.T) {
	r := newRig(t, true)
	router, err := url.Parse(r.RouterURLs()[0])
	must(t, err)
	pass := httputil.NewSingleHostReverseProxy(router)
	pass.Transport = &http.Transport{TLSClientConfig: r.ClientConfig().TLS}
	var holds atomic.Bool
	held := make(chan struct{})
	noteHeld := sync.OnceFunc(func() { close(held) })
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/schema" || !holds.Load() {
			pass.ServeHTTP(w, request)
			return
		}
		noteHeld()
		<-request.Context().Done()
	}))
	t.Cleanup(proxy.Close)
	r.proxy, r.dir = proxy.URL, t.TempDir()
	r.serve(t)
	session := r.connect(t, r.reader(t, "analyst"))
	holds.Store(true)
	<-held
	must(t, r.admin.Call(t.Context(), http.MethodDelete, "/v1/tokens/analyst", nil, nil))
	session.refused("SELECT pg_sleep(10)", "revoked")
}
