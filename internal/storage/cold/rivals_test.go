package cold

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// clone returns a copy of the group that shares its bucket, and whose meters report otherwise from now on.
func (r *rig) clone() *rig {
	c := *r
	c.rng, c.quietFrom = rand.New(rand.NewPCG(r.rng.Uint64(), 0)), r.now
	return &c
}

// runBoth steps two clusters side by side.
func runBoth(a *rig, ka *Keeper, b *rig, kb *Keeper, seconds int) {
	a.t.Helper()
	for range seconds {
		a.mustRun(ka, time.Second, time.Second)
		b.mustRun(kb, time.Second, time.Second)
	}
}

func (r *rig) copyOfBucket() *membucket.Bucket {
	image := membucket.New()
	copyInto(r.t, image, r.bucket)
	return image
}

func copyInto(t *testing.T, to, from *membucket.Bucket) {
	err := from.List("", func(name string, size int64) error {
		data := make([]byte, size)
		return errors.Join(from.ReadAt(name, data, 0), to.Put(name, bytes.NewReader(data), size))
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestACloneAndItsOriginalBothKeepTheirData(t *testing.T) {
	t.Parallel()
	for _, restarted := range []bool{false, true} {
		r := newMergingRig(t)
		_, k := r.newLeader()
		r.mustRun(k, 70*time.Second, time.Second)
		drill := r.clone()
		_, kd := drill.newLeader()
		if restarted {
			_, k = r.newLeader()
		}
		for range 2 {
			runBoth(r, k, drill, kd, 70)
			r.audit(r.catalog)
			drill.audit(drill.catalog)
			if k.Health().Rival == "" || kd.Health().Rival == "" {
				t.Errorf("the two report %+v and %+v", k.Health(), kd.Health())
			}
		}
	}
}

func TestACloneWithShorterRetentionsDeletesNothingOfTheOriginals(t *testing.T) {
	t.Parallel()
	r := newRig(t, time.Minute)
	_, k := r.newLeader()
	r.mustRun(k, 3*time.Hour, time.Minute)
	drill := r.clone()
	_, kd := drill.newLeader()
	drill.settings.HotRetention, drill.settings.ColdRetention = r.settings.LateWindow, r.settings.LateWindow
	for range 120 {
		drill.mustRun(kd, time.Minute, time.Minute)
		r.mustRun(k, time.Minute, time.Minute)
	}
	r.audit(r.catalog)
	if drill.catalog.Usage().Segments > 0 || kd.Health().Rival == "" {
		t.Errorf("the clone holds %+v, and reports %+v", drill.catalog.Usage(), kd.Health())
	}
}

func TestDeletionResumesOnceTheRivalHasStopped(t *testing.T) {
	t.Parallel()
	r := newMergingRig(t)
	_, k := r.newLeader()
	r.mustRun(k, 70*time.Second, time.Second)
	drill := r.clone()
	_, kd := drill.newLeader()
	runBoth(r, k, drill, kd, 30)
	r.mustRun(k, k.ages.wait+5*time.Second, time.Second)
	_, successor := r.newLeader()
	if r.mustRun(successor, 2*time.Second, time.Second); k.Health().Rival != "" || successor.Health().Rival != "" {
		t.Errorf("a drill that is long over is reported: %+v and %+v", k.Health(), successor.Health())
	}
	r.quietFrom = r.now
	if r.mustRun(successor, 300*time.Second, time.Second); len(r.objects()) > 0 {
		t.Errorf("%v outlived the retention", r.objects())
	}
}

func TestASurvivorTakesNeitherOfTwoHistories(t *testing.T) {
	r := newMergingRig(t)
	_, k := r.newLeader()
	r.mustRun(k, 40*time.Second, time.Second)
	survived, drill := r.catalog, r.clone()
	_, kd := drill.newLeader()
	runBoth(r, k, drill, kd, 30)
	r.catalog, r.rebuiltAt = survived, 1
	_, survivor := r.newLeader()
	r.mustRun(survivor, 30*time.Second, time.Second)
	if r.audit(r.catalog); r.catalog.Committed(catalog.Stamp{Revision: survived.Revision + 1, Writer: kd.editor.Writer}) {
		t.Error("the survivor took the clone's history")
	}
}

func TestAnOldCopyOfTheBucketIsNotSwept(t *testing.T) {
	r := newMergingRig(t)
	_, k := r.newLeader()
	r.mustRun(k, 30*time.Second, time.Second)
	image := r.copyOfBucket()
	r.mustRun(k, 40*time.Second, time.Second)
	r.bucket = image
	restored := r.objects()
	_ = r.run(k, 100*time.Second, time.Second) // Reading the missing segments back fails.
	if gone := slices.DeleteFunc(restored, func(name string) bool { return slices.Contains(r.objects(), name) }); len(gone) > 0 {
		t.Errorf("%v were deleted", gone)
	}
	if r.catalog.Usage().Damaged == 0 {
		t.Error("no segment is marked as missing")
	}
	r.quietFrom = r.now
	if _ = r.run(k, 300*time.Second, time.Second); len(r.objects()) > 0 {
		t.Errorf("%v outlived the retention", r.objects())
	}
}

func TestABucketSwappedAtAnyCallIsGivenNothingThatIsNeeded(t *testing.T) {
	t.Parallel()
	for swapAt := 1; swapAt < 120; swapAt += breadth.Of(7, 1) {
		r := newMergingRig(t)
		l, k := r.newLeader()
		r.mustRun(k, 25*time.Second, time.Second)
		own, calls := r.bucket, 0
		l.before = func(string) error {
			if calls++; calls == swapAt {
				r.bucket = membucket.New()
			}
			return nil
		}
		if err := r.run(k, 30*time.Second, time.Second); !errors.Is(err, errWrongBucket) || !k.Health().WrongBucket() {
			t.Fatalf("a swap at call %d gave %v", swapAt, err)
		}
		r.bucket = membucket.New() // No upload is under way between steps.
		_ = r.run(k, 30*time.Second, time.Second)
		_ = r.bucket.List("", func(name string, _ int64) error {
			t.Errorf("a bucket without the mark was given %s", name)
			return nil
		})
		r.bucket = own
		_ = r.run(k, 30*time.Second, time.Second) // A segment may be marked until it has been read again.
		r.audit(r.catalog)
	}
}

func TestABucketSwappedForAFewCallsIsGivenNothingThatIsNeeded(t *testing.T) {
	t.Parallel()
	for length := 1; length < 12; length++ {
		r := newMergingRig(t)
		l, k := r.newLeader()
		own, calls := r.bucket, 0
		l.before = func(call string) error {
			switch {
			case calls == 0 && call == "put" && k.uploading != 0 && k.published.name != "":
				r.bucket, calls = membucket.New(), 1
			case calls == length:
				r.bucket = own
			case calls > 0:
				calls++
			}
			return nil
		}
		_ = r.run(k, 40*time.Second, time.Second) // The upload fails.
		r.audit(r.catalog)
	}
}

func TestABucketIsNotMarkedOnAStateThatChangedWhileItAnswered(t *testing.T) {
	r := newMergingRig(t)
	r.bucket, r.state = membucket.New(), cluster.BucketUnused
	l, k := r.newLeader()
	l.before = func(string) error {
		r.state = cluster.BucketMarked
		return nil
	}
	if err := r.run(k, time.Second, time.Second); !errors.Is(err, errWrongBucket) {
		t.Errorf("an empty bucket gives %v", err)
	}
}

// unsigned turns the group and its bucket into what version 2 would have left.
func (r *rig) unsigned() {
	old, renamed := *r.catalog, membucket.New()
	old.Lineage, old.Unsigned, old.Segments = nil, old.Revision, slices.Clone(old.Segments)
	plain := func(name string) string { return name[:strings.LastIndex(name, "-")] }
	for i := range old.Segments {
		old.Segments[i].Name = plain(old.Segments[i].Name)
	}
	err := NewTier(r, r.bucket, 0).list("", func(o object) error {
		if o.manifest {
			return nil
		}
		data := make([]byte, o.size)
		name := plain(o.owner) + strings.TrimPrefix(o.name, o.owner)
		return errors.Join(r.bucket.ReadAt(o.name, data, 0), renamed.Put(name, bytes.NewReader(data), o.size))
	})
	if err != nil {
		r.t.Fatal(err)
	}
	r.catalog, r.bucket, r.state = &old, renamed, cluster.BucketUnknown
}

func TestAnUpgradedClusterMarksOnlyTheBucketWithItsObjects(t *testing.T) {
	r := newMergingRig(t)
	_, k := r.newLeader()
	r.mustRun(k, 41*time.Second, time.Second)
	r.unsigned()
	own := r.bucket
	r.bucket = membucket.New()
	idle := r.clone()
	idle.catalog = &catalog.Catalog{}
	_, k = r.newLeader()
	_, ki := idle.newLeader()
	idle.mustRun(ki, 10*time.Second, time.Second)
	err := r.run(k, 10*time.Second, time.Second)
	if occupant, _ := Occupant(r.bucket, ""); !errors.Is(err, errWrongBucket) || occupant != "" {
		t.Fatalf("an empty bucket gave %v, and now belongs to %q", err, occupant)
	}
	if occupant, _ := Occupant(own, ""); occupant != clusterID {
		t.Errorf("the bucket without a mark belongs to %q", occupant)
	}
	r.bucket = own
	if r.mustRun(k, 10*time.Second, time.Second); !k.Health().Marked {
		t.Error("the cluster's own bucket is not marked")
	}
	r.settle(k)
	r.audit(r.catalog)
	r.auditBucket()
}

func TestAFullBucketIsFreedByAShorterRetention(t *testing.T) {
	r := newMergingRig(t)
	l, k := r.newLeader()
	r.mustRun(k, 150*time.Second, time.Second)
	l.full, r.settings.ColdRetention = true, 60*time.Second
	before := r.catalog.Segments
	_ = r.run(k, 10*time.Second, time.Second) // Every upload fails.
	held := strings.Join(r.objects(), " ")
	for _, s := range before[:3] {
		if strings.Contains(held, s.Name) {
			t.Errorf("%s has expired, and is still there", s.Name)
		}
	}
	if problems := k.Health().Problems(); len(problems) != 1 || problems[0].Kind != "cold_store_failing" {
		t.Errorf("the problems are %v", problems)
	}
	l.full = false
	r.mustRun(k, 10*time.Second, time.Second)
	r.audit(r.catalog)
}

func TestTheLineageStaysShortAndKeepsTheWritersOfLiveSegments(t *testing.T) {
	t.Parallel()
	r := newMergingRig(t)
	var k *Keeper
	for range 3 * catalog.KeptEras {
		_, k = r.newLeader()
		r.mustRun(k, time.Second, time.Second)
	}
	r.settle(k)
	r.auditBucket()
	writers := map[uint64]bool{}
	for _, s := range r.catalog.Segments {
		o, _ := parseName(s.Name)
		writers[o.Writer] = true
		if !r.catalog.Committed(o.Stamp) {
			t.Errorf("%s has lost its era", s.Name)
		}
	}
	if n := len(r.catalog.Lineage); n > catalog.KeptEras+len(writers) {
		t.Errorf("the lineage has %d eras", n)
	}
}

func TestAGroupMadeAgainFromNothingServesItsColdDataAndKeepsAGapHot(t *testing.T) {
	r := newMergingRig(t)
	_, k := r.newLeader()
	r.mustRun(k, 60*time.Second, time.Second)
	reached := r.catalog.Below
	r.catalog, r.rebuiltAt, r.awaitedFrom = &catalog.Catalog{}, r.now, reached+int64(5*time.Second)
	_, k = r.newLeader()
	r.mustRun(k, 60*time.Second, time.Second)
	if r.audit(r.catalog); r.catalog.Below <= reached || r.catalog.Below > r.awaitedFrom || k.Health().Rival != "" {
		t.Errorf("it went on from %d to %d, and reports %+v", reached, r.catalog.Below, k.Health())
	}
}

func TestWhatALostHistoryMirroredIsKept(t *testing.T) {
	t.Run("while its group has a gap", func(t *testing.T) { testLostCopies(t, true) })
	t.Run("for the hot retention after a rebuild without one", func(t *testing.T) { testLostCopies(t, false) })
}

func testLostCopies(t *testing.T, gap bool) {
	r := newMergingRig(t)
	l, k := r.newLeader()
	r.mustRun(k, 30*time.Second, time.Second)
	intent, err := k.editor.Propose(catalog.Edit{Kind: catalog.Intend, Task: catalog.Mirroring})
	hot := r.catalog.Blocks[0]
	copied := catalog.Copy{Block: hot, Object: segmentName(k.folder, catalog.Stamp{Revision: intent, Writer: k.editor.Writer}, hot.To)}
	object := fileOfCopy(copied).stripe(0)
	_, failure := k.editor.Propose(catalog.Edit{Kind: catalog.Mirror, Intent: intent, Copy: &copied})
	k.catalog = r.catalog
	_, unpublished := k.publish()
	if err := errors.Join(err, failure, unpublished, l.Put(object, strings.NewReader("block"), 5)); err != nil {
		t.Fatal(err)
	}
	manifest := k.published.name
	r.catalog, r.rebuiltAt, r.awaitedFrom = &catalog.Catalog{}, r.now, r.catalog.Below
	if !gap {
		r.awaitedFrom = math.MaxInt64
		r.settings.HotRetention += 130 * time.Second
	}
	_, k = r.newLeader()
	r.mustRun(k, 120*time.Second, time.Second)
	if !slices.Contains(r.objects(), object) || !slices.Contains(r.objects(), manifest) {
		t.Errorf("the bucket has lost %s or %s", object, manifest)
	}
	r.awaitedFrom = math.MaxInt64
	r.mustRun(k, 60*time.Second, time.Second)
	if slices.Contains(r.objects(), object) {
		t.Error("the copy outlived the gap")
	}
}

func TestACopyDeletesNoHistoryOfAnOriginalThatIsSilentForLong(t *testing.T) {
	t.Parallel()
	r := newMergingRig(t)
	_, k := r.newLeader()
	r.mustRun(k, 47*time.Second, time.Second)
	drill := r.clone()
	drill.site = 1
	_, kd := drill.newLeader()
	for range 2 * k.ages.wait / time.Second {
		drill.mustRun(kd, time.Second, time.Second)
		for _, s := range r.catalog.Segments {
			kept := slices.ContainsFunc(r.objects(), func(name string) bool { return strings.HasPrefix(name, s.Name) })
			if !kept && s.To > drill.catalog.RetainedFrom {
				t.Fatalf("%s of the original is gone", s.Name)
			}
		}
	}
	if !slices.ContainsFunc(r.catalog.Segments, func(s segment) bool { return s.To > drill.catalog.RetainedFrom && !drill.catalog.InBucket(s.Name) }) {
		t.Error("the copy has replaced none of the original's segments")
	}
	// A cluster that has only moved still gives back all its space.
	drill.quietFrom = drill.now
	if drill.mustRun(kd, 300*time.Second, time.Second); len(r.objects()) > 0 {
		t.Errorf("%v outlived the retention", r.objects())
	}
}

func TestACopyDeletesNoSegmentThatItsOriginalWasUploading(t *testing.T) {
	t.Parallel()
	r := newRig(t, time.Second)
	l, k := r.newLeader()
	var drill *rig
	l.before = func(call string) error {
		if call == "put" && drill == nil && len(r.catalog.Intents) > 0 {
			drill = r.clone()
		}
		return nil
	}
	for len(r.catalog.Segments) == 0 {
		r.mustRun(k, time.Second, time.Second)
	}
	drill.site = 1
	_, kd := drill.newLeader()
	drill.mustRun(kd, 2*k.ages.wait, time.Second)
	r.audit(r.catalog)
}

func TestADrillWhoseDataExpiresAtOnceStillShowsThatItRuns(t *testing.T) {
	t.Parallel()
	r := steadyRig(t)
	drill := r.clone()
	drill.stored, drill.quietFrom = cluster.Stamp{Reign: 1, Index: 9}, r.now-int64(2*r.settings.LateWindow)
	drill.settings.HotRetention, drill.settings.ColdRetention = r.settings.LateWindow, r.settings.LateWindow
	_, kd := drill.newLeader()
	drill.mustRun(kd, 2*time.Second, time.Second)
	if holdsData(drill.catalog) {
		t.Fatalf("the drill still has %s", drill.catalog.Encode())
	}
	r.now = drill.now
	_, k := r.newLeader()
	if runBoth(r, k, drill, kd, 20); r.lacked.Index != 0 {
		t.Errorf("the drill has cost the original %v", r.lacked)
	}
}
