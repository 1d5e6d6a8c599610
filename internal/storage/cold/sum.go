package cold

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
)

// PlanSum says, from the catalog alone, what a sum of a range of ids by the selector's steps would take in each window.
func PlanSum(c *catalog.Catalog, sel point.Selector, bucket int64) (plan []summary.Effort) {
	for _, segments := range windowsOf(Touched(c, sel)) {
		window := summary.Window{From: segments[0].From, To: segments[0].To, Bucket: bucket}
		effort := window.EffortOf(sel, len(segments), catalog.UsageOf(segments).Rows)
		effort.Totals = effort.Totals && !slices.ContainsFunc(segments, untiled)
		plan = append(plan, effort)
	}
	return plan
}

// Sum adds up a range of ids over retained time in which PlanSum finds totals throughout. It reports whether that time may have
// buckets that are stored whole.
func (t *Tier) Sum(c *catalog.Catalog, sel point.Selector, into *block.Sums) (unparted bool, err error) {
	erased := hidingOf(c, sel)
	unparted, err = summary.Sum(t.sources(Touched(c, sel)), sel, erased.meters(), t.readAheadOf(sel), into)
	if err == nil {
		err = erased.sumVisible(t, into)
	}
	return unparted, objstore.BlameBucket(err)
}
