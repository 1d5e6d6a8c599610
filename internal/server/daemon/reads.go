package daemon

import (
	"github.com/veltra-grid/wattshed/internal/node"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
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
