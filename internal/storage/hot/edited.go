package hot

import (
	"math"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
)

// EachPostedBy visits, in order, the selected points that an import or a replace has been the last to post. That includes
// those which have gone cold, as long as their posted time has not. Of a replace it gives only the values that it has set.
func (s *Snapshot) EachPostedBy(edit uint64, sel point.Selector, job *admit.Job, visit func(*block.Columns) error) error {
	var points block.Columns
	sel = s.withFields(sel)
	own := func(run *point.Series, version point.Version) error {
		if version.Edit() != edit {
			return nil
		}
		for field := range run.Values {
			if version.Replaces() && version.RankOf(field).Most != edit {
				run.Values[field] = column.NoValues(len(run.Times))
			}
		}
		points.Meter, points.Partition = run.Meter, run.Partition
		points.SetSeries(run)
		return visit(&points)
	}
	return block.Each(s.Changes(sel, point.Span{To: math.MaxInt64}, true), func(rows *point.Series) error {
		job.Yield()
		return annex.ByVersion(rows, sel.Fields, sel.Fields, own)
	})
}
