package cold

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// seeking records how many names each of the sweep's listings has given.
type seeking struct {
	bucket.Bucket
	listed []int
}

func (s *seeking) ListAfter(prefix, after string, visit func(string, int64) error) error {
	s.listed = append(s.listed, 0)
	return bucket.ListAfter(s.Bucket, prefix, after, func(name string, size int64) error {
		s.listed[len(s.listed)-1]++
		return visit(name, size)
	})
}

// withHistory returns a group with about two years of segments, whose sweeps have their default ages.
func withHistory(t *testing.T) (*coldtest.Rig, *Keeper, *seeking) {
	r := coldtest.New(t, time.Minute)
	r.Config.HotRetention, r.Config.ColdRetention, r.Interval = 7*day, 1096*day, int64(12*time.Hour)
	_, k := newLeader(r)
	watched := &seeking{Bucket: k.tier.Bucket.Bucket}
	k.tier.Bucket.Bucket = watched
	r.MustRun(k, 700*day, day)
	for len(windowsOf(r.Applied.Segments)) > 25 {
		r.MustRun(k, day, day)
	}
	r.MustRun(k, day, time.Hour)
	watched.listed = nil
	return r, k, watched
}

func TestMostSweepsListOnlyTheEndOfALongHistory(t *testing.T) {
	t.Parallel()
	r, k, watched := withHistory(t)
	for range 100 {
		changed := *r.Applied // as by the mirror
		changed.Edition, r.Applied = changed.Revision, &changed
		r.MustRun(k, 15*time.Minute, 15*time.Minute)
	}
	all := len(r.Names())
	long := len(slices.DeleteFunc(slices.Clone(watched.listed), func(names int) bool { return names < all/3 }))
	if len(watched.listed) < 40 || long > len(watched.listed)/3 {
		t.Errorf("of %d objects, the sweeps listed %v", all, watched.listed)
	}
	settle(r, k)
	auditBucket(r)
}

func TestASweepStillFindsThatAnOldSegmentIsGone(t *testing.T) {
	t.Parallel()
	r, k, _ := withHistory(t)
	k.chores = slices.DeleteFunc(k.chores, func(c chore) bool { return c.name == "scrub" })
	if err := r.Objects.Delete(objstore.LastObjectOf(r.Applied.Segments[1])); err != nil {
		t.Fatal(err)
	}
	_ = r.Run(k, k.ages.sweep+2*k.ages.grace, time.Minute) // It reports the damage.
	if !r.Applied.Segments[1].Damaged {
		t.Error("the segment is not marked")
	}
}
