package sqlserver

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/veltra-grid/wattshed/client"
)

// The server's end of a pipe has no loopback address, so it stands for another machine. The router has no tokens, and no schema.
func TestOtherMachinesNeedTLSAndTokens(t *testing.T) {
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/access" {
			w.WriteHeader(http.StatusNotFound)
		}
		fmt.Fprint(w, `{"name":""}`)
	}))
	defer router.Close()
	for _, c := range []struct {
		insecure   bool
		mode, want string
	}{{false, "disable", "must use TLS"}, {false, "require", "only with --insecure"}, {true, "disable", "fields and labels cannot be read"}} {
		s := &server{tables: new(tables), Config: Config{
			Dir: t.TempDir(), Insecure: c.insecure, Cluster: client.Config{URLs: []string{router.URL}}, Log: slog.New(slog.DiscardHandler),
		}}
		config, err := pgconn.ParseConfig("host=127.0.0.1 dbname=wattshed sslmode=" + c.mode)
		if err == nil {
			s.tls, err = serverTLS(&s.Config)
		}
		if err != nil {
			t.Fatal(err)
		}
		config.DialFunc = func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go s.handle(t.Context(), far)
			return near, nil
		}
		if _, err := pgconn.ConnectConfig(t.Context(), config); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}
