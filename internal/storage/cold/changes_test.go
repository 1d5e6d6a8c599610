package cold

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

func noticed(notices []catalog.Notice, meter []byte, time int64) bool {
	return slices.ContainsFunc(notices, func(n catalog.Notice) bool { return n.Keys().Contains(meter) && n.From <= time && time < n.To })
}

func TestNoticesHaveEveryChangedBucketAndNoKeptOne(t *testing.T) {
	const bucket, meters, times = 4, 6, 32
	for seed := range uint64(3000) {
		rng, c := rand.New(rand.NewPCG(seed, 0)), changes{bucket: bucket}
		var held, changed [meters][times / bucket]bool
		for meter, gap, odds := 0, 1+rng.Int64N(times), rng.Float64(); meter < meters; meter++ {
			for time := rng.Int64N(gap); time < times; {
				run, differs := []int64(nil), rng.Float64() < odds
				for n := rng.IntN(3); n >= 0 && time < times; n, time = n-1, time+1+rng.Int64N(gap) {
					run, held[meter][time/bucket] = append(run, time), true
					changed[meter][time/bucket] = changed[meter][time/bucket] || differs
				}
				c.note(fmt.Append(nil, meter), run, differs)
			}
		}
		notices := c.all()
		for meter := range meters {
			for time := range int64(times) {
				if want := changed[meter][time/bucket]; held[meter][time/bucket] && noticed(notices, fmt.Append(nil, meter), time) != want {
					t.Fatalf("seed %d: meter %d has changed at %d: %t, but the notices are %v", seed, meter, time, want, notices)
				}
			}
		}
	}
}

func TestNoticesAreFewAndBounded(t *testing.T) {
	const meters = 3 * catalog.MaxNotices
	id := func(n int) []byte { return fmt.Appendf(nil, "%06d", n) }
	for every, most := range map[int]int{1: 1, 2: catalog.MaxNotices} {
		c := changes{bucket: 1}
		for meter := range meters {
			c.note(id(meter), []int64{1}, false)
			c.note(id(meter), []int64{2, 3}, meter%every == 0)
		}
		notices := c.all()
		for meter := 0; meter < meters; meter += 998 {
			if len(notices) > most || !noticed(notices, id(meter), 3) {
				t.Fatalf("%d notices are too many, or lack meter %d", len(notices), meter)
			}
		}
	}
}
