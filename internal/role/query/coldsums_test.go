package query

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
)

func TestAColdSumIsCutIntoPartsThatNeedNoFurtherCut(t *testing.T) {
	const bucket, month, months = int64(5 * time.Minute), 32 * day, 6
	for _, c := range []struct {
		name            string
		prefix          string
		step, mostSteps int64
		untiled         int64 // the first so many months
		parts           int
	}{
		{"the fleet", "", 12 * bucket, 40_000, 0, 1},
		{"a prefix", "north", day, 40_000, 0, 3},
		{"many steps of many fields", "", bucket, 2048, 0, 5 * months},
		{"during a rewrite", "", day, 40_000, 4, 2},
	} {
		plan := func(from, to int64) (windows []summary.Effort) {
			sel := point.Selector{Keys: point.PrefixRange(c.prefix), From: from, To: to, Steps: (&steps{width: c.step}).span}
			for start := roundDown(from, month); start < to; start += month {
				e := summary.Window{From: start, To: start + month, Bucket: bucket}.EffortOf(sel, 32, 1<<34)
				e.Totals = e.Totals && start >= c.untiled*month
				windows = append(windows, e)
			}
			return pagesOf(windows, c.mostSteps)
		}
		parts := plan(0, months*month)
		if len(parts) != c.parts || slices.ContainsFunc(parts, func(p summary.Effort) bool { return len(plan(p.From, p.To)) != 1 }) {
			t.Errorf("%s is cut into %d parts: %+v", c.name, len(parts), parts)
		}
	}
}
