package backup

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
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// borrowFrom restores the rig's group from a bucket. It returns the first catalog, and the step that renews its loans.
func borrowFrom(r *coldtest.Rig, source bucket.Bucket) (*catalog.Catalog, func()) {
	r.T.Helper()
	l := r.Lead()
	own := opening(l, source)
	plan, err := NewArchive(r, source).PlanRestore("source", "", math.MaxInt64)
	if err != nil {
		r.T.Fatal(err)
	}
	image, err := OpenImage(own, plan.Origins[1])
	if err != nil || len(image.First.Segments) == 0 {
		r.T.Fatalf("the group borrows no segment: %v", err)
	}
	loans := &Loans{Store: own, Group: l}
	return image.First, func() {
		if err := loans.Renew(image.First, "source", image.AllCopies(), plan.Origins[1].Manifest); err != nil {
			r.T.Fatal(err)
		}
	}
}

// missingFrom returns the segments of a catalog that a bucket lacks.
func missingFrom(r *coldtest.Rig, b bucket.Bucket, c *catalog.Catalog) []catalog.Segment {
	held, err := NewArchive(r, b).InventoryOf(objstore.Folder(coldtest.ClusterID, uint32(1)))
	if err != nil {
		r.T.Fatal(err)
	}
	return slices.DeleteFunc(slices.Clone(c.Segments), func(s catalog.Segment) bool { return held.Bytes[s.Name] > 0 })
}

func TestALoanKeepsExpiredSegmentsForAsLongAsItIsRenewed(t *testing.T) {
	t.Parallel()
	r := coldtest.New(t, time.Minute)
	r.QuietFrom = coldtest.Origin + int64(time.Hour)
	k := newKeeper(r)
	r.MustRun(k, 3*time.Hour, time.Minute)
	borrowed, renew := borrowFrom(r, r.Objects)
	before := r.Names()
	if renew(); !slices.Equal(r.Names(), before) {
		t.Error("a source that is still was written")
	}
	for range 3 * 24 * 6 {
		r.MustRun(k, 10*time.Minute, 10*time.Minute)
		renew()
	}
	r.MustRun(k, day-time.Hour, 10*time.Minute)
	if missing, problems := missingFrom(r, r.Objects, borrowed), k.Health().Problems(); len(missing) > 0 || len(problems) != 1 {
		t.Errorf("the source has deleted %v, and says %v", missing, problems)
	}
	if r.MustRun(k, loanRenewal+3*time.Hour, 10*time.Minute); len(r.Names()) > 0 || len(k.Health().Problems()) > 0 {
		t.Errorf("%v outlived the loan, and the source says %v", r.Names(), k.Health().Problems())
	}
}

func TestADamagedLoanKeepsEverySegment(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	k := newKeeper(r)
	r.MustRun(k, 30*time.Second, time.Second)
	borrowed, renew := borrowFrom(r, r.Objects)
	r.MustRun(k, time.Second, time.Second)
	renew()
	r.PutObject(r.Names()[slices.IndexFunc(r.Names(), func(name string) bool { return strings.Contains(name, objstore.LoanPrefix) })], []byte("garbled"))
	if r.MustRun(k, 250*time.Second, time.Second); len(missingFrom(r, r.Objects, borrowed)) > 0 {
		t.Errorf("the source has deleted %v", missingFrom(r, r.Objects, borrowed))
	}
}

func TestPruningKeepsWhatARestoredClusterBorrows(t *testing.T) {
	t.Parallel()
	r, target := coldtest.NewMerging(t), membucket.New()
	r.QuietFrom = coldtest.Origin + int64(5*time.Second)
	g := backingUpTo(r, target)
	r.MustRun(g.keeper, 28*time.Second, time.Second)
	g.backUp()
	borrowed, renew := borrowFrom(r, target)
	r.MustRun(g.keeper, 250*time.Second, time.Second)
	for range 4 {
		g.backUp()
		renew()
	}
	if missing := missingFrom(r, target, borrowed); len(missing) > 0 {
		t.Errorf("pruning has deleted %v", missing)
	}
	r.Clock += int64(loanTerm)
	if g.backUp(); len(missingFrom(r, target, borrowed)) < len(borrowed.Segments) {
		t.Error("a segment outlived the loan")
	}
}

func TestASourcesSlowClocksEndNoLoan(t *testing.T) {
	t.Parallel()
	r, target := coldtest.NewMerging(t), membucket.New()
	r.QuietFrom = coldtest.Origin + int64(5*time.Second)
	g := backingUpTo(r, target)
	r.MustRun(g.keeper, 28*time.Second, time.Second)
	g.backUp()
	borrowed, renew := borrowFrom(r, target)
	r.MustRun(g.keeper, 250*time.Second, time.Second)
	g.backUp()
	renew()
	for _, ahead := range []time.Duration{-2 * day, 0, 0} {
		g.Ahead = int64(ahead)
		g.backUp()
	}
	if missing := missingFrom(r, target, borrowed); len(missing) > 0 {
		t.Errorf("pruning has deleted %v", missing)
	}
}

func TestARestoreOfAnEarlierBackupKeepsItOrIsRefused(t *testing.T) {
	target := membucket.New()
	g := backingUpTo(coldtest.New(t, time.Second), target)
	archive, first := NewArchive(g, target), g.backUp()
	plan := func(asOf int64) *Plan {
		t.Helper()
		p, err := archive.PlanRestore("", "", asOf)
		if err != nil || p.Until != asOf || len(p.Lacks) > 0 {
			t.Fatalf("the backup is not whole: %v", err)
		}
		return p
	}
	second := g.backUp()
	tooSlow := plan(first)
	g.backUp()
	if err := archive.Borrow(plan(second), g.Clock); err != nil {
		t.Fatal(err)
	}
	if err := archive.Borrow(tooSlow, g.Clock); !errors.Is(err, ErrPruned) {
		t.Errorf("a restore of a backup that was pruned gives %v", err)
	}
	g.backUp()
	g.backUp()
	plan(second)
	g.Clock += int64(loanTerm)
	g.backUp()
	if _, err := archive.PlanRestore("", "", second); !errors.Is(err, errTooLate) {
		t.Errorf("after the loan, a restore gives %v", err)
	}
}

func TestARestoreOfTheNewestBackupKeepsItOrIsRefused(t *testing.T) {
	for _, inTime := range []bool{true, false} {
		target := membucket.New()
		g := backingUpTo(coldtest.New(t, time.Second), target)
		archive, began := NewArchive(g, target), g.backUp()
		plan, err := archive.PlanRestore("", "", math.MaxInt64)
		if err == nil && inTime {
			err = archive.Borrow(plan, g.Clock)
		}
		if err != nil {
			t.Fatal(err)
		}
		g.backUp()
		g.backUp()
		if !inTime {
			if err := archive.Borrow(plan, g.Clock); !errors.Is(err, ErrPruned) {
				t.Errorf("a restore of a backup that was pruned gives %v", err)
			}
		} else if left, err := archive.PlanRestore("", "", began); err != nil || len(left.Lacks) > 0 {
			t.Errorf("the backup that is being restored gives %+v and %v", left, err)
		}
	}
}
