package cold

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// borrowFrom restores the rig's group from a bucket. It returns the first catalog, and the step that renews its loans.
func (r *rig) borrowFrom(source bucket.Bucket) (*catalog.Catalog, func()) {
	r.t.Helper()
	l, k := r.newLeader()
	k.tier.Open = func(string) (bucket.Bucket, error) { return source, nil }
	plan, err := NewTier(r, source, 0).PlanRestore("source", "", math.MaxInt64)
	if err != nil {
		r.t.Fatal(err)
	}
	image, err := k.tier.OpenImage(plan.Origins[1])
	if err != nil || len(image.First.Segments) == 0 {
		r.t.Fatalf("the group borrows no segment: %v", err)
	}
	loans := &Loans{Tier: k.tier, Group: l}
	return image.First, func() {
		if err := loans.Renew(image.First, "source", image.AllCopies(), plan.Origins[1].Manifest); err != nil {
			r.t.Fatal(err)
		}
	}
}

// missingFrom returns the segments of a catalog that a bucket lacks.
func (r *rig) missingFrom(b bucket.Bucket, c *catalog.Catalog) []segment {
	held, err := NewTier(r, b, 0).inventoryOf(Folder(clusterID, uint32(1)))
	if err != nil {
		r.t.Fatal(err)
	}
	return slices.DeleteFunc(slices.Clone(c.Segments), func(s segment) bool { return held.bytes[s.Name] > 0 })
}

func TestALoanKeepsExpiredSegmentsForAsLongAsItIsRenewed(t *testing.T) {
	t.Parallel()
	r := newRig(t, time.Minute)
	r.quietFrom = origin + int64(time.Hour)
	_, k := r.newLeader()
	r.mustRun(k, 3*time.Hour, time.Minute)
	borrowed, renew := r.borrowFrom(r.bucket)
	before := r.objects()
	if renew(); !slices.Equal(r.objects(), before) {
		t.Error("a source that is still was written")
	}
	for range 3 * 24 * 6 {
		r.mustRun(k, 10*time.Minute, 10*time.Minute)
		renew()
	}
	r.mustRun(k, day-time.Hour, 10*time.Minute)
	if missing, problems := r.missingFrom(r.bucket, borrowed), k.Health().Problems(); len(missing) > 0 || len(problems) != 1 {
		t.Errorf("the source has deleted %v, and says %v", missing, problems)
	}
	if r.mustRun(k, loanRenewal+3*time.Hour, 10*time.Minute); len(r.objects()) > 0 || len(k.Health().Problems()) > 0 {
		t.Errorf("%v outlived the loan, and the source says %v", r.objects(), k.Health().Problems())
	}
}

func TestADamagedLoanKeepsEverySegment(t *testing.T) {
	t.Parallel()
	r := newMergingRig(t)
	_, k := r.newLeader()
	r.mustRun(k, 30*time.Second, time.Second)
	borrowed, renew := r.borrowFrom(r.bucket)
	r.mustRun(k, time.Second, time.Second)
	renew()
	r.put(r.objects()[slices.IndexFunc(r.objects(), func(name string) bool { return strings.Contains(name, loanPrefix) })], []byte("garbled"))
	if r.mustRun(k, 250*time.Second, time.Second); len(r.missingFrom(r.bucket, borrowed)) > 0 {
		t.Errorf("the source has deleted %v", r.missingFrom(r.bucket, borrowed))
	}
}

func TestPruningKeepsWhatARestoredClusterBorrows(t *testing.T) {
	t.Parallel()
	r, target := newMergingRig(t), membucket.New()
	r.quietFrom = origin + int64(5*time.Second)
	g := r.backingUpTo(target)
	r.mustRun(g.keeper, 28*time.Second, time.Second)
	g.backUp()
	borrowed, renew := r.borrowFrom(target)
	r.mustRun(g.keeper, 250*time.Second, time.Second)
	for range 4 {
		g.backUp()
		renew()
	}
	if missing := r.missingFrom(target, borrowed); len(missing) > 0 {
		t.Errorf("pruning has deleted %v", missing)
	}
	r.now += int64(loanTerm)
	if g.backUp(); len(r.missingFrom(target, borrowed)) < len(borrowed.Segments) {
		t.Error("a segment outlived the loan")
	}
}

func TestASourcesSlowClocksEndNoLoan(t *testing.T) {
	t.Parallel()
	r, target := newMergingRig(t), membucket.New()
	r.quietFrom = origin + int64(5*time.Second)
	g := r.backingUpTo(target)
	r.mustRun(g.keeper, 28*time.Second, time.Second)
	g.backUp()
	borrowed, renew := r.borrowFrom(target)
	r.mustRun(g.keeper, 250*time.Second, time.Second)
	g.backUp()
	renew()
	for _, ahead := range []time.Duration{-2 * day, 0, 0} {
		g.ahead = int64(ahead)
		g.backUp()
	}
	if missing := r.missingFrom(target, borrowed); len(missing) > 0 {
		t.Errorf("pruning has deleted %v", missing)
	}
}

func TestARestoreOfAnEarlierBackupKeepsItOrIsRefused(t *testing.T) {
	target := membucket.New()
	g := newRig(t, time.Second).backingUpTo(target)
	tier, first := NewTier(g, target, 0), g.backUp()
	plan := func(asOf int64) *Plan {
		t.Helper()
		p, err := tier.PlanRestore("", "", asOf)
		if err != nil || p.Until != asOf || len(p.Lacks) > 0 {
			t.Fatalf("the backup is not whole: %v", err)
		}
		return p
	}
	second := g.backUp()
	tooSlow := plan(first)
	g.backUp()
	if err := tier.Borrow(plan(second), g.now); err != nil {
		t.Fatal(err)
	}
	if err := tier.Borrow(tooSlow, g.now); !errors.Is(err, ErrPruned) {
		t.Errorf("a restore of a backup that was pruned gives %v", err)
	}
	g.backUp()
	g.backUp()
	plan(second)
	g.now += int64(loanTerm)
	g.backUp()
	if _, err := tier.PlanRestore("", "", second); !errors.Is(err, errTooLate) {
		t.Errorf("after the loan, a restore gives %v", err)
	}
}

func TestARestoreOfTheNewestBackupKeepsItOrIsRefused(t *testing.T) {
	for _, inTime := range []bool{true, false} {
		target := membucket.New()
		g := newRig(t, time.Second).backingUpTo(target)
		tier, began := NewTier(g, target, 0), g.backUp()
		plan, err := tier.PlanRestore("", "", math.MaxInt64)
		if err == nil && inTime {
			err = tier.Borrow(plan, g.now)
		}
		if err != nil {
			t.Fatal(err)
		}
		g.backUp()
		g.backUp()
		if !inTime {
			if err := tier.Borrow(plan, g.now); !errors.Is(err, ErrPruned) {
				t.Errorf("a restore of a backup that was pruned gives %v", err)
			}
		} else if left, err := tier.PlanRestore("", "", began); err != nil || len(left.Lacks) > 0 {
			t.Errorf("the backup that is being restored gives %+v and %v", left, err)
		}
	}
}
