package annex

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

func TestOnlyLargeSparsePostingsWaitForAWideMerge(t *testing.T) {
	limits := DefaultLimits(15*time.Minute, 7*24*time.Hour)
	for name, c := range map[string]struct {
		rows, bytes, closed int64
		want                int
	}{
		"a trickle":        {rows: 100, bytes: 2000, want: 16},
		"meter by meter":   {rows: 1 << 16, bytes: 2 << 16, want: 16},
		"in order of time": {rows: 1 << 16, bytes: 10 << 16, want: 64},
		"long ids":         {rows: 1 << 14, bytes: 2 << 20, want: 32},
		"long ago":         {rows: 1 << 16, bytes: 10 << 16, closed: 1000, want: 16},
	} {
		var annexes []catalog.Annex
		for at := int64(0); limits.plan(Fresh, annexes, c.closed) == nil && at < 100; at++ {
			annexes = append(annexes, catalog.Annex{Block: catalog.Block{Points: c.rows, Bytes: c.bytes}, PostedFrom: at, PostedTo: at + 1})
		}
		if len(annexes) != c.want {
			t.Errorf("%s: %d postings are merged, and %d should be", name, len(annexes), c.want)
		}
	}
}

func TestAPurgeKeepsNoNeighboursFromTheirMerge(t *testing.T) {
	limits := Limits{FanIn: 16, Period: 1000}
	var annexes []catalog.Annex
	for at := range int64(limits.FanIn) {
		annexes = append(annexes, catalog.Annex{PostedFrom: at, PostedTo: at + 1})
	}
	annexes[8] = catalog.Merged(annexes[8:9])
	if inputs := limits.plan(Fresh, annexes, 0); len(inputs) != len(annexes) {
		t.Errorf("%d of %d annexes are merged", len(inputs), len(annexes))
	}
}
