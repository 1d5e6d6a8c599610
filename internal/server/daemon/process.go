// Package daemon runs a node or a cold store as a real process: it owns the folder's lock, the
// listeners and their TLS, the HTTP server and the metrics.
package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/server/dirlock"
	"github.com/veltra-grid/wattshed/internal/server/front"
)

const (
	headerTimeout = 10 * time.Second
	// maxHeaderBytes is room for a query string that lists several thousand meters.
	maxHeaderBytes = 1 << 20
	// shutdownTimeout outlasts the longest wait of a write.
	shutdownTimeout = 5 * time.Second
)

// Options are what every kind of process is given.
type Options struct {
	Dir string
	// CredentialsDir is this host's folder from auth.Issue. It turns on TLS and tokens.
	CredentialsDir string
	// Insecure allows listening beyond loopback without credentials.
	Insecure bool
	// BrowserHosts are the public names under which a browser may reach an Insecure
	// process.
	BrowserHosts []string
	Version      string
	Log          *slog.Logger
	LogEnd       LogEnd
}

type process struct {
	Options
	drill    string // see NodeConfig
	guard    auth.Guard
	registry *prometheus.Registry
	lock     io.Closer

	// Only a node has the fields below. Its peers wait until viewRead is closed, since only then are
	// agent and the revocations known.
	viewRead      chan struct{}
	agent         *member.Agent
	hearsay       hearsay
	queries       api.Queries
	reader        *query.Reader // see readerOf
	proving       sync.Mutex    // its trials of a bucket share one object
	bucketProblem atomic.Pointer[cluster.Problem]
	scheduler     atomic.Pointer[admit.Scheduler] // nil until the node has started
}

// openProcess checks that the addresses are safe to listen on, and takes the folder.
func openProcess(options Options, addresses ...string) (p *process, err error) {
	p = &process{Options: options, registry: prometheus.NewRegistry(), viewRead: make(chan struct{})}
	if options.CredentialsDir != "" {
		if p.guard.Credentials, err = auth.Load(options.CredentialsDir); err != nil {
			return nil, err
		}
	}
	p.guard.LoopbackOnly = p.guard.Credentials == nil && !options.Insecure
	p.guard.BrowserHosts = options.BrowserHosts
	for _, address := range addresses {
		if p.guard.LoopbackOnly && !auth.IsLoopback(hostOf(address)) {
			return nil, fmt.Errorf("%s can be reached from other machines; give --credentials (see `wattshed credentials --help`), or --insecure to let anyone in", address)
		}
	}
	heedLimit()
	p.registerMetrics()
	p.lock, err = dirlock.Take(options.Dir)
	return p, err
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

func (p *process) registerMetrics() {
	p.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	p.collect(func(m metrics) {
		m.add(prometheus.GaugeValue, "build_info", "Always 1; the label gives the version.", 1, prometheus.Labels{"version": p.Version})
		if free, total, err := disk.OS(p.Dir).Space(); err == nil {
			m.gauge("disk_free_bytes", "Free space on the disk of this process's folder.", free)
			m.gauge("disk_size_bytes", "Size of the disk of this process's folder.", total)
		}
		if credentials := p.guard.Credentials; credentials != nil {
			m.seconds("certificate_remaining", "Time until this host's certificate expires.", time.Until(credentials.Holder().NotAfter))
		}
	})
}

func (p *process) serverTLS() *tls.Config {
	if p.guard.Credentials == nil {
		return nil
	}
	return p.guard.Credentials.ServerTLS()
}

func (p *process) httpServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler:           handler,
		BaseContext:       func(net.Listener) context.Context { return api.WithSpoolDir(context.Background(), p.Dir) },
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       front.IdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(p.Log.Handler(), slog.LevelWarn),
	}
}

// serve serves until the context ends, and then lets the requests under way finish.
func (p *process) serve(ctx context.Context, server *front.Server, listener net.Listener) error {
	p.Log.Info("serving", "http", listener.Addr().String(), "tls", p.guard.Credentials != nil, "dir", p.Dir, "version", p.Version,
		"cores", cores, "memory", humanize.IBytes(uint64(memoryLimit())))
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	p.Log.Info("stopping")
	grace, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if err := server.Shutdown(grace); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return server.Close()
}
