package cold

import (
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
)

// countedReads is a bucket that counts its reads.
type countedReads struct {
	bucket.Bucket
	reads atomic.Int64
}

func (b *countedReads) ReadAt(name string, p []byte, offset int64) error {
	b.reads.Add(1)
	return b.Bucket.ReadAt(name, p, offset)
}

func TestUnpurgedMetersCostNoRequestsOfTheirOwn(t *testing.T) {
	const second, erased = int64(time.Second), 2000
	r := coldtest.NewMerging(t)
	r.Meters = 10_000
	_, keeper := newLeader(r)
	r.MustRun(keeper, 55*time.Second, time.Second)
	before := r.Applied
	for meter := range erased {
		from := coldtest.Origin + (1+r.Rng.Int64N(15))*second
		erase(r, fmt.Sprintf("m%04d", meter*7919%r.Meters), from, from+(1+r.Rng.Int64N(15))*second)
	}
	all := point.Selector{To: r.Applied.Below, Fields: 1, Parts: true}
	stepped, newest := all, all
	stepped.Steps, newest.Newest = func(int64) (start, end int64) { return 0, math.MaxInt64 }, true
	scan := func(sel point.Selector) coldRead {
		return func(tier *Tier, c *catalog.Catalog) error {
			return block.Each(tier.Summaries(c, sel), func(*point.Summaries) error { return nil })
		}
	}
	for name, read := range map[string]coldRead{
		"buckets": scan(all), "steps": scan(stepped), "newest": scan(newest),
		"points": func(tier *Tier, c *catalog.Catalog) error {
			return block.Each(tier.Raw(c, all), func(*point.Series) error { return nil })
		},
		"sum": func(tier *Tier, c *catalog.Catalog) error {
			_, err := tier.Sum(c, stepped, block.NewSums(1, 0, stepped.Steps, func(int) error { return nil }))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requests := func(c *catalog.Catalog) int64 {
				objects := &countedReads{Bucket: r.Objects}
				if err := read(NewTier(sched.Real{}, objects, 1<<20), c); err != nil {
					t.Fatal(err)
				}
				return objects.reads.Load()
			}
			if plain, hiding := requests(before), requests(r.Applied); hiding > 2*plain+erased/20 {
				t.Errorf("it takes %d requests, and took %d before the deletes", hiding, plain)
			}
		})
	}
}

type coldRead func(*Tier, *catalog.Catalog) error
