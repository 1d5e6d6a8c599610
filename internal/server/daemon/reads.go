package daemon

import (
	"github.com/veltra-grid/wattshed/internal/node"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/bulkexport"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// readerOf returns the one Reader that a process's queries and exports share.
func (p *process) readerOf(n *node.Node) *query.Reader {
	if p.reader == nil {
		p.reader = query.NewReader(n.Agent.Runtime, n.Agent)
		p.reader.Within(n.Agent.Memory, n.Agent.Scheduler)
		p.reader.IsOutdated = p.hearsay.outdates
	}
	return p.reader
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
	(&bulkexport.Service{Agent: n.Agent, Reader: p.readerOf(n), Open: open, Judge: final}).Serve()
}
