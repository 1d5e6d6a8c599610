package daemon

import (
	"github.com/veltra-grid/wattshed/internal/node"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/bulkexport"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// newReader returns a Reader whose large answers give way to the writes.
func newReader(n *node.Node) *query.Reader {
	reader := query.NewReader(n.Agent.Runtime, n.Agent)
	reader.Schedule(n.Agent.Scheduler)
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
	(&bulkexport.Service{Agent: n.Agent, Reader: newReader(n), Open: open, Judge: final}).Serve()
}
