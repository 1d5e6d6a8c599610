package daemon

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestAMisdirectedWriteGetsAnAnswerThatTelegrafRetries(t *testing.T) {
	t.Parallel()
	const path = "/api/v2/write"
	plain, secure := localtest.Start(t, local.Config{Stores: 1}), localtest.Start(t, local.Config{Stores: 1, Secure: true})
	proxy := httptest.NewServer(http.RedirectHandler(plain.RouterURLs()[0]+path, http.StatusMovedPermanently))
	defer proxy.Close()
	for url, want := range map[string]int{proxy.URL: http.StatusBadGateway, strings.Replace(secure.RouterURLs()[0], "https:", "http:", 1): http.StatusForbidden} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+path, strings.NewReader("m,meter=a load=1 5"))
		localtest.Must(t, err)
		answer, err := http.DefaultClient.Do(request)
		localtest.Must(t, err)
		if answer.Body.Close(); answer.StatusCode != want {
			t.Errorf("%s answered %s, want %d", url, answer.Status, want)
		}
	}
}
