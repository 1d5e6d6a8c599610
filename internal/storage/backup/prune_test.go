package backup

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// gapped is a leader whose group has some known losses.
type gapped struct {
	*coldtest.Leader
	keeper *cold.Keeper
	own    *objstore.Store
	editor *catalog.Editor
	losses []cluster.KnownLoss

	mayFailToPrune bool
	keep           time.Duration // a second, if it is 0
}

func backingUpTo(r *coldtest.Rig, target bucket.Bucket) *gapped {
	if err := Mark(target, coldtest.ClusterID, r.Site); err != nil {
		r.T.Fatal(err)
	}
	l := r.Lead()
	editor := catalog.NewEditor(l, r.Rand())
	return &gapped{Leader: l, own: opening(l, target), editor: editor, keeper: cold.NewTier(r, l, 1<<20).NewKeeper(l, editor, nil)}
}

// nextBackup returns the work for a backup of the one group, a minute after the last.
func (g *gapped) nextBackup() *Job {
	g.Clock += int64(time.Minute)
	b := &Job{GroupID: 1, Group: g.Leader, Own: g.own, Editor: g.editor, Snapshot: g.SealedSnapshot, Stopped: func() error { return nil }}
	b.Unspoilt, b.KeepSchemes = b.Stopped, func() error { return nil }
	b.Request = cluster.BackupRequest{ID: fmt.Sprint(g.Rand()), Began: g.Clock + max(0, g.Ahead), Groups: []timeline.GroupID{1}, Keep: cmp.Or(g.keep, time.Second)}
	b.Portrait = func() (*cluster.Portrait, error) {
		p := &cluster.Portrait{Settings: g.Config, Past: g.View.Past}
		p.AddLosses(1, g.losses...)
		return p, nil
	}
	return b
}

// backUp takes all the steps of the next backup, and returns when it began.
func (g *gapped) backUp() int64 {
	g.T.Helper()
	b := g.nextBackup()
	err := b.Copy()
	b.Request.Parts = map[timeline.GroupID]cluster.BackupPart{1: b.Part}
	if err == nil {
		err = b.Record()
	}
	if err == nil {
		if failure := b.Prune(); !g.mayFailToPrune {
			err = failure
		}
	}
	if err != nil {
		g.T.Fatal(err)
	}
	return g.Clock
}

func TestPruningLeavesNoVersions(t *testing.T) {
	target := &coldtest.Versioned{Bucket: membucket.New()}
	g := backingUpTo(coldtest.New(t, time.Second), target)
	for range 4 {
		g.backUp()
	}
	// Two backups have gone, each with a record, a manifest and a tail.
	if len(withPoints(target.Deleted)) != 6 || len(target.Hidden) > 0 {
		t.Errorf("of %v, the bucket keeps versions of %v", target.Deleted, target.Hidden)
	}
}

func TestVersionsThatALockKeptGoWithALaterBackup(t *testing.T) {
	target := &coldtest.Versioned{Bucket: membucket.New(), Locked: true}
	g := backingUpTo(coldtest.New(t, time.Second), target)
	g.mayFailToPrune = true
	for range 4 {
		g.backUp()
	}
	target.Locked = false
	if g.backUp(); len(withPoints(target.Deleted)) != 9 || len(target.Hidden) > 0 {
		t.Errorf("of %v, the bucket keeps versions of %v", target.Deleted, target.Hidden)
	}
}

func TestTheNextBackupLeavesTheVersionsOfABucketThatWasEmptied(t *testing.T) {
	target := &coldtest.Versioned{Bucket: membucket.New()}
	g := backingUpTo(coldtest.New(t, time.Second), target)
	g.backUp()
	_ = target.List(coldtest.ClusterID, func(name string, _ int64) error { return target.Delete(name) })
	if g.backUp(); len(withPoints(target.Hidden)) != 3 {
		t.Errorf("of %v, the bucket keeps versions of %v", target.Deleted, target.Hidden)
	}
}

func TestABackupIntoAnEmptiedBucketIsStillTheNewestOnceTheOthersAreBack(t *testing.T) {
	r := coldtest.New(t, time.Second)
	target, emptied := membucket.New(), membucket.New()
	g := backingUpTo(r, target)
	for range 3 {
		g.backUp()
	}
	newest := backingUpTo(r, emptied).backUp()
	coldtest.CopyInto(t, emptied, target)
	if plan, err := NewArchive(r, emptied).PlanRestore("", "", math.MaxInt64); err != nil || plan.Until != newest {
		t.Errorf("a restore gives %v, or takes an earlier backup", err)
	}
}

func TestTheOperatorChoosesBetweenBackupsWhoseOrderAndTimesDisagree(t *testing.T) {
	target, emptied := membucket.New(), membucket.New()
	r := coldtest.New(t, time.Second)
	older := backingUpTo(r, target).backUp()
	if plan, err := NewArchive(r, target).PlanRestore("", "", math.MaxInt64); err != nil {
		t.Fatalf("a lone backup gives %+v and %v", plan, err)
	}
	// Cluster time has gone back with the disks, and the clocks have not.
	r = coldtest.New(t, time.Second)
	r.Clock = older - int64(time.Hour)
	g := backingUpTo(r, emptied)
	g.Ahead = int64(2 * time.Hour)
	newer := g.backUp() + g.Ahead
	coldtest.CopyInto(t, emptied, target)
	archive := NewArchive(r, emptied)
	_, err := archive.PlanRestore("", "", math.MaxInt64)
	if doubt, ok := errors.AsType[*ChoiceError](err); !ok || !slices.Equal(doubt.AsOf, []int64{older, newer}) || !strings.Contains(err.Error(), "--as-of "+instant(newer)) {
		t.Errorf("a restore says %v", err)
	}
	if reports, err := archive.Check(false); err != nil || len(reports[len(reports)-1].Problems) != 1 {
		t.Errorf("a check gives %+v and %v", reports, err)
	}
	for _, began := range []int64{older, newer} {
		if plan, err := archive.PlanRestore("", "", began+int64(time.Second)-1); err != nil || plan.Until != began {
			t.Errorf("the backup of %d cannot be chosen by its time: %v", began, err)
		}
	}
}

func TestAJumpOfTheClocksPrunesNoYoungBackup(t *testing.T) {
	target := &coldtest.Versioned{Bucket: membucket.New()}
	g := backingUpTo(coldtest.New(t, time.Second), target)
	g.keep = 7 * day
	for range 3 {
		g.backUp()
	}
	g.Ahead = int64(month)
	if g.backUp(); len(withPoints(target.Deleted)) > 0 {
		t.Errorf("%v are deleted", target.Deleted)
	}
}

func TestAnUnrecordedBackupByFastClocksHoldsUpNoPruning(t *testing.T) {
	target := membucket.New()
	g := backingUpTo(coldtest.New(t, time.Second), target)
	archive := NewArchive(g, target)
	g.Ahead = int64(month)
	g.backUp()
	records, err := archive.listRecords(coldtest.ClusterID)
	if err != nil || target.Delete(records[0].name) != nil {
		t.Fatal(err)
	}
	g.Ahead = 0
	for range 4 {
		g.backUp()
	}
	records, err = archive.listRecords(coldtest.ClusterID)
	if manifests, _ := archive.ListManifests(coldtest.ClusterID + "/1"); err != nil || len(manifests) != 2 || int64(records[0].number) > g.Clock/int64(time.Second) {
		t.Errorf("the bucket has %v and %v: %v", records, manifests, err)
	}
}

func TestAnUnrecordedBackupOutranksNoLaterOneWhenTimeGoesBack(t *testing.T) {
	for name, goBack := range map[string]func(*gapped){
		"slow clocks": func(g *gapped) { g.Ahead = -int64(time.Hour) },
		"old disks":   func(g *gapped) { g.Clock, g.Ahead = g.Clock-int64(time.Hour), int64(time.Hour) },
	} {
		target := membucket.New()
		g := backingUpTo(coldtest.New(t, time.Second), target)
		archive, earlier := NewArchive(g, target), g.backUp()
		records, err := archive.listRecords(coldtest.ClusterID)
		if err != nil || target.Delete(records[0].name) != nil {
			t.Fatal(err)
		}
		goBack(g)
		g.backUp()
		if plan, err := archive.PlanRestore("", "", math.MaxInt64); err != nil || plan.Until <= earlier {
			t.Errorf("after %s, a restore gives %v, or takes the earlier backup", name, err)
		}
	}
}

func TestOneGarbledReadCostsARestoreNothing(t *testing.T) {
	target := &garbling{membucket.New(), func(string) bool { return false }}
	g := backingUpTo(coldtest.New(t, time.Second), target)
	g.backUp()
	for _, kind := range []string{"/backup-", "/manifest-"} {
		reads := 0
		target.hits = func(name string) bool {
			if strings.Contains(name, kind) {
				reads++
				return reads == 1
			}
			return false
		}
		if plan, err := NewArchive(g, target).PlanRestore("", "", math.MaxInt64); err != nil || len(plan.Lacks) > 0 {
			t.Errorf("with one garbled read of %s, a restore gives %+v and %v", kind, plan, err)
		}
	}
}

func TestTheBackupsBeforeALossStayWhileTheLossChanges(t *testing.T) {
	target := membucket.New()
	g := backingUpTo(coldtest.New(t, time.Second), target)
	before := g.backUp()
	g.backUp() // The loss may have happened, and is not known yet.
	restorable := func() bool {
		plan, err := NewArchive(g, target).PlanRestore("", "", before)
		return err == nil && len(plan.Lacks) == 0
	}
	for _, loss := range []cluster.KnownLoss{{ID: 1, From: 5, Until: timeline.Open}, {ID: 1, From: 5, Until: 9}, {ID: 1, From: 2, Until: 7}, {ID: 2, From: 3, Until: 8}} {
		g.losses = []cluster.KnownLoss{loss}
		g.backUp()
		if g.backUp(); !restorable() {
			t.Fatalf("the backup is gone once the gap is %+v", loss)
		}
	}
	g.losses = nil
	if g.backUp(); restorable() {
		t.Error("the backup outlasts the loss")
	}
}

func TestABackupWithNoRecordStaysThroughALaterLoss(t *testing.T) {
	target := membucket.New()
	g := backingUpTo(coldtest.New(t, time.Second), target)
	before := g.backUp()
	archive := NewArchive(g, target)
	records, err := archive.listRecords(coldtest.ClusterID)
	if err != nil || target.Delete(records[0].name) != nil {
		t.Fatal(err)
	}
	g.losses = []cluster.KnownLoss{{ID: 1, From: 5, Until: 9}}
	for range 3 {
		g.backUp()
	}
	if plan, err := archive.PlanRestore("", "", before); err != nil || len(plan.Lacks) > 0 {
		t.Errorf("the backup from before the loss gives %+v and %v", plan, err)
	}
}

// garbling flips a bit in some reads.
type garbling struct {
	bucket.Bucket
	hits func(name string) bool
}

func (g *garbling) ReadAt(name string, p []byte, offset int64) error {
	err := g.Bucket.ReadAt(name, p, offset)
	if g.hits(name) {
		p[len(p)/2] ^= 1
	}
	return err
}

func TestGarbledReadsPruneNothingThatIsOwed(t *testing.T) {
	for _, lost := range []bool{false, true} {
		for _, kinds := range [][]string{{"/backup-"}, {"/manifest-"}, {"/backup-", "/manifest-"}} {
			target := &garbling{membucket.New(), func(string) bool { return false }}
			g := backingUpTo(coldtest.New(t, time.Second), target)
			owed := g.backUp()
			if lost {
				g.losses = []cluster.KnownLoss{{ID: 1, From: 5, Until: 9}}
				g.backUp()
			}
			g.mayFailToPrune, target.hits = true, func(name string) bool {
				return slices.ContainsFunc(kinds, func(kind string) bool { return strings.Contains(name, kind) })
			}
			g.backUp()
			if plan, err := NewArchive(g, target.Bucket).PlanRestore("", "", owed); err != nil || len(plan.Lacks) > 0 {
				t.Errorf("with garbled reads of %v, and a loss: %v, the first backup is gone: %v", kinds, lost, err)
			}
		}
	}
}

// busy has something happen before one of its calls.
type busy struct {
	bucket.Bucket
	calls     int
	meanwhile func()
}

func (b *busy) count() {
	if b.calls--; b.calls == 0 {
		b.meanwhile()
	}
}

func (b *busy) List(prefix string, visit func(string, int64) error) error {
	b.count()
	return b.Bucket.List(prefix, visit)
}

func (b *busy) ReadAt(name string, p []byte, offset int64) error {
	b.count()
	return b.Bucket.ReadAt(name, p, offset)
}

func TestBackupsThatEndDuringARestoreOrACheckAreNoDamage(t *testing.T) {
	for backups := 1; backups <= 2; backups++ {
		for call := 1; call < 15; call++ {
			target := membucket.New()
			g := backingUpTo(coldtest.New(t, time.Second), target)
			first := g.backUp()
			archive := func() *Archive {
				return NewArchive(g, &busy{target, call, func() {
					for range backups {
						g.backUp()
					}
				}})
			}
			if plan, err := archive().PlanRestore("", "", math.MaxInt64); err != nil || len(plan.Lacks) > 0 || plan.Until < first {
				t.Errorf("with %d backups before call %d, the plan is %+v: %v", backups, call, plan, err)
			}
			if reports, err := archive().Check(true); err != nil || len(reports) != 1 || len(reports[0].Problems) > 0 {
				t.Errorf("with %d backups before call %d, the check gives %+v and %v", backups, call, reports, err)
			}
		}
	}
}

func TestADamagedManifestHoldsPruningUpOnlyUntilItsBackupExpires(t *testing.T) {
	target := &coldtest.Versioned{Bucket: membucket.New()}
	g := backingUpTo(coldtest.New(t, time.Second), target)
	g.backUp()
	archive := NewArchive(g, target)
	manifests, err := archive.ListManifests(coldtest.ClusterID + "/1")
	if err != nil || target.Put(manifests[0].Name, strings.NewReader("garbled"), 7) != nil {
		t.Fatal(err)
	}
	g.mayFailToPrune = true
	if g.backUp(); len(withPoints(target.Deleted)) > 0 {
		t.Errorf("%v are deleted, though the manifest may name them", target.Deleted)
	}
	g.mayFailToPrune = false
	if g.backUp(); len(withPoints(target.Deleted)) != 3 || !slices.Contains(target.Deleted, manifests[0].Name) {
		t.Errorf("once that backup has expired, %v are deleted", target.Deleted)
	}
}

func TestACheckFindsThatAVolumeOfSchemesIsGone(t *testing.T) {
	target := membucket.New()
	g := backingUpTo(coldtest.New(t, time.Second), target)
	archive, schemes := NewArchive(g, target), make([]timeline.Scheme, 2*timeline.FoldStep)
	for i := range schemes {
		schemes[i].Version = timeline.Version(i + 1)
	}
	for _, gone := range []string{"", "000000000128-0", "000000000256-0"} {
		if err := KeepSchemes(archive.Store, "", coldtest.ClusterID, 2*timeline.FoldStep, func(int64) ([]timeline.Scheme, error) { return schemes, nil }); err != nil {
			t.Fatal(err)
		}
		g.backUp()
		_ = target.Delete(coldtest.ClusterID + volumePrefix + gone)
		if reports, err := archive.Check(false); err != nil || len(reports[len(reports)-1].Problems) != min(1, len(gone)) {
			t.Errorf("without volume %q, the check gives %+v and %v", gone, reports, err)
		}
	}
}

// withPoints leaves out the drafts and the closings.
func withPoints(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return strings.Contains(name, draftPrefix) || strings.Contains(name, closingPrefix)
	})
}
