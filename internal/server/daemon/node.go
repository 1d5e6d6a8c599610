package daemon

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/node"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/role/health"
	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/rpc/tcp"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/server/console"
)

const (
	drainTimeout = 3 * time.Second
	// tokenTimeout is how long a request with an unknown token waits for the newest list.
	tokenTimeout = time.Second
)

// NodeConfig describes a node's process.
type NodeConfig struct {
	Options
	Name, Zone              string
	Roles                   []cluster.Role
	Listen, Advertise, HTTP string
	Control                 []string
	ClockOffset             time.Duration
	// ReserveBytes is how much memory a store touches ahead of its use.
	ReserveBytes int64
}

// IsWildcard reports whether a host to listen on stands for every address of the machine.
func IsWildcard(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

func (c *NodeConfig) identity() cluster.Identity {
	host, port, _ := net.SplitHostPort(c.HTTP)
	if IsWildcard(host) {
		host = hostOf(c.Advertise)
	}
	return cluster.Identity{Name: c.Name, Roles: c.Roles, Zone: c.Zone, Addr: c.Advertise, HTTP: net.JoinHostPort(host, port)}
}

// RunNode runs a node until the context ends. The node's tasks, its files and the folder's lock last
// until the process exits, which the caller must see to.
func RunNode(ctx context.Context, config NodeConfig) error {
	config.Log = config.Log.With("node", config.Name)
	// The scheduler's jobs may fill every core. Go reads the network only every 10 ms while all its threads are busy,
	// and a write would pay that at each of its steps. With one thread more, the kernel lets the reader in at once.
	if cores == 1 || slices.Contains(config.Roles, cluster.Store) {
		runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), cores+1))
	}
	if err := takeReserve(&config); err != nil {
		return err
	}
	p, err := openProcess(config.Options, config.Listen, config.HTTP)
	if err != nil {
		return err
	}
	n, err := p.startNode(config)
	if err != nil {
		return err
	}
	if n.Store != nil {
		go keepReserve(config.ReserveBytes, n.Host.Scheduler)
	}
	p.guard.Tokens = tokensOf(n.Agent)
	// HTTP opens only now, so that clients go to another router while this one reads its disk.
	door := &door{stop: ctx}
	err = door.serve(p, n, config, p.nodeRoutes(n, config.Roles, door))
	n.Drain(drainTimeout)
	runtime.KeepAlive(p.lock)
	return err
}

func (p *process) startNode(config NodeConfig) (*node.Node, error) {
	var peerTLS *tls.Config
	if credentials := p.guard.Credentials; credentials != nil {
		if err := credentials.Covers(hostOf(config.Advertise)); err != nil {
			return nil, fmt.Errorf("other nodes would refuse this one; list its name in `wattshed credentials`: %w", err)
		}
		peerTLS = credentials.PeerTLS()
	}
	network, err := tcp.Listen(config.Listen, config.Advertise, peerTLS)
	if err != nil {
		return nil, err
	}
	rt, files := sched.Real{ClockOffset: config.ClockOffset}, disk.OS(config.Dir)
	return node.Start(node.Config{
		Identity: config.identity(), Control: config.Control, Runtime: rt, FS: files,
		Endpoint: rpc.NewEndpoint(rt, network), Log: p.Log, Usage: newUsageMeter(files).read,
		Cores: cores, Idle: idleTime,
		OpenBucket: func(url string) (bucket.Bucket, error) { return bucket.OpenS3(url, p.roots()) },
		Fatal: func(err error) {
			p.Log.Error("the node cannot go on", "error", err)
			os.Exit(1)
		},
	})
}

// nodeRoutes starts what the roles serve over HTTP, and registers its metrics.
func (p *process) nodeRoutes(n *node.Node, roles []cluster.Role, door *door) []api.Route {
	p.collect(func(m metrics) { nodeMetrics(m, n) })
	p.collect(func(m metrics) { healthMetrics(m, n) })
	ready := func() error { return cmp.Or(door.ready(), n.Ready()) }
	routes := slices.Concat(api.ProcessRoutes(ready, p.registry),
		api.StatusRoutes(n.Status, n.Agent.View), api.LayoutRoutes(n.Agent), api.TokenRoutes(n.Agent), api.UpkeepRoutes(n.Agent), api.ColdRoutes(n.Agent),
		api.LoadRoutes(n.Agent.Load),
		api.BackupRoutes(n.Agent, func(url string) error { return p.prepareBackup(n.Agent, url) }),
		api.ManageRoutes(n.Agent, func(url string) error { return p.prepareBucket(n.Agent, url) }))
	if slices.Contains(roles, cluster.Control) {
		p.collect(func(m metrics) { controlMetrics(m, n.Agent.View()) })
	}
	if n.Store != nil {
		p.collect(func(m metrics) { storeMetrics(m, n.Store.Stats()) })
		p.collect(func(m metrics) { schedulerMetrics(m, n.Host.Scheduler.Stats()) })
		routes = append(routes, api.ReplicaRoutes(n.Store.ReplicaScan, n.Agent.View)...)
	}
	if slices.Contains(roles, cluster.Router) {
		writer := router.New(n.Agent.Runtime, n.Agent, cores)
		writer.JoinRelays(n.Agent.Endpoint)
		n.CountLines(writer.Lines)
		n.Probe.Watch(func() health.Writes { return writesOf(writer.Stats()) })
		p.collect(func(m metrics) { routerMetrics(m, writer.Stats()) })
		routes = slices.Concat(routes, door.writeRoutes(writer, ready), api.ReadRoutes(newReader(n, writer, cores)), console.Routes())
	}
	return routes
}

func (p *process) roots() *x509.CertPool {
	if p.guard.Credentials == nil {
		return nil
	}
	return p.guard.Credentials.Roots
}

// tokensOf asks control before it calls a token unknown, so that a new token works on every node at
// once. The agent batches those calls, so a flood of wrong tokens costs control one call at a time.
func tokensOf(agent *member.Agent) auth.Tokens {
	return func(hash auth.Hash) (auth.Scope, bool) {
		if scope := scopeOf(agent.View(), hash); scope != "" {
			return scope, true
		}
		view, err := agent.Fresh(tokenTimeout)
		return scopeOf(view, hash), err == nil
	}
}

func scopeOf(view *cluster.View, hash auth.Hash) auth.Scope {
	for i := range view.Tokens {
		if view.Tokens[i].Hash == hash {
			return auth.Scope(view.Tokens[i].Scope)
		}
	}
	return ""
}
