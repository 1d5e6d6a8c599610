package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// reader returns the process id of the session's one child.
func (s *session) reader() int {
	s.Helper()
	children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", s.conn.PgConn().PID()))
	if os.IsNotExist(err) {
		s.Skip("this kernel does not list a process's children")
	}
	pid, err := strconv.Atoi(strings.TrimSpace(string(children)))
	localtest.Must(s, err)
	return pid
}

func (w *world) awaitQueries(count int) {
	w.Helper()
	localtest.Eventually(w, func() error {
		var running struct{ Queries []json.RawMessage }
		if err := w.api.Call(w.Context(), http.MethodGet, "/v1/queries", nil, &running); err != nil || len(running.Queries) == count {
			return err
		}
		return fmt.Errorf("the router has the queries %s", running.Queries)
	})
}

func TestAQueryEndsOnTheClusterWhenItDoesInPostgreSQL(t *testing.T) {
	t.Parallel()
	w := newWorld(t, local.Config{})
	// The answer must be more than all the buffers on its way can hold.
	start := time.Now().Add(-day).Unix()
	for meter := range 10 {
		var lines []byte
		for i := range int64(80_000) {
			lines = fmt.Appendf(lines, "reading,meter=m%d load=1,voltage=2,temperature=3 %d\n", meter, start+i)
		}
		_, err := w.api.WriteLines(t.Context(), lines, "s")
		w.must(err)
	}
	const slow = "SELECT pg_sleep(1), * FROM readings"
	ends := map[string]func(s *session){
		"canceling statement":  func(s *session) { w.exec(fmt.Sprintf("SELECT pg_cancel_backend(%d)", s.conn.PgConn().PID())) },
		"terminating":          func(s *session) { w.exec(fmt.Sprintf("SELECT pg_terminate_backend(%d)", s.conn.PgConn().PID())) },
		"canceling statement ": func(s *session) { w.must(s.conn.PgConn().CancelRequest(t.Context())) },
	}
	for message, end := range ends {
		s, failed := connect(t, w.database, ""), make(chan error)
		go func() {
			_, err := s.ask(slow)
			failed <- err
		}()
		w.awaitQueries(1)
		end(s)
		w.must(localtest.Contains(fmt.Sprint(<-failed), message))
		w.awaitQueries(0)
	}

	// One scan's failure leaves another's rows coming, and a cursor that is closed ends its query.
	w.exec("BEGIN; DECLARE c CURSOR FOR SELECT * FROM readings; FETCH c; SAVEPOINT s")
	w.expectError("SELECT 1 / (load - 1) FROM readings", "division by zero")
	w.awaitQueries(1)
	w.expect("ROLLBACK TO s; MOVE 100000 c; FETCH c", w.otherSession().exec("SELECT * FROM readings OFFSET 100001 LIMIT 1"))
	w.exec("CLOSE c")
	w.awaitQueries(0)

	// A router that hangs holds up no cancel.
	w.cluster.Process("r1").Pause()
	w.expectError("SAVEPOINT s; SET LOCAL statement_timeout = 100; SELECT count(*) FROM readings", "statement timeout")
	w.cluster.Process("r1").Resume()
	w.exec("ROLLBACK TO s")
	w.awaitQueries(0)

	// The reader's death fails its scans, and costs nothing else.
	w.exec("DECLARE c CURSOR FOR SELECT * FROM readings; FETCH c")
	w.must(syscall.Kill(w.reader(), syscall.SIGKILL))
	w.expectError("MOVE ALL c", "wattshed-reader ended")
	w.expect("ROLLBACK; SELECT count(*) FROM readings", "800000")

	// Go's threads would take the signal by which PostgreSQL wakes a backend, so none may run there.
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", w.conn.PgConn().PID()))
	if w.must(err); len(threads) != 1 {
		t.Errorf("the backend has %d threads", len(threads))
	}
	reader := w.reader()
	w.must(w.conn.Close(t.Context()))
	localtest.Eventually(t, func() error {
		if syscall.Kill(reader, 0) == nil {
			return fmt.Errorf("the reader %d has outlived its session", reader)
		}
		return nil
	})
}

func (w *world) otherSession() *session { return connect(w, w.database, "") }

func TestEachRoleReadsWithItsOwnToken(t *testing.T) {
	t.Parallel()
	w := newWorld(t, local.Config{Secure: true})
	authority, err := os.ReadFile(filepath.Join(w.cluster.CredentialsDir(), "ca.crt"))
	w.must(err)
	file, token := filepath.Join(folder, w.database+".crt"), w.cluster.ClientConfig().Token
	w.must(os.WriteFile(file, authority, 0o644))

	const importAll = "IMPORT FOREIGN SCHEMA wattshed FROM SERVER wattshed INTO public"
	w.exec(fmt.Sprintf("ALTER SERVER wattshed OPTIONS (ca_file %s)", quote(file)))
	w.expectError(importAll, "42501", "user mapping")
	w.exec(fmt.Sprintf("CREATE USER MAPPING FOR owner SERVER wattshed OPTIONS (token %s); %s", quote(token), importAll))
	w.exec("CREATE VIEW shared AS SELECT count(*) FROM readings; CREATE ROLE analyst; GRANT SELECT ON readings, shared TO analyst; SET ROLE analyst")
	w.expectError("SELECT count(*) FROM readings", "42501")
	w.expect("TABLE shared", "0")
	w.expectError("SELECT wattshed_refresh('wattshed')", "permission denied")

	own := connect(t, w.database, "wattshed.token="+token)
	own.expect("SET ROLE analyst; SELECT count(*) FROM readings", "0")
	own.expectError("SHOW wattshed.token", "42501")

	// A token that is limited by a label keeps the earlier points of a meter that it has lost.
	switched := time.Now().Add(-time.Hour).Truncate(time.Hour)
	before, after := switched.Add(-time.Minute).UnixNano(), switched.UnixNano()
	w.load(points{{"kept", before}: {"load": 1}, {"kept", after}: {"load": 2}, {"lost", before}: {"load": 3}, {"lost", after}: {"load": 4}})
	w.exec("RESET ROLE")
	w.label(client.LabelOptions{}, []string{"meter", "from", "feeder"}, []string{"kept", "", "F1"}, []string{"lost", "", "F1"},
		[]string{"lost", switched.Format(time.RFC3339), "F2"})
	limited := connect(t, w.database, "wattshed.token="+w.command("token", "create", "f1", "--scope", "read", "--label", "feeder:F1"))
	localtest.Eventually(t, func() error {
		_, err := limited.ask("SET ROLE analyst; TABLE readings")
		return err
	})
	limited.expect("SELECT DISTINCT ON (meter) meter, load FROM readings ORDER BY meter, time DESC", "kept|2\nlost|3")
	limited.expect("SELECT count(*) FROM (SELECT meter, max(time) FROM readings GROUP BY 1) r", "2")
	limited.expect("SELECT sum(load) FROM readings", "6")
}

// A router's answer is played back, so that it can say what a healthy cluster never does.
func TestLossesAreErrorsAndDoubtsAreWarnings(t *testing.T) {
	w, _, hot := smallWorld(t)
	var alter func(answer string) string
	proxy := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		request, _ := http.NewRequestWithContext(r.Context(), r.Method, w.cluster.RouterURLs()[0]+r.RequestURI, r.Body)
		request.Header = r.Header
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return
		}
		defer response.Body.Close()
		answer, _ := io.ReadAll(response.Body)
		if r.Method == http.MethodPost {
			answer = []byte(alter(string(answer)))
		}
		_, _ = out.Write(answer)
	}))
	defer proxy.Close()
	w.exec(fmt.Sprintf("ALTER SERVER wattshed OPTIONS (SET url %s)", quote(proxy.URL)))
	// withNews puts a part before the runs, as docs/formats/columns.md has it.
	withNews := func(members string) func(string) string {
		return func(answer string) string {
			lines := strings.SplitAfterN(answer, "\n", 3)
			news := fmt.Sprintf(`{"from":%d,"to":%d,%s}`, hot.UnixNano(), hot.Add(day).UnixNano(), members)
			rest := lines[2]
			for rest[0] == 'W' {
				rest = rest[5+int(rest[1])+256*int(rest[2]):]
			}
			return lines[0] + lines[1] + "W" + string([]byte{byte(len(news)), byte(len(news) >> 8), 0, 0}) + news + rest
		}
	}
	from := fmt.Sprintf(" FROM readings WHERE time >= %s AND time < %s", literal(hot), literal(hot.Add(day)))
	for _, sql := range []string{"SELECT load" + from + " LIMIT 1", "SELECT sum(load)" + from, "SELECT max(time)" + from, "SELECT meter FROM latest LIMIT 1"} {
		alter = withNews(`"lost":[{"start":"a","end":"b","from":1,"until":2,"proven":true}]`)
		w.expectError(sql, "XX001", "known to be lost", `["a", "b")`)

		alter = withNews(`"doubts":[{"kind":"disputed","start":"a","end":"b","from":1,"to":2}],"remarks":["a remark"]`)
		if w.exec(sql); len(w.warnings) != 2 || w.warnings[0] != "a remark" || !strings.HasPrefix(w.warnings[1], "disputed: ") {
			t.Errorf("%s gave the warnings %q", sql, w.warnings)
		}
	}
	for _, cut := range []int{3, 100} {
		alter = func(answer string) string { return answer[:len(answer)-cut] }
		w.expectError("SELECT load"+from, "HV000", "no whole answer")
		w.expectError("SELECT sum(load)"+from, "HV000", "no whole answer")
	}
}
