package store

import (
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Doubts implements query.Source. Each cause of doubt that a store can see adds its own here.
func (p *pageSource) Doubts(point.Selector) (doubts []cluster.Doubt) {
	return doubts
}
