package daemon

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/node"
	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/front"
	"github.com/veltra-grid/wattshed/internal/server/intake"
)

const (
	// These bound the memory of connections if the limit on open files is high.
	maxRouterConnections, maxOtherConnections = 1 << 16, 1 << 12
	// readyEvery is how often a router looks whether it has become ready.
	readyEvery = 250 * time.Millisecond
)

var errStopping = errors.New("the node is stopping")

// A door is a node's HTTP port.
type door struct {
	stop  context.Context // ends when the process is told to stop
	queue *intake.Queue   // nil unless the node is a router
}

func (d *door) ready() error {
	if d.stop.Err() != nil {
		return errStopping
	}
	return nil
}

// writeRoutes puts the door's queue in front of the router.
func (d *door) writeRoutes(writer *router.Router, ready func() error) []api.Route {
	d.queue = intake.NewQueue(writer, cores)
	return api.WriteRoutes(d.queue, ready)
}

// connectionLimit returns the HTTP port's share of the open files. The rest are for the store and
// for connections to other nodes.
func connectionLimit(roles []cluster.Role) (int, error) {
	var files syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	switch {
	case !slices.Contains(roles, cluster.Router):
		return int(min(files.Cur/8, maxOtherConnections)), err
	case slices.Contains(roles, cluster.Store):
		return int(min(files.Cur/2, maxRouterConnections)), err
	}
	return int(min(files.Cur/4*3, maxRouterConnections)), err
}

// serve serves the routes until some time after the process is told to stop.
func (d *door) serve(p *process, n *node.Node, config NodeConfig, routes []api.Route) error {
	places, err := connectionLimit(config.Roles)
	if err != nil {
		return err
	}
	handler := api.NewHandler(routes, &p.guard, p.registry)
	port := front.Config{HTTP: p.httpServer(handler), TLS: p.serverTLS(), Places: places, Memory: n.Agent.Memory.Writes, Stop: d.stop}
	if d.queue != nil {
		// The loop cannot wait for control, so it leaves a token that this node does not know to the handler.
		known := p.knownTokens(undoubted)
		port.Recognise = handler.PlainWrites(&known)
		port.Queue, port.Cores, port.Explain = d.queue, cores, api.ExplainWrite
	}
	server, err := front.New(port)
	if err != nil {
		return err
	}
	p.collect(func(m metrics) {
		all, looped := server.Connections()
		m.gauge("http_connections", "Open connections to the HTTP port.", int64(all))
		m.gauge("http_connections_limit", "The most connections that the HTTP port keeps.", int64(places))
		if d.queue != nil {
			m.gauge("write_loop_connections", "Connections that the loop for plain writes reads.", int64(looped))
			m.gauge("writes_waiting", "Writes that wait for a processor or for the stores' credit.", int64(d.queue.Waiting()))
		}
	})
	if d.queue != nil {
		n.Agent.Endpoint.Handle(rpc.KindRouterReady, func(*rpc.Request) { server.Redeal() })
		go d.announce(n, server, config.Name)
	}
	listener, err := front.Listen(config.HTTP)
	if err != nil {
		return err
	}
	return p.serve(server.Closing(), server, listener)
}

// announce tells the other routers each time that this one becomes ready, so that they give it its share of connections.
// While it is not ready, its answers tell the clients so.
func (d *door) announce(n *node.Node, server *front.Server, name string) {
	for wasReady := false; d.stop.Err() == nil; time.Sleep(readyEvery) {
		ready := n.Ready() == nil
		server.SetReady(ready)
		server.SetPlight(n.IsRobbed(), n.IsBusy())
		if ready && !wasReady {
			for _, other := range n.Agent.View().Routers() {
				if other.Name != name {
					n.Agent.Endpoint.Send(other.Addr, rpc.KindRouterReady)
				}
			}
		}
		wasReady = ready
	}
}
