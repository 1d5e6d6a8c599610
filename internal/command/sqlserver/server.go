// Package sqlserver is `wattshed sql`. It runs a private PostgreSQL that has Wattshed's extension, behind a front that speaks TLS and
// takes a token as the password. Each connection then reads the cluster with its own token.
package sqlserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/server/dirlock"
)

// Config describes a server.
type Config struct {
	// Listen is the front's address, and Dir the folder of its certificate and of PostgreSQL's files.
	Listen, Dir string
	// Cluster says how to reach the routers. Its Token is not used, and CAFile names the authority that its TLS trusts.
	Cluster client.Config
	CAFile  string
	// CertFile and KeyFile are the front's. Without them it signs a certificate for itself.
	CertFile, KeyFile string
	// Insecure lets other machines connect without TLS, and to a cluster that has no tokens.
	Insecure bool
	// User is the account that runs PostgreSQL if this process is root's.
	User string
	Limits
	Log *slog.Logger
}

// Limits are those that no reader can lift.
type Limits struct {
	// Timeout bounds a statement, and Rows what it may read from the cluster.
	Timeout time.Duration
	Rows    int64
	// Memory bounds the bytes of each connection, and Connections their number.
	Memory      int64
	Connections int
}

// acceptPause follows a failure to accept, as for lack of files.
const acceptPause = 100 * time.Millisecond

type server struct {
	Config
	tls      *tls.Config
	postgres *postgres
	tables   *tables
	seats    seats
}

// Run serves until the context ends, or PostgreSQL does.
func Run(ctx context.Context, config Config) error {
	installed, err := findInstallation(ctx)
	if err != nil {
		return err
	}
	lock, err := dirlock.Take(config.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	s := &server{Config: config, seats: seats{most: config.Connections, taken: map[string]int{}}}
	if s.tls, err = serverTLS(&config); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer listener.Close()
	if s.postgres, err = installed.start(ctx, &config); err != nil {
		return err
	}
	defer s.postgres.stop()
	if s.tables, err = prepareTables(ctx, s.postgres, &config); err != nil {
		return err
	}
	config.Log.Info("serving SQL", "address", listener.Addr().String(), "database", database)
	return s.serve(ctx, listener)
}

var errPostgresEnded = errors.New("PostgreSQL has ended; the log above says why")

func (s *server) serve(ctx context.Context, listener net.Listener) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		select {
		case <-s.postgres.ended:
			stop(errPostgresEnded)
		case <-ctx.Done():
		}
		_ = listener.Close() // That ends the loop below.
	}()
	var sessions sync.WaitGroup
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err == nil {
			sessions.Go(func() { s.handle(ctx, conn) })
		} else if ctx.Err() == nil {
			s.Log.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptPause)
		}
	}
	sessions.Wait()
	if cause := context.Cause(ctx); errors.Is(cause, errPostgresEnded) {
		return cause
	}
	return nil
}

// seats shares the connections among tokens.
type seats struct {
	mu    sync.Mutex
	most  int
	all   int
	taken map[string]int
}

// take reports whether a token may have another connection. One token gets at most three quarters, so that a pool cannot shut out all
// other readers. The name is empty on a cluster with no tokens.
func (s *seats) take(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.all >= s.most || name != "" && s.taken[name] >= max(1, s.most*3/4) {
		return false
	}
	s.all, s.taken[name] = s.all+1, s.taken[name]+1
	return true
}

func (s *seats) leave(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.all, s.taken[name] = s.all-1, s.taken[name]-1; s.taken[name] == 0 {
		delete(s.taken, name)
	}
}
