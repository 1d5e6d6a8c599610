package sqlserver_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/server/api"
)

const byFeeder = "SELECT feeder, sum(load) FROM readings GROUP BY 1 ORDER BY 1"

func TestItSaysWhatToInstall(t *testing.T) {
	bare := t.TempDir()
	must(t, os.WriteFile(filepath.Join(bare, "postgres"), nil, 0o600))
	must(t, os.WriteFile(filepath.Join(bare, "pg_config"), fmt.Appendf(nil, "#!/bin/sh\necho %[1]s; echo %[1]s\n", bare), 0o700))
	for config, want := range map[string]string{"absent": "is not installed", "pg_config": "lacks Wattshed's extension"} {
		cmd := exec.Command(localtest.Binary(t), "sql", "--dir", t.TempDir())
		cmd.Env = append(os.Environ(), "PG_CONFIG="+filepath.Join(bare, config))
		said, err := cmd.CombinedOutput()
		if must(t, localtest.Contains(string(said), want, "apt-get install postgresql", "postgres/build")); err == nil {
			t.Errorf("with %s it succeeded", config)
		}
	}
}

func TestThePasswordIsATokenThatMayRead(t *testing.T) {
	r := newRig(t, true, "--connections", "4")
	token := r.reader(t, "analyst")
	for url, want := range map[string]string{
		r.url(""): "28P01", r.url("wst_wrong"): "28P01", r.url("a%0Ab"): "28P01", r.url(r.token(t, "collector", map[string]any{"scope": "write"})): "28P01",
		strings.Replace(r.url(token), "/wattshed?", "/postgres?", 1): "the only database",
		r.url(token) + "&wattshed.max_rows=0":                        "permission denied",
		r.url(token) + "&options=-c%20wattshed.confined%3Doff":       "permission denied",
	} {
		if _, err := pgx.Connect(t.Context(), url); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %s", url, err, want)
		}
	}
	// A session reads with the token that it logged in with, whatever it asks for, and in whichever version of the protocol.
	conn, err := pgx.Connect(t.Context(), r.url(token)+"&max_protocol_version=3.2&WATTSHED.TOKEN=other&options=-c%20wattshed.token%3Dother&replication=database")
	must(t, err)
	first := session{conn, t}
	first.expect(byFeeder, "F1,6 F2,60")

	r.connect(t, token)
	r.connect(t, token)
	if _, err := pgx.Connect(t.Context(), r.url(token)); err == nil || !strings.Contains(err.Error(), "53300") {
		t.Errorf("one token's fourth connection of four gave %v", err)
	}
	other := r.connect(t, r.reader(t, "other"))
	must(t, r.admin.Call(t.Context(), http.MethodDelete, "/v1/tokens/analyst", nil, nil))
	first.refused("SELECT pg_sleep(30)", "revoked")
	if _, err := pgx.Connect(t.Context(), r.url(token)); err == nil {
		t.Error("a revoked token logs in")
	}
	other.expect(byFeeder, "F1,6 F2,60")
}

func TestAReaderTouchesNoFileAndChangesNothing(t *testing.T) {
	r := newRig(t, true)
	token := r.reader(t, "analyst")
	s, other := r.connect(t, token), r.connect(t, r.reader(t, "other"))
	other.expect("SELECT count(*) FROM readings WHERE meter = 'a secret'", "0")
	s.expect("SET default_transaction_read_only = off", "")
	file := filepath.Join(r.dir, "file")
	for _, sql := range []string{
		"COPY (SELECT 1) TO '" + file + "'", "COPY (SELECT 1) TO PROGRAM 'true'", "COPY readings FROM STDIN", "SELECT pg_read_file('PG_VERSION')",
		"SELECT pg_ls_dir('.')", "SELECT lo_import('PG_VERSION')", "SELECT lo_create(0)", "SELECT lo_from_bytea(0, 'x')", "LOAD 'plpgsql'",
		"CREATE TABLE t (a int)", "CREATE TEMP TABLE t (a int)", "SELECT 1 AS a INTO t", "EXPLAIN ANALYZE CREATE TEMP TABLE t AS SELECT 1",
		"EXPLAIN ANALYZE SELECT 1 AS a INTO t", "CREATE SCHEMA s", "DROP FOREIGN TABLE readings", "DO $$ BEGIN END $$", "CREATE EXTENSION citext",
		"ALTER ROLE reader SET work_mem = '1MB'", "ALTER ROLE reader PASSWORD 'x'", "ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC",
		"ALTER SYSTEM SET fsync = on", "ALTER SERVER wattshed OPTIONS (SET url 'x')", "CREATE USER MAPPING FOR reader SERVER wattshed",
		"LOCK readings", "VACUUM", "LISTEN c", "NOTIFY c", "SELECT pg_notify('c', '')", "SELECT pg_advisory_lock(1)",
		"SELECT pg_logical_emit_message(false, 'p', 'x')", "SELECT wattshed_refresh('wattshed')", "DELETE FROM pg_class", "SELECT * FROM pg_authid",
		fmt.Sprintf("SELECT pg_cancel_backend(%d)", other.PgConn().PID()), fmt.Sprintf("SELECT pg_terminate_backend(%d)", other.PgConn().PID()),
		"SET ROLE owner", "SET SESSION AUTHORIZATION owner", "SET wattshed.confined = off", "SET wattshed.max_rows = 0", "SET temp_file_limit = -1",
		"SET track_activities = on", "SELECT set_config('wattshed.max_rows', '0', false)", "SHOW wattshed.token",
	} {
		s.refused(sql, "42501")
	}
	s.refused("SET wattshed.token = 'x'", "cannot be set")
	s.refused("DELETE FROM readings", "")
	shown, err := s.ask("SELECT * FROM pg_stat_activity; SELECT * FROM pg_settings; SELECT * FROM pg_user_mappings; SELECT * FROM pg_foreign_server")
	if err != nil || strings.Contains(shown, "wst_") || strings.Contains(shown, "a secret") {
		t.Errorf("the catalog shows a token or another's statement: %v", err)
	}
	environment, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", s.PgConn().PID()))
	if strings.Contains(string(environment), "wst_") {
		t.Errorf("PostgreSQL has the server's WATTSHED_TOKEN: %v", err)
	}
	s.expect("DISCARD ALL", "")
	s.expect("SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL", "") // as asyncpg's pool resets a connection
	s.expect("BEGIN; DECLARE c CURSOR FOR "+byFeeder+"; FETCH 1 FROM c; COMMIT; SELECT random() < 1, to_char(date '2027-01-04', 'Dy')", "F1,6 t,Mon")
	other.expect(byFeeder, "F1,6 F2,60")
}

func TestAReaderCannotLiftItsLimits(t *testing.T) {
	r := newRig(t, false, "--timeout", "3s", "--memory", "256MiB", "--max-rows", "5")
	s, other := r.connect(t, ""), r.connect(t, "")
	s.refused("SELECT load FROM readings", "over 5 rows")
	s.refused("SET work_mem = '100GB'; SELECT length(array_agg(repeat('x', 1000000) || n)::text) FROM generate_series(1, 500) n", "53200")
	s.refused("SELECT pg_sleep(30)", "statement timeout")
	s.expect("SET statement_timeout = 0", "")
	s.refused("SELECT pg_sleep(30)", "at most 3s")

	// The front's clock also runs for a statement that no Sync follows, and stands still between statements.
	s = r.connect(t, "")
	s.expect("SET statement_timeout = 0", "")
	pipeline := s.PgConn().StartPipeline(t.Context())
	pipeline.SendQueryParams("SELECT pg_sleep(30)", nil, nil, nil, nil)
	pipeline.SendFlushRequest()
	must(t, pipeline.Flush())
	if _, err := pipeline.GetResults(); err == nil || !strings.Contains(err.Error(), "at most 3s") {
		t.Errorf("a statement with no Sync gave %v", err)
	}
	other.expect("SELECT load FROM readings WHERE meter = 'a'", "1 2 3")
}

func TestACancelOrADroppedConnectionEndsTheRead(t *testing.T) {
	r := newRig(t, false)
	for meter := range 20 { // This is more than all the buffers on the way hold.
		var lines []byte
		for i := range 50_000 {
			lines = fmt.Appendf(lines, "r,meter=m%d-%d voltage=1,load=2,temperature=3 %d\n", meter, i/50, r.start.Unix()+int64(i%50))
		}
		r.write(t, lines)
	}
	awaitReads := func(want int) {
		t.Helper()
		localtest.Eventually(t, func() error {
			var list api.QueryList
			if err := r.admin.Call(t.Context(), http.MethodGet, "/v1/queries", nil, &list); err != nil || len(list.Queries) != want {
				return fmt.Errorf("the routers run %+v, want %d: %w", list, want, err)
			}
			return nil
		})
	}
	for how, end := range map[string]func(session) error{
		"cancel": func(s session) error { return s.PgConn().CancelRequest(t.Context()) },
		"drop":   func(s session) error { return s.PgConn().Conn().Close() },
	} {
		s, ended := r.connect(t, ""), make(chan error)
		go func() {
			_, err := s.ask("SELECT max(voltage + load + temperature) FROM readings WHERE pg_sleep(0.01) IS NOT NULL")
			ended <- err
		}()
		awaitReads(1)
		time.Sleep(time.Second)
		awaitReads(1)
		began := time.Now()
		must(t, end(s))
		// A router cuts off a client that does not read only after a minute.
		if awaitReads(0); <-ended == nil || time.Since(began) > 20*time.Second {
			t.Errorf("after the %s, the read went on for %v", how, time.Since(began))
		}
		if how == "cancel" {
			s.expect("SELECT sum(load) FROM readings WHERE meter = 'a'", "6")
		}
	}
}

func TestTheTablesFollowTheClusterWhileTheyAreRead(t *testing.T) {
	r := newRig(t, false)
	open, reading := r.connect(t, ""), r.connect(t, "anything")
	reading.expect("BEGIN; DECLARE c CURSOR FOR SELECT load FROM readings WHERE meter = 'a'; FETCH 1 FROM c", "1")
	r.label(t, "meter,\"re'gion\"\na,north\n")
	r.connect(t, "").expect(`SELECT DISTINCT "re'gion" FROM readings WHERE meter = 'a'`, "north")

	must(t, r.admin.Call(t.Context(), http.MethodPatch, "/v1/settings", map[string]any{"fields": []string{"voltage", "load", "temperature", "kwh"}}, nil))
	localtest.Eventually(t, func() error {
		_, err := open.ask("SELECT kwh FROM readings")
		return err
	})
	reading.expect("FETCH ALL FROM c; COMMIT; SELECT count(kwh), count(load) FROM readings", "2 3 0,6")
}

func TestPostgreSQLEndsWithTheServerWhichStartsAgain(t *testing.T) {
	r := newRig(t, false)
	certificate, err := os.ReadFile(r.certificate())
	must(t, err)
	backend := fmt.Sprintf("/proc/%d/cmdline", r.connect(t, "").PgConn().PID())
	must(t, r.process.Process.Kill())
	localtest.Eventually(t, func() error {
		if command, _ := os.ReadFile(backend); len(command) > 0 {
			return fmt.Errorf("%s is still running", command)
		}
		return nil
	})
	r.serve(t)
	r.connect(t, "").expect(byFeeder, "F1,6 F2,60")
	if now, err := os.ReadFile(r.certificate()); string(now) != string(certificate) {
		t.Errorf("the certificate has changed: %v", err)
	}
}

// Each client lists the tables and their columns, asks with parameters, reads a time back, and prints one line.
func TestStockClientsFindTheTablesAndReadThem(t *testing.T) {
	r := newRig(t, true)
	token := r.reader(t, "analyst")
	want := fmt.Sprintf("readings load F1 6 %d\n", r.start.Unix())
	t.Run("pgx", func(t *testing.T) {
		var feeder string
		var load float64
		var first time.Time
		const sql = "SELECT feeder, sum(load), min(time) FROM readings WHERE meter = ANY ($1) AND time >= $2 GROUP BY 1"
		must(t, r.connect(t, token).QueryRow(t.Context(), sql, []string{"a"}, r.start).Scan(&feeder, &load, &first))
		if got := fmt.Sprintln("readings load", feeder, load, first.Unix()); got != want {
			t.Errorf("got %s", got)
		}
	})
	const python, driver = "/usr/bin/python3", "/usr/share/java/postgresql.jar"
	for name, c := range map[string]struct{ needs, command []string }{
		"psql":       {[]string{"psql", "--version"}, []string{"bash", "testdata/psql.sh"}},
		"psycopg":    {[]string{python, "-c", "import psycopg"}, []string{python, "testdata/clients.py", "psycopg"}},
		"SQLAlchemy": {[]string{python, "-c", "import psycopg2, sqlalchemy"}, []string{python, "testdata/clients.py", "sqlalchemy"}},
		"ODBC":       {[]string{python, "-c", "import pyodbc; assert 'PostgreSQL Unicode' in pyodbc.drivers()"}, []string{python, "testdata/clients.py", "odbc"}},
		"JDBC":       {[]string{"javap", "-cp", driver, "org.postgresql.Driver"}, []string{"java", "-cp", driver, "testdata/Jdbc.java"}},
	} {
		t.Run(name, func(t *testing.T) {
			if err := exec.Command(c.needs[0], c.needs[1:]...).Run(); err != nil {
				t.Skipf("it is not installed; .ci/install names the package: %v", err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			cmd := exec.CommandContext(ctx, c.command[0], c.command[1:]...)
			cmd.Env = append(os.Environ(), "PGHOST=127.0.0.1", "PGPORT="+r.port, "PGDATABASE=wattshed", "PGUSER=analyst", "PGPASSWORD="+token,
				"PGSSLMODE=verify-full", "PGSSLROOTCERT="+r.certificate(), fmt.Sprint("SINCE=", r.start.Unix()))
			if got, err := cmd.CombinedOutput(); string(got) != want || err != nil {
				t.Errorf("%v: got %s", err, got)
			}
		})
	}
}

func TestEveryTableShowsALimitedTokenOnlyItsOwn(t *testing.T) {
	r := newRig(t, true)
	must(t, r.admin.Call(t.Context(), http.MethodPatch, "/v1/settings", map[string]any{"field_kinds": map[string]string{"load": "power"}}, nil))
	// Meter b was on F1 for an hour, in which it read 5.
	hour := r.start.Add(-3 * time.Hour).Truncate(time.Hour)
	r.write(t, fmt.Appendf(nil, "r,meter=b load=5 %d\nr,meter=b load=70 %d\n", hour.Unix(), hour.Unix()-3600))
	r.label(t, fmt.Sprintf("meter,from,feeder\nb,%s,F1\nb,%s,F2\n", hour.Format(time.RFC3339), hour.Add(time.Hour).Format(time.RFC3339)))
	byLabel := r.connect(t, r.token(t, "label", map[string]any{"scope": "read", "labels": []string{"feeder:F1"}}))
	byPrefix := r.connect(t, r.token(t, "prefix", map[string]any{"scope": "read", "prefix": "a"}))
	for sql, want := range map[string][2]string{
		"SELECT meter, load FROM readings ORDER BY 1, 2":                                                                          {"a,1 a,2 a,3 b,5", "a,1 a,2 a,3"},
		"SELECT count(*), max(load) FROM readings":                                                                                {"4,5", "3,3"},
		"SELECT count(*) FROM readings WHERE feeder = 'F2'":                                                                       {"0", "0"},
		"SELECT meter, sum(load_sum) FROM summaries GROUP BY 1 ORDER BY 1":                                                        {"a,6 b,5", "a,6"},
		"SELECT meter, load FROM latest":                                                                                          {"a,3", "a,3"},
		"SELECT meter, feeder FROM labels WHERE feeder IS NOT NULL ORDER BY 1":                                                    {"a,F1 b,F1", "a,F1"},
		"SELECT sum(value) FROM energy WHERE meter = 'b' AND field = 'load' AND time > now() - interval '1 day' AND time < now()": {"1.25", ""},
	} {
		byLabel.expect(sql, want[0])
		byPrefix.expect(sql, want[1])
	}
}
