package store

import (
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// bound gives each notice that names no ids, as a rebuilding leaves them, whole buckets and the ids that a group owned in its time.
func bound(notices []catalog.Notice, view *cluster.View, group timeline.GroupID) (bounded []catalog.Notice) {
	bucket := int64(view.Settings.ColdBucket)
	for _, n := range notices {
		if n.Start != "" || n.End != "" {
			bounded = append(bounded, n)
			continue
		}
		n.From, n.To = point.AlignDown(n.From, bucket), point.AlignDown(n.To+bucket-1, bucket)
		for _, p := range view.Timeline.Touching(point.Selector{From: n.From, To: n.To}) {
			if n.Start, n.End = p.Keys.Start, p.Keys.End; p.Group == group {
				bounded = append(bounded, n)
			}
		}
	}
	return bounded
}
