package faults

import (
	"net/http"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// loseControl kills most of control, whose members must be no stores, and recovers it on the rest. A store then dies
// too, so that writes need a horizon.
func (b *breaker) loseControl() string {
	members := b.any(cluster.Control, b.Cluster.Controls)
	lost := b.kill(members[:len(members)/2+1]...)
	request := cluster.RecoverRequest{Groups: []timeline.GroupID{cluster.ControlGroup}}
	b.must(b.await(time.Minute, func() error { return b.manage(http.MethodPost, "/v1/recover", request, new(cluster.Recovery)) }))
	return lost + ", and then " + b.kill(b.any(cluster.Store, 1)...)
}
