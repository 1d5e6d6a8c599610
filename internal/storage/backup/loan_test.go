package backup

import (
	"errors"
	"fmt"
	"math"
	"reflect"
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

const borrowerID = "00000000000000c2"

// borrowFrom restores the rig's group from a bucket. It returns the first catalog, and the step that releases its loans.
func borrowFrom(r *coldtest.Rig, source bucket.Bucket) (*catalog.Catalog, func()) {
	r.T.Helper()
	archive := NewArchive(r, source)
	plan, err := archive.PlanRestore("source", "", math.MaxInt64)
	if err == nil {
		err = archive.Borrow(plan, borrowerID, catalog.Loan{})
	}
	if err != nil {
		r.T.Fatal(err)
	}
	open := func() *Image {
		image, err := OpenImage(opening(r.Lead(), source), plan.Origins[1])
		if err != nil || len(image.First.Segments) == 0 {
			r.T.Fatalf("the group borrows no segment: %v", err)
		}
		return image
	}
	return open().First, func() {
		open() // A replica may need the manifest until then.
		if err := archive.Return(plan, borrowerID); err != nil {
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

func TestALoanKeepsExpiredSegmentsUntilItIsReleased(t *testing.T) {
	t.Parallel()
	r := coldtest.New(t, time.Minute)
	r.QuietFrom = coldtest.Origin + int64(time.Hour)
	k := newKeeper(r)
	r.MustRun(k, 3*time.Hour, time.Minute)
	borrowed, release := borrowFrom(r, r.Objects)
	r.MustRun(k, day, 10*time.Minute)
	r.MustRun(k, 400*day, day)
	if missing, problems := missingFrom(r, r.Objects, borrowed), k.Health().Problems(); len(missing) > 0 || len(problems) != 1 || !strings.Contains(problems[0].Message, borrowerID) {
		t.Errorf("the source has deleted %v, and says %v", missing, problems)
	}
	release()
	if r.MustRun(k, 3*time.Hour, 10*time.Minute); len(r.Names()) > 0 || len(k.Health().Problems()) > 0 {
		t.Errorf("%v outlived the loan, and the source says %v", r.Names(), k.Health().Problems())
	}
}

func TestTheDatedLoanOfAnEarlierReleaseStandsAndIsListed(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	k := newKeeper(r)
	r.MustRun(k, 30*time.Second, time.Second)
	borrowed := r.Applied
	name := fmt.Sprintf("%s/1%s%d-%s", coldtest.ClusterID, objstore.LoanPrefix, r.Clock, borrowerID)
	r.PutObject(name, (&catalog.Loan{Objects: catalog.Names(borrowed.Segments)}).Encode())
	if r.MustRun(k, 250*time.Second, time.Second); len(missingFrom(r, r.Objects, borrowed)) > 0 {
		t.Errorf("the source has deleted %v", missingFrom(r, r.Objects, borrowed))
	}
	if listed, err := NewArchive(r, r.Objects).Borrowers(); err != nil || !reflect.DeepEqual(listed, []Borrower{{Cluster: borrowerID, Loans: []string{name}}}) {
		t.Errorf("the bucket lists %+v and %v", listed, err)
	}
}

func TestADamagedLoanKeepsEverySegment(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	k := newKeeper(r)
	r.MustRun(k, 30*time.Second, time.Second)
	borrowed, _ := borrowFrom(r, r.Objects)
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
	borrowed, release := borrowFrom(r, target)
	r.MustRun(g.keeper, 250*time.Second, time.Second)
	for range 4 {
		r.Clock += int64(month)
		g.backUp()
	}
	if missing := missingFrom(r, target, borrowed); len(missing) > 0 {
		t.Errorf("pruning has deleted %v", missing)
	}
	release()
	if g.backUp(); len(missingFrom(r, target, borrowed)) < len(borrowed.Segments) {
		t.Error("a segment outlived the loan")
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
	if err := archive.Borrow(plan(second), borrowerID, catalog.Loan{}); err != nil {
		t.Fatal(err)
	}
	if err := archive.Borrow(tooSlow, "00000000000000c3", catalog.Loan{}); !errors.Is(err, ErrPruned) {
		t.Errorf("a restore of a backup that was pruned gives %v", err)
	}
	g.backUp()
	g.backUp()
	plan(second)
	if err := archive.Return(plan(second), borrowerID); err != nil {
		t.Fatal(err)
	}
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
			err = archive.Borrow(plan, borrowerID, catalog.Loan{})
		}
		if err != nil {
			t.Fatal(err)
		}
		g.backUp()
		g.backUp()
		if !inTime {
			if err := archive.Borrow(plan, borrowerID, catalog.Loan{}); !errors.Is(err, ErrPruned) {
				t.Errorf("a restore of a backup that was pruned gives %v", err)
			}
		} else if left, err := archive.PlanRestore("", "", began); err != nil || len(left.Lacks) > 0 {
			t.Errorf("the backup that is being restored gives %+v and %v", left, err)
		}
	}
}
