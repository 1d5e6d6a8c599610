package sqlserver_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/seam/ports"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

var (
	must = localtest.Must
	// installed is the folder of a PostgreSQL that has this checkout's extension.
	installed string
	install   = sync.OnceValues(func() ([]byte, error) { return exec.Command("../../../postgres/build", installed).CombinedOutput() })
)

func TestMain(m *testing.M) {
	var err error
	if installed, err = os.MkdirTemp("", "wattshed-postgres"); err == nil {
		err = os.Chmod(installed, 0o755)
	}
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(installed)
	localtest.Main(m)
}

// A rig is a cluster, and `wattshed sql` in front of it.
type rig struct {
	// proxy, if set, is the URL that serve gives in place of the routers'.
	proxy string
	*local.Cluster
	admin   *client.Client
	port    string
	dir     string
	process *exec.Cmd
	// start is when its meters' readings begin.
	start time.Time
}

// newRig's meters a and b have the loads 1, 2, 3 and 10, 20, 30. Their feeders are F1 and F2.
func newRig(t *testing.T, secure bool, flags ...string) *rig {
	const lacksPostgres = 3
	said, err := install()
	if exit, is := errors.AsType[*exec.ExitError](err); is && exit.ExitCode() == lacksPostgres {
		t.Skip(string(said))
	} else if err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	t.Parallel()
	r := &rig{Cluster: localtest.Start(t, local.Config{Stores: 1, Secure: secure}), start: time.Now().Add(-time.Minute).Truncate(time.Second)}
	r.admin = localtest.Client(t, r.Cluster)
	var lines []byte
	for i := range 3 {
		lines = fmt.Appendf(lines, "r,meter=a load=%d %d\nr,meter=b load=%[1]d0 %d\n", i+1, r.start.Unix()+int64(i))
	}
	r.write(t, lines)
	r.label(t, "meter,feeder\na,F1\nb,F2\n")
	// Only the folder's owner can get to it, and its name is too long for a socket.
	r.dir = filepath.Join(t.TempDir(), strings.Repeat("long", 30))
	r.serve(t, flags...)
	return r
}

func (r *rig) write(t *testing.T, lines []byte) {
	t.Helper()
	result, err := r.admin.WriteLines(t.Context(), lines, client.Seconds)
	if err != nil || len(result.Refused) > 0 {
		t.Fatalf("%.500v: %v", fmt.Sprint(result.Refused), err)
	}
}

func (r *rig) label(t *testing.T, table string) {
	t.Helper()
	_, err := r.admin.ImportLabels(t.Context(), strings.NewReader(table), int64(len(table)), client.LabelOptions{})
	must(t, err)
}

func (r *rig) serve(t *testing.T, flags ...string) {
	address, err := ports.Reserve()
	must(t, err)
	_, r.port, _ = net.SplitHostPort(address)
	flags = append(flags, "--listen", address, "--dir", r.dir, "--url", cmp.Or(r.proxy, strings.Join(r.RouterURLs(), ",")))
	if r.ClientConfig().Token != "" {
		flags = append(flags, "--ca", filepath.Join(r.CredentialsDir(), auth.AuthorityFile))
	}
	var log bytes.Buffer
	process := exec.Command(localtest.Binary(t), append([]string{"sql"}, flags...)...)
	process.Env = append(os.Environ(), "PG_CONFIG="+filepath.Join(installed, "pg_config"), "WATTSHED_TOKEN="+r.ClientConfig().Token)
	process.Stderr, r.process = &log, process
	must(t, process.Start())
	t.Cleanup(func() {
		_ = process.Process.Signal(syscall.SIGTERM)
		if _ = process.Wait(); t.Failed() || strings.Contains(log.String(), "wst_") {
			t.Errorf("wattshed sql has logged:\n%s", &log)
		}
	})
	localtest.Eventually(t, func() error {
		conn, err := pgx.Connect(t.Context(), r.url(r.ClientConfig().Token))
		if err == nil {
			err = conn.Close(t.Context())
		}
		return err
	})
}

func (r *rig) certificate() string { return filepath.Join(r.dir, "server.crt") }

func (r *rig) url(token string) string {
	return fmt.Sprintf("postgresql://analyst:%s@127.0.0.1:%s/wattshed?sslmode=verify-full&sslrootcert=%s", token, r.port, r.certificate())
}

// token makes one. The grant has the members of its JSON besides the hash.
func (r *rig) token(t *testing.T, name string, grant map[string]any) string {
	t.Helper()
	token := auth.NewToken()
	grant["sha256"] = auth.HashToken(token)
	must(t, r.admin.Call(t.Context(), http.MethodPut, "/v1/tokens/"+name, grant, nil))
	return token
}

func (r *rig) reader(t *testing.T, name string) string {
	return r.token(t, name, map[string]any{"scope": "read"})
}

type session struct {
	*pgx.Conn
	t *testing.T
}

func (r *rig) connect(t *testing.T, token string) session {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), r.url(token))
	must(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return session{conn, t}
}

// ask returns the rows of some statements as text, with commas between cells and spaces between rows.
func (s session) ask(sql string) (string, error) {
	results, err := s.PgConn().Exec(s.t.Context(), sql).ReadAll()
	var rows []string
	for _, result := range results {
		for _, row := range result.Rows {
			rows = append(rows, string(bytes.Join(row, []byte(","))))
		}
	}
	return strings.Join(rows, " "), err
}

func (s session) expect(sql, want string) {
	s.t.Helper()
	if got, err := s.ask(sql); got != want || err != nil {
		s.t.Errorf("%s gave %q, want %q: %v", sql, got, want, err)
	}
}

func (s session) refused(sql, why string) {
	s.t.Helper()
	if got, err := s.ask(sql); err == nil || !strings.Contains(err.Error(), why) {
		s.t.Errorf("%s gave %.100q and %v, want an error with %q", sql, got, err, why)
	}
}
