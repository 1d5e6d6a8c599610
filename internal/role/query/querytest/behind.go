package querytest

import (
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
)

type behind struct {
	*Cluster
	view    atomic.Pointer[cluster.View]
	failure error
}

// Behind returns the agent of a router that has an old view until it asks beyond that one's horizon. It then catches up, unless it
// is given a failure.
func Behind(c *Cluster, old *cluster.View, failure error) query.Agent {
	b := &behind{Cluster: c, failure: failure}
	b.view.Store(old)
	return b
}

// View implements query.Agent.
func (b *behind) View() *cluster.View { return b.view.Load() }

// Covering implements query.Agent.
func (b *behind) Covering(sel point.Selector, _ time.Duration) (*cluster.View, error) {
	if sel.To <= b.View().Horizon() {
		return b.View(), nil
	}
	if b.failure == nil {
		b.view.Store(b.Current)
	}
	return b.View(), b.failure
}
