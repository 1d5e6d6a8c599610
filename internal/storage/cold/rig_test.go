package cold

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/block/blocktest"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

func newLeader(r *coldtest.Rig) (*coldtest.Leader, *Keeper) {
	l := r.Lead()
	tier := NewTier(r, l, 1<<20)
	tier.minMergeRows = 1
	k := tier.NewKeeper(l, catalog.NewEditor(l, r.Rand()), nil)
	k.WantCold()
	return l, k
}

func flatten(cursor point.Cursor[point.Summaries]) (rows [][]any, err error) {
	err = block.Each(cursor, func(s *point.Summaries) error {
		for i, f := 0, s.Fields[0]; i < len(s.Times); i++ {
			rows = append(rows, []any{string(s.Meter), s.Times[i], s.Counts[i], f.Counts[i], f.Min[i], f.Max[i], f.Sum[i]})
		}
		return nil
	})
	return rows, err
}

var everything = point.Selector{From: math.MinInt64, To: math.MaxInt64}

// audit checks that the catalog's objects hold exactly the points that are cold and retained.
func audit(r *coldtest.Rig, c *catalog.Catalog) {
	r.T.Helper()
	if again, err := catalog.Decode(c.Encode()); err != nil || !bytes.Equal(again.Encode(), c.Encode()) {
		r.T.Fatalf("%s does not survive encoding: %v", c.Encode(), err)
	}
	tier, width := NewTier(r, r.Objects, 1<<20), int64(r.Config.ColdBucket)
	want, _ := flatten(blocktest.Summarize(r.Written(c.RetainedFrom, c.Below), width))
	cursors := []point.Cursor[point.Summaries]{tier.Summaries(c, everything)}
	if r.Config.KeepRaw {
		cursors = append(cursors, blocktest.Summarize(tier.Raw(c, everything), width))
	}
	for _, cursor := range cursors {
		if got, err := flatten(cursor); err != nil || !reflect.DeepEqual(got, want) {
			r.T.Fatalf("at %v the cold tier has %d rows (%v), and should have %d", r.Elapsed(), len(got), err, len(want))
		}
	}
	listed := point.Selector{Meters: []string{"m0000", "m0002"}, To: math.MaxInt64}
	want = slices.DeleteFunc(want, func(row []any) bool { return !slices.Contains(listed.Meters, row[0].(string)) })
	if got, err := flatten(tier.Summaries(c, listed)); err != nil || !reflect.DeepEqual(got, want) {
		r.T.Fatalf("at %v two meters have %d cold rows (%v), and should have %d", r.Elapsed(), len(got), err, len(want))
	}
	if c.Below > max(0, r.Floor()) {
		r.T.Fatalf("at %v open time is cold", r.Elapsed())
	}
}

// auditBucket checks that the bucket holds what the catalog names, and no more.
func auditBucket(r *coldtest.Rig) {
	r.T.Helper()
	reports, err := backup.NewArchive(r, r.Objects).Check(true)
	if len(r.Names()) == 0 {
		reports = append(reports, backup.GroupReport{}) // A group whose data has all expired leaves no folder.
	}
	if err != nil || len(reports) != 1 || len(reports[0].Problems) > 0 || reports[0].Unlisted > 0 || reports[0].Usage != r.Applied.Usage() {
		r.T.Fatalf("the check gave %+v and %v for %+v", reports, err, r.Applied.Usage())
	}
	for _, name := range r.Names() {
		if o, _ := objstore.ParseName(name); o.Manifest && o.Revision < r.Applied.Edition || !o.Manifest && !r.Applied.InBucket(o.Owner) {
			r.T.Fatalf("%s was not swept", name)
		}
	}
}

// settle lets the wait for rivals, the grace period and a sweep pass while no data ages.
func settle(r *coldtest.Rig, k *Keeper) {
	r.T.Helper()
	r.Config.HotRetention, r.Config.ColdRetention = r.Config.HotRetention+day, r.Config.ColdRetention+day
	r.MustRun(k, agesOf(&r.Config).wait+4*time.Hour, 15*time.Minute)
}
