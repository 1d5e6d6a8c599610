package member

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// Load returns what the control leader has seen of the load in the last span of time.
func (a *Agent) Load(span time.Duration) (*cluster.LoadHistory, error) {
	return callControl[*cluster.LoadHistory](a, rpc.KindLoad, statusTimeout, span)
}
