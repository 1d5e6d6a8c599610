package sqlserver

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// scratchFolder is made afresh at each start, since PostgreSQL holds nothing but the tables' definitions.
	scratchFolder = "wattshed-postgres"
	// PostgreSQL inherits that folder as an open file, and knows it by this name. Its account then needs no way through the folders
	// above, which only root may have, and the name of its socket is short however long --dir is.
	inheritedFolder = "/proc/self/fd/3"
	socketFile      = ".s.PGSQL.5432"
	// authorityFile is in the data folder, which is the working folder of PostgreSQL's processes.
	authorityFile = "cluster-ca.crt"

	database, owner, reader = "wattshed", "owner", "reader"
	tokenSetting            = "wattshed.token"

	startTimeout, stopTimeout = time.Minute, 5 * time.Second
	startPoll                 = 20 * time.Millisecond
)

const howToInstall = "On Debian, run `apt-get install postgresql postgresql-server-dev-15 gcc`, and then postgres/build in Wattshed's source. " +
	"PG_CONFIG names the pg_config of another installation"

// An installation is PostgreSQL's programs, with Wattshed's extension.
type installation struct{ programs string }

func findInstallation(ctx context.Context) (installation, error) {
	out, err := exec.CommandContext(ctx, cmp.Or(os.Getenv("PG_CONFIG"), "pg_config"), "--bindir", "--pkglibdir").Output()
	programs, libraries, _ := strings.Cut(strings.TrimSpace(string(out)), "\n")
	if err == nil {
		_, err = os.Stat(filepath.Join(programs, "postgres"))
	}
	if err != nil {
		return installation{}, fmt.Errorf("SQL needs PostgreSQL's server, which is not installed: %w\n%s", err, howToInstall)
	}
	if _, err := os.Stat(filepath.Join(libraries, "wattshed.so")); err != nil {
		return installation{}, fmt.Errorf("PostgreSQL lacks Wattshed's extension: %w\n%s", err, howToInstall)
	}
	return installation{programs}, nil
}

// postgres is a running server that only this process can reach.
type postgres struct {
	path    string
	folder  *os.File
	account *syscall.Credential // nil unless this process is root's
	process *os.Process
	ended   chan struct{}
}

func (i installation) start(ctx context.Context, config *Config) (_ *postgres, err error) {
	p := &postgres{path: filepath.Join(config.Dir, scratchFolder), ended: make(chan struct{})}
	if p.account, err = accountOf(config.User); err != nil {
		return nil, err
	}
	if err := cmp.Or(os.RemoveAll(p.path), os.Mkdir(p.path, 0o700), p.own(p.path)); err != nil {
		return nil, err
	}
	if p.folder, err = os.Open(p.path); err != nil {
		return nil, err
	}
	const data = inheritedFolder + "/data"
	initdb := p.command(filepath.Join(i.programs, "initdb"), "--pgdata", data, "--username", owner, "--auth-local", "trust", "--auth-host", "reject",
		"--encoding", "UTF8", "--locale", "C", "--lc-ctype", "C.UTF-8", "--no-sync")
	if out, err := initdb.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("initdb failed: %w\n%s", errors.Join(err, p.folder.Close()), out)
	}
	// The shell sets the limit, since Go can do that for a child of another account only with a capability that containers lack.
	arguments := []string{"-c", `ulimit -d "$0" && exec "$@"`, strconv.FormatInt(config.Memory>>10, 10), filepath.Join(i.programs, "postgres"), "-D", data}
	for _, setting := range settings(config.Limits) {
		arguments = append(arguments, "-c", setting)
	}
	if err = p.copyAuthority(config.CAFile); err == nil {
		err = p.spawn(p.command("/bin/sh", arguments...), config.Log)
	}
	if err != nil {
		return nil, errors.Join(err, p.folder.Close())
	}
	if err := p.awaitReady(ctx); err != nil {
		p.stop()
		return nil, err
	}
	return p, nil
}

// settings returns PostgreSQL's. A reader may change those that PostgreSQL lets any user change, so no limit rests on one of them.
func settings(limits Limits) []string {
	const (
		// The owner needs a few connections, and a reader's process may outlive its seat for a moment.
		spareConnections = 16
		// A statement has several steps that each take work_mem, and writes what does not fit to files.
		workShare, fileMultiple = 8, 8
	)
	return []string{
		"listen_addresses=", "unix_socket_directories=" + inheritedFolder, fmt.Sprint("max_connections=", 2*limits.Connections+spareConnections),
		"shared_preload_libraries=wattshed", "wattshed.confined=on", fmt.Sprint("wattshed.max_rows=", limits.Rows),
		fmt.Sprint("statement_timeout=", limits.Timeout.Milliseconds()), "default_transaction_read_only=on",
		fmt.Sprint("work_mem=", limits.Memory>>10/workShare), fmt.Sprint("temp_file_limit=", limits.Memory>>10*fileMultiple),
		// Workers and their shared memory would be outside a connection's limit.
		"max_worker_processes=0", "max_logical_replication_workers=0", "max_parallel_workers_per_gather=0", "jit=off", "jit_provider=none",
		// All readers have one role, to which PostgreSQL would show each other's statements.
		"track_activities=off", "update_process_title=off", "log_min_messages=log", "log_min_error_statement=panic",
		"log_line_prefix=", "log_checkpoints=off", "fsync=off", "wal_level=minimal", "max_wal_senders=0", "shared_buffers=32MB", "timezone=UTC",
	}
}

// accountOf returns the account for PostgreSQL, which refuses to run as root.
func accountOf(name string) (*syscall.Credential, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	account, err := user.Lookup(name)
	if err != nil {
		return nil, fmt.Errorf("--user: %w", err)
	}
	uid, uidErr := strconv.ParseUint(account.Uid, 10, 32)
	gid, gidErr := strconv.ParseUint(account.Gid, 10, 32)
	if uid == 0 {
		return nil, errors.New("--user: PostgreSQL does not run as root")
	}
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}, cmp.Or(uidErr, gidErr)
}

func (p *postgres) own(path string) error {
	if p.account == nil {
		return nil
	}
	return os.Lchown(path, int(p.account.Uid), int(p.account.Gid))
}

func (p *postgres) copyAuthority(file string) error {
	if file == "" {
		return nil
	}
	text, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	root, err := os.OpenRoot(p.path) // The folder is another account's, whose links root must not follow.
	if err != nil {
		return err
	}
	defer root.Close()
	const name = "data/" + authorityFile
	return cmp.Or(root.WriteFile(name, text, 0o644), root.Chmod(name, 0o644))
}

// command returns one for the server's account. It gets no variable that may hold a secret, such as WATTSHED_TOKEN.
func (p *postgres) command(program string, arguments ...string) *exec.Cmd {
	cmd := exec.Command(program, arguments...)
	cmd.Dir, cmd.ExtraFiles, cmd.Env = "/", []*os.File{p.folder}, []string{}
	for _, name := range []string{"PATH", "SSL_CERT_FILE", "SSL_CERT_DIR"} {
		if value, set := os.LookupEnv(name); set {
			cmd.Env = append(cmd.Env, name+"="+value)
		}
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: p.account, Setpgid: true}
	return cmd
}

// spawn starts the server, which ends with this process however that ends. The kernel ties that to the thread that forks, so the
// server keeps one for its life.
func (p *postgres) spawn(cmd *exec.Cmd, log *slog.Logger) error {
	cmd.SysProcAttr.Pdeathsig = syscall.SIGQUIT
	said, err := cmd.StderrPipe()
	if err != nil {
		return err
	}
	started := make(chan error)
	go func() {
		defer close(p.ended)
		runtime.LockOSThread()
		err := cmd.Start()
		p.process = cmd.Process
		if started <- err; err == nil {
			logged := make(chan struct{})
			go func() {
				defer close(logged)
				logLines(said, log)
			}()
			state, _ := cmd.Process.Wait() // It fails only for a process that is no child.
			select {
			case <-logged:
			case <-time.After(time.Second): // One of its children still has the pipe.
			}
			log.Info("PostgreSQL has ended", "how", state.String())
		}
	}()
	return <-started
}

func logLines(in io.ReadCloser, log *slog.Logger) {
	defer in.Close()
	for lines := bufio.NewReader(in); ; {
		line, _, err := lines.ReadLine()
		if err != nil {
			return
		}
		// A statement that runs out of memory has all its memory listed, in over a hundred indented lines.
		level := slog.LevelInfo
		if bytes.HasPrefix(line, []byte(" ")) {
			level = slog.LevelDebug
		}
		log.Log(context.Background(), level, "PostgreSQL", "says", string(line))
	}
}

func (p *postgres) awaitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		conn, err := p.connect(ctx, owner, "postgres", nil)
		if err == nil {
			return conn.Close(ctx)
		}
		select {
		case <-p.ended:
			return fmt.Errorf("%w. An extension that is older than this program must be built again with postgres/build", errPostgresEnded)
		case <-ctx.Done():
			return fmt.Errorf("PostgreSQL has not started: %w", err)
		case <-time.After(startPoll):
		}
	}
}

func (p *postgres) dial(ctx context.Context) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "unix", fmt.Sprintf("/proc/self/fd/%d/%s", p.folder.Fd(), socketFile))
}

// connect begins a session with some settings.
func (p *postgres) connect(ctx context.Context, role, database string, settings map[string]string) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig("host=/ port=5432 sslmode=disable target_session_attrs=any")
	if err != nil {
		return nil, err
	}
	config.User, config.Database, config.RuntimeParams = role, database, settings
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) { return p.dial(ctx) }
	return pgconn.ConnectConfig(ctx, config)
}

// stop uses PostgreSQL's immediate shutdown, since nothing in its folder is kept.
func (p *postgres) stop() {
	_ = p.process.Signal(syscall.SIGQUIT) // It fails only if the server has ended.
	select {
	case <-p.ended:
	case <-time.After(stopTimeout):
		_ = p.process.Kill()
	}
	_, _ = p.folder.Close(), os.RemoveAll(p.path) // The next start removes what is left.
}
