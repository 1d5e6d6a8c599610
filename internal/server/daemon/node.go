package daemon

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/node"
	"github.com/veltra-grid/wattshed/internal/role/health"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/rpc/tcp"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/console"
)

const (
	drainTimeout = 3 * time.Second
	// nameCached is how long the name servers of Kubernetes keep an address.
	nameCached, nameLimit = 30 * time.Second, 2 * time.Minute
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
	// AccessLog, if set, is the file in which the node logs each read.
	AccessLog string
	// Drill names the drill that the node is part of, or is empty.
	Drill string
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
	// The scheduler's jobs may fill every core. Go polls the network only every 10 ms while all its
	// threads are busy, and a write would pay that at each of its steps. With one thread more, the
	// kernel runs the reader at once.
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
	p.drill = config.Drill
	reads, err := api.OpenAccessLog(config.AccessLog, p.Log)
	if err != nil {
		return fmt.Errorf("--access-log: %w", err)
	}
	if err := markDrill(config.Dir, config.Drill); err != nil {
		return err
	}
	n, err := p.startNode(ctx, config)
	if err != nil {
		return err
	}
	p.scheduler.Store(n.Agent.Scheduler)
	if n.Store != nil {
		go keepReserve(config.ReserveBytes, n.Host.Scheduler)
	}
	p.agent, p.guard.Tokens = n.Agent, p.lookUpToken
	close(p.viewRead)
	p.followRevocations(ctx)
	if n.Store != nil {
		rpc.HandleJSON(n.Agent.Endpoint, rpc.KindBucket, p.prepareBucket)
		p.serveExports(n)
		go p.watchBucket(ctx)
	}
	p.queries.Serve(n.Agent)
	go every(ctx, reviewPause, func() { p.queries.Review(p.stillValid) })
	// HTTP opens only now, so that clients go to another router while this one reads its disk.
	door := &door{stop: ctx}
	err = door.serve(p, n, config, reads.Cover(api.Audited(p.nodeRoutes(n, config.Roles, door), p.LogEnd.actions, p.LogEnd.hasRoom)))
	n.Drain(drainTimeout)
	runtime.KeepAlive(p.lock)
	return err
}

// listen opens the node's port for other nodes. With credentials it checks them, and follows their renewals.
func (p *process) listen(ctx context.Context, rt sched.Runtime, config NodeConfig) (*rpc.Endpoint, *tcp.Network, error) {
	credentials := p.guard.Credentials
	if credentials == nil {
		network, err := tcp.Listen(config.Listen, config.Advertise, nil)
		if err != nil {
			return nil, nil, err
		}
		network.Log = p.Log
		return rpc.NewEndpoint(rt, network), network, nil
	}
	if err := config.fits(credentials.Holder()); err != nil {
		return nil, nil, err
	}
	network, err := tcp.Listen(config.Listen, config.Advertise, credentials.PeerTLS())
	if err != nil {
		return nil, nil, err
	}
	network.Log, network.Vet = p.Log, p.vet
	endpoint := rpc.NewEndpoint(rt, network)
	endpoint.CheckOrders(p.checkOrder)
	go every(ctx, reviewPause, network.Review)
	go p.followCredentials(ctx, config.fits)
	return endpoint, network, nil
}

func (p *process) startNode(ctx context.Context, config NodeConfig) (*node.Node, error) {
	rt, files := sched.Real{ClockOffset: config.ClockOffset}, disk.OS(config.Dir)
	endpoint, network, err := p.listen(ctx, rt, config)
	if err != nil {
		return nil, err
	}
	identity := config.identity()
	if p.guard.Credentials != nil {
		identity.Host = p.guard.Credentials.Holder().Host()
	}
	return node.Start(node.Config{
		Identity: identity, Control: config.Control, Runtime: rt, FS: files, Boot: machineBoot(rt.Elapsed()),
		Endpoint: endpoint, Problems: p.problems, Log: p.Log, Usage: newUsageMeter(files).read,
		Machine: thisMachine(), AwaitCallers: func() { network.AwaitName(nameCached, nameLimit) },
		OpenBucket: func(url string) (bucket.Bucket, error) { return p.openBucket(url) },
		Fatal: func(err error) {
			p.Log.Error("the node cannot go on", "error", err)
			p.LogEnd.Flush()
			os.Exit(1)
		},
	})
}

// nodeRoutes starts what the roles serve over HTTP, and registers its metrics.
func (p *process) nodeRoutes(n *node.Node, roles []cluster.Role, door *door) []api.Route {
	p.collect(func(m metrics) { nodeMetrics(m, n) })
	p.collect(func(m metrics) { healthMetrics(m, n) })
	p.collect(func(m metrics) { admissionMetrics(m, n.Agent.Scheduler, n.Agent.Memory) })
	ready := func() error { return cmp.Or(door.ready(), n.Ready()) }
	routes := slices.Concat(api.ProcessRoutes(ready, p.registry),
		api.StatusRoutes(n.Status, n.Agent.View), api.LayoutRoutes(n.Agent), api.TokenRoutes(n.Agent, n.Agent.Endpoint), api.UpkeepRoutes(n.Agent), api.ColdRoutes(n.Agent),
		api.LoadRoutes(n.Agent.Load), api.ExportRoutes(n.Agent), p.queries.Track(api.LabelRoutes(n.Agent)), api.TicketRoutes(n.Agent),
		api.EditRoutes(n.Edits), api.BackupRoutes(n.Agent, n.Agent), api.ManageRoutes(n.Agent), api.QueryRoutes(n.Agent))
	if slices.Contains(roles, cluster.Control) {
		p.collect(func(m metrics) { controlMetrics(m, n.Agent.View()) })
	}
	if n.Store != nil {
		p.collect(func(m metrics) { storeMetrics(m, n.Store.Stats()) })
		routes = append(routes, p.queries.Track(api.ReplicaRoutes(n.Agent.Memory.Pages, n.Store.ReplicaScan, n.Agent.View))...)
	}
	if slices.Contains(roles, cluster.Router) {
		writer := router.New(n.Agent.Runtime, n.Agent, cores, n.Agent.Memory.Writes)
		n.ReportOn(writer)
		writer.CutOffFor = n.Probe.CutOffFor
		n.Probe.Watch(func() health.Writes { return writesOf(writer.Stats()) })
		p.collect(func(m metrics) { routerMetrics(m, writer.Stats()) })
		p.collect(func(m metrics) { stageMetrics(m, &writer.Stages) })
		routes = append(routes, api.ImportRoutes(importer.New(n.Agent))...)
		routes = slices.Concat(routes, door.writeRoutes(writer, ready), p.queries.Track(api.ReadRoutes(p.readerOf(n))), console.Routes())
	}
	return routes
}
