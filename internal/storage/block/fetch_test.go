package block

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// These files are in no page cache, so each Prefetch stops at an index page and must later go on from the same place.
func TestAScanThatWasPrefetchedLosesNoRow(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 1))
	rows := randomRows(rng, 60_000, 8)
	file := encodeRows(t, rows, rng)
	for range 40 {
		r, sel := readerOf[point.Series](t, file), randomSelector(rng, rows)
		got, err := collect(Merge(r.Scan(sel), &pieces{}))
		if want := selected(rows, sel); err != nil || r.levels < 2 || !slices.Equal(got, want) {
			t.Fatalf("%+v gave %d rows and %v, and should give %d", sel, len(got), err, len(want))
		}
	}
}
