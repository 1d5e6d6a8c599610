package cold

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/block/blocktest"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
)

// untile makes every segment what an earlier release would have written. The oldest window keeps its buckets whole.
func untile(r *coldtest.Rig) {
	old := *r.Applied
	old.Segments, old.Merging = slices.Clone(old.Segments), slices.Clone(old.Merging)
	l := &objstore.Labour{Store: objstore.New(r, r.Objects)}
	for _, segments := range [][]segment{old.Segments, old.Merging} {
		for i := range segments {
			s, summarize := &segments[i], blocktest.SummarizeParts
			if s.From == old.Segments[0].From {
				summarize = blocktest.Summarize
			}
			points, _ := objstore.OpenFile[point.Series](r.Objects, *s, block.NewCache(1<<20))
			s.Salt = 0
			err := l.PutFile(objstore.FileOf[point.Summaries](*s), func() error { return nil }, func(out io.Writer) error {
				info, err := blocktest.WriteLegacy(out, summarize(r.Written(s.From, s.To), int64(r.Config.ColdBucket)), s.Keys())
				s.Tiled, s.Rows, s.SummaryBytes = false, info.Rows, info.Size
				return err
			})
			if err == nil && s.RawBytes > 0 {
				err = l.PutFile(objstore.FileOf[point.Series](*s), func() error { return nil }, func(out io.Writer) error {
					info, err := objstore.WriteAll(points.Scan(everything), points.Info().Fields)(out)
					s.RawBytes = info.Size
					return err
				})
			}
			if err != nil {
				r.T.Fatal(err)
			}
		}
	}
	r.Applied = &old
}

// stepUnderBriefLeader runs a leader that is deposed at some call, and whose failures are therefore expected.
func stepUnderBriefLeader(r *coldtest.Rig, calls int) {
	l, k := newLeader(r)
	l.Before = func(string) error {
		if calls--; calls < 0 {
			return errors.New("deposed")
		}
		return nil
	}
	r.Seal()
	_, _ = k.Step()
}

func TestSegmentsOfEarlierReleasesAreRewrittenUnderLeadersThatFailAnywhere(t *testing.T) {
	t.Parallel()
	r := coldtest.New(t, time.Second)
	r.Config, r.Interval, r.Meters = cluster.DefaultSettings(), int64(97*time.Minute), 6
	r.Config.Fields, r.Config.KeepRaw = []string{"load"}, true
	_, k := newLeader(r)
	r.MustRun(k, 50*day, 6*time.Hour)
	// The upgrade comes in the middle of a merge, whose window then has segments of both kinds.
	for len(r.Applied.Merging) < 2 {
		r.Clock += int64(6 * time.Hour)
		stepUnderBriefLeader(r, 1e6)
	}
	untile(r)
	sel := point.Selector{To: r.Applied.Below, Steps: func(int64) (int64, int64) { return 0, 1 << 62 }}
	hasTotals := func(e summary.Effort) bool { return e.Totals }
	if slices.ContainsFunc(PlanSum(r.Applied, sel, int64(r.Config.ColdBucket)), hasTotals) {
		t.Fatal("a sum expects totals of untiled segments")
	}
	for leaders := 0; slices.ContainsFunc(r.Applied.Segments, untiled); leaders++ {
		if audit(r, r.Applied); leaders > 500 {
			t.Fatalf("the rewrite does not end: %+v", r.Applied.Segments)
		}
		r.Clock += int64(time.Hour)
		stepUnderBriefLeader(r, r.Rng.IntN(1<<(3+r.Rng.IntN(7))))
	}
	audit(r, r.Applied)
	sel.To = r.Applied.Below
	sums := block.NewSums(1, 0, sel.Steps, func(int) error { return nil })
	if unparted, err := NewTier(r, r.Objects, 1<<20).Sum(r.Applied, sel, sums); err != nil || !unparted || sums.At(0).Count != r.Applied.Usage().Points {
		t.Errorf("the sum has %d of %d points, and says %v of whole buckets: %v", sums.At(0).Count, r.Applied.Usage().Points, unparted, err)
	}
	_, k = newLeader(r)
	r.Config.HotRetention += 3 * day
	settle(r, k)
	auditBucket(r)
}
