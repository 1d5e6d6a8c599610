package daemon

import (
	"github.com/veltra-grid/wattshed/internal/node"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/bulkexport"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// newReader returns a Reader whose large answers give way to the writes: in the store's scheduler if the node has one.
func newReader(n *node.Node, writer *router.Router, cores int) *query.Reader {
	reader := query.NewReader(n.Agent.Runtime, n.Agent)
	if n.Store != nil {
		reader.Schedule(n.Host.Scheduler)
		return reader
	}
	machine := sched.Machine{Cores: cores, Idle: newIdleMeter(), Writes: func() int64 { return writer.Stats().Accepted }}
	reader.Schedule(sched.NewScheduler(n.Agent.Runtime, machine))
	return reader
}

// serveExports makes a store do its share of exports.
func (p *process) serveExports(n *node.Node) {
	const keptClients = 8
	clients := block.NewLRU[string, service](keptClients)
	open := func(url string, create bool) (bucket.Bucket, error) {
		objects, err := clients.Get(url, func() (service, int64, error) {
			objects, err := p.openBucket(url)
			return objects, 1, err
		})
		if err != nil {
			return nil, rpc.Errorf(rpc.Invalid, "%v", err)
		}
		if create {
			err = objects.Create()
		}
		return objects, err
	}
	(&bulkexport.Service{Agent: n.Agent, Reader: newReader(n, nil, cores), Open: open, Judge: final}).Serve()
}
