package query

import (
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Source is one snapshot of one group's data. A scan closes every cursor that it opens, may have two open at
// once, and never asks a tier for times on the other side of ColdBelow.
type Source interface {
	Settings() *cluster.Settings
	// ColdBelow is a multiple of the bucket. Earlier times are cold, and the rest are hot.
	ColdBelow() int64
	// RetainedFrom is a multiple of the bucket. Earlier points may have been dropped.
	RetainedFrom() int64
	Hot(point.Selector) point.Cursor[point.Series]
	// ColdSummaries is given only bounds that are multiples of the bucket.
	ColdSummaries(point.Selector) point.Cursor[point.Summaries]
	// ColdRaw is called only if the cluster keeps raw points.
	ColdRaw(point.Selector) point.Cursor[point.Series]
}
