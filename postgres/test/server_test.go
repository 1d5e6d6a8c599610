// Package test runs the extension in a real PostgreSQL, against clusters of real processes.
package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// All the tests share one PostgreSQL, whose files and socket are in folder.
var (
	folder    string
	postgres  *exec.Cmd
	started   = sync.OnceValue(startPostgres)
	databases atomic.Int64
)

var errNotInstalled = errors.New("PostgreSQL is not installed")

func TestMain(m *testing.M) {
	if err := os.Chdir("../.."); err != nil { // Only the main module can build the program.
		panic(err)
	}
	localtest.Main(m)
	if postgres != nil {
		_ = postgres.Process.Signal(syscall.SIGQUIT)
		_ = postgres.Wait()
	}
	if folder != "" {
		_ = os.RemoveAll(folder)
	}
}

func startPostgres() (err error) {
	const lacksPackages = 3
	if folder, err = os.MkdirTemp("", "wattshed-pg"); err != nil {
		return err
	}
	build := exec.Command("postgres/build", folder)
	if output, err := build.CombinedOutput(); build.ProcessState.ExitCode() == lacksPackages {
		return fmt.Errorf("%w: %s", errNotInstalled, output)
	} else if err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	bin, err := exec.Command(filepath.Join(folder, "pg_config"), "--bindir").Output()
	if err != nil {
		return err
	}
	owner, err := giveAway(folder)
	if err != nil {
		return err
	}
	command := func(program string, args ...string) *exec.Cmd {
		c := exec.Command(filepath.Join(strings.TrimSpace(string(bin)), program), append(args, "-D", filepath.Join(folder, "data"))...)
		c.Dir, c.SysProcAttr = folder, &syscall.SysProcAttr{Credential: owner, Pdeathsig: syscall.SIGQUIT}
		return c
	}
	if output, err := command("initdb", "--no-sync", "--auth=trust", "--username=owner", "--encoding=UTF8", "--locale=C.UTF-8").CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	log, err := os.Create(filepath.Join(folder, "log"))
	if err != nil {
		return err
	}
	server := command("postgres", "-k", folder, "--listen_addresses=", "--fsync=off", "--jit=off", "--work_mem=256MB", "--timezone=UTC",
		"--restart_after_crash=off", "--log_min_messages=log")
	server.Stderr = log
	// Pdeathsig comes when the thread that started the server ends, so that thread must last.
	outcome := make(chan error)
	go func() {
		runtime.LockOSThread()
		outcome <- server.Start()
		select {}
	}()
	if err = <-outcome; err == nil {
		postgres = server
	}
	return errors.Join(err, log.Close())
}

// giveAway returns who runs PostgreSQL, which refuses to be root.
func giveAway(dir string) (*syscall.Credential, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	nobody, err := user.Lookup("nobody")
	if err != nil {
		return nil, err
	}
	uid, _ := strconv.Atoi(nobody.Uid)
	gid, _ := strconv.Atoi(nobody.Gid)
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}, os.Chown(dir, uid, gid)
}

// A session is a connection, with the warnings of its last query.
type session struct {
	testing.TB
	conn     *pgx.Conn
	database string
	warnings []string
}

// newDatabase returns the owner's session in an empty database.
func newDatabase(t testing.TB) *session {
	t.Helper()
	if err := started(); errors.Is(err, errNotInstalled) {
		t.Skip(err)
	}
	localtest.Must(t, started())
	t.Cleanup(func() {
		if log, _ := os.ReadFile(filepath.Join(folder, "log")); t.Failed() {
			t.Logf("PostgreSQL's log ends with:\n%s", log[max(0, len(log)-2000):])
		}
	})
	name := fmt.Sprint("db", databases.Add(1))
	connect(t, "postgres", "").exec("CREATE DATABASE " + name)
	return connect(t, name, "")
}

// connect takes further settings as libpq spells them.
func connect(t testing.TB, database, settings string) *session {
	t.Helper()
	s := &session{TB: t, database: database}
	config, err := pgx.ParseConfig(fmt.Sprintf("host=%s port=5432 user=owner dbname=%s %s", folder, database, settings))
	localtest.Must(t, err)
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { s.warnings = append(s.warnings, n.Message) }
	localtest.Eventually(t, func() (err error) {
		s.conn, err = pgx.ConnectConfig(t.Context(), config)
		return err
	})
	t.Cleanup(func() { _ = s.conn.Close(context.Background()) })
	return s
}

// ask returns the rows of the last statement as PostgreSQL spells them.
func (s *session) ask(sql string) (rows [][]string, _ error) {
	s.warnings = nil
	results, err := s.conn.PgConn().Exec(context.Background(), sql).ReadAll()
	if err != nil {
		return nil, err
	}
	for _, cells := range results[len(results)-1].Rows {
		row := make([]string, len(cells))
		for i, cell := range cells {
			if row[i] = string(cell); cell == nil {
				row[i] = "NULL"
			}
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// exec returns a line for each row, with a bar between its cells.
func (s *session) exec(sql string) string {
	s.Helper()
	rows, err := s.ask(sql)
	if err != nil {
		s.Fatalf("%s\n%s", sql, describe(err))
	}
	return spellRows(rows)
}

func spellRows(rows [][]string) string {
	lines := make([]string, len(rows))
	for i, row := range rows {
		lines[i] = strings.Join(row, "|")
	}
	return strings.Join(lines, "\n")
}

func (s *session) expect(sql, want string) {
	s.Helper()
	if got := s.exec(sql); got != want {
		s.Errorf("%s\ngave:\n%s\nand should give:\n%s", sql, got, want)
	}
}

// expectPlan checks that the plan of a query has all the parts.
func (s *session) expectPlan(sql string, parts ...string) {
	s.Helper()
	if err := localtest.Contains(s.exec("EXPLAIN (VERBOSE, COSTS OFF) "+sql), parts...); err != nil {
		s.Errorf("%s\n%v", sql, err)
	}
}

// expectError checks that a query fails, with all the parts in its state, message or hint. It returns that hint.
func (s *session) expectError(sql string, parts ...string) (hint string) {
	s.Helper()
	rows, err := s.ask(sql)
	if err == nil {
		s.Errorf("%s\nshould fail, and gave:\n%.500s", sql, spellRows(rows))
	} else if err := localtest.Contains(describe(err), parts...); err != nil {
		s.Errorf("%s\n%v", sql, err)
	}
	return sqlError(err).Hint
}

func sqlError(err error) *pgconn.PgError {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e
	}
	return &pgconn.PgError{}
}

func describe(err error) string {
	return fmt.Sprint(err, " ", sqlError(err).Detail, " ", sqlError(err).Hint)
}

func quote(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }
