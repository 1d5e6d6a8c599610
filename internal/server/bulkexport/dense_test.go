package bulkexport

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

func TestOneBucketThatIsTooLargeForAFileIsCutAndNeverCountedTwice(t *testing.T) {
	rng, points := rand.New(rand.NewPCG(1, 1)), make([]querytest.Point, 300_000)
	for i := range points {
		points[i] = querytest.Point{Meter: "a", Time: day + int64(i), Values: querytest.Values(rng.Float64(), rng.Float64(), rng.Float64())}
	}
	c := querytest.New(querytest.Settings(5*time.Minute), querytest.Timeline(rng, 1, []string{"a"}), points)
	reader, objects := query.NewReader(querytest.Unhurried{}, c), membucket.New()
	// export writes the part, checks it, and leaves only its first file.
	export := func() error {
		j, next := new(job[partState]), day
		if err := (&chain{part{Name: "p", Export: "e", From: day, To: 2 * day}, folder{objects}, reader, j, 1}).write(t.Context()); err != nil {
			return err
		}
		for i, file := range j.state.Files {
			for _, row := range must(parquet.Read[exported](object{folder{objects}, file.Path}, file.Bytes)) {
				if next++; row.Time != next-1 {
					t.Fatalf("%s has a row at %d in place of %d", file.Path, row.Time, next-1)
				}
			}
			if i > 0 {
				must(0, objects.Delete(file.Path))
			}
		}
		if len(j.state.Files) < 2 || next != day+int64(len(points)) {
			t.Fatalf("%d rows are in %+v", next-day, j.state.Files)
		}
		return nil
	}
	must(0, export())
	c.Current.Clock.Time = 2*day + int64(c.Current.Settings.HotRetention) // so reads begin at whole buckets
	must(0, export())
	c.SetTiers(querytest.Tiers{ColdBelow: 2 * day})
	if err := export(); rpc.CodeOf(err) != rpc.Conflict {
		t.Errorf("after a bucket that is partly exported has become a summary: %v", err)
	}
}
