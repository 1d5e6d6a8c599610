package cold

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func copyOfBucket(r *coldtest.Rig) *membucket.Bucket {
	image := membucket.New()
	coldtest.CopyInto(r.T, image, r.Objects)
	return image
}

func TestACloneAndItsOriginalBothKeepTheirData(t *testing.T) {
	t.Parallel()
	for _, restarted := range []bool{false, true} {
		r := coldtest.NewMerging(t)
		_, k := newLeader(r)
		r.MustRun(k, 70*time.Second, time.Second)
		drill := r.Clone()
		_, kd := newLeader(drill)
		if restarted {
			_, k = newLeader(r)
		}
		for range 2 {
			coldtest.RunBoth(r, k, drill, kd, 70)
			audit(r, r.Applied)
			audit(drill, drill.Applied)
			if k.Health().Rival == "" || kd.Health().Rival == "" {
				t.Errorf("the two report %+v and %+v", k.Health(), kd.Health())
			}
		}
	}
}

func TestACloneWithShorterRetentionsDeletesNothingOfTheOriginals(t *testing.T) {
	t.Parallel()
	r := coldtest.New(t, time.Minute)
	_, k := newLeader(r)
	r.MustRun(k, 3*time.Hour, time.Minute)
	drill := r.Clone()
	_, kd := newLeader(drill)
	drill.Config.HotRetention, drill.Config.ColdRetention = r.Config.LateWindow, r.Config.LateWindow
	for range 120 {
		drill.MustRun(kd, time.Minute, time.Minute)
		r.MustRun(k, time.Minute, time.Minute)
	}
	audit(r, r.Applied)
	if drill.Applied.Usage().Segments > 0 || kd.Health().Rival == "" {
		t.Errorf("the clone holds %+v, and reports %+v", drill.Applied.Usage(), kd.Health())
	}
}

func TestDeletionResumesOnceTheRivalHasStopped(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	_, k := newLeader(r)
	r.MustRun(k, 70*time.Second, time.Second)
	drill := r.Clone()
	_, kd := newLeader(drill)
	coldtest.RunBoth(r, k, drill, kd, 30)
	r.MustRun(k, k.ages.wait+5*time.Second, time.Second)
	_, successor := newLeader(r)
	if r.MustRun(successor, 2*time.Second, time.Second); k.Health().Rival != "" || successor.Health().Rival != "" {
		t.Errorf("a drill that is long over is reported: %+v and %+v", k.Health(), successor.Health())
	}
	r.QuietFrom = r.Clock
	if r.MustRun(successor, 300*time.Second, time.Second); len(r.Names()) > 0 {
		t.Errorf("%v outlived the retention", r.Names())
	}
}

func TestAnOldCopyOfTheBucketIsNotSwept(t *testing.T) {
	r := coldtest.NewMerging(t)
	_, k := newLeader(r)
	r.MustRun(k, 30*time.Second, time.Second)
	image := copyOfBucket(r)
	r.MustRun(k, 40*time.Second, time.Second)
	r.Objects = image
	restored := r.Names()
	_ = r.Run(k, 100*time.Second, time.Second) // Reading the missing segments back fails.
	if gone := slices.DeleteFunc(restored, func(name string) bool { return slices.Contains(r.Names(), name) }); len(gone) > 0 {
		t.Errorf("%v were deleted", gone)
	}
	if r.Applied.Usage().Damaged == 0 {
		t.Error("no segment is marked as missing")
	}
	r.QuietFrom = r.Clock
	if _ = r.Run(k, 300*time.Second, time.Second); len(r.Names()) > 0 {
		t.Errorf("%v outlived the retention", r.Names())
	}
}

func TestABucketSwappedAtAnyCallIsGivenNothingThatIsNeeded(t *testing.T) {
	t.Parallel()
	for swapAt := 1; swapAt < 120; swapAt += breadth.Of(7, 1) {
		r := coldtest.NewMerging(t)
		l, k := newLeader(r)
		r.MustRun(k, 25*time.Second, time.Second)
		own, calls := r.Objects, 0
		l.Before = func(string) error {
			if calls++; calls == swapAt {
				r.Objects = membucket.New()
			}
			return nil
		}
		if err := r.Run(k, 30*time.Second, time.Second); !errors.Is(err, objstore.ErrWrongBucket) || !k.Health().WrongBucket() {
			t.Fatalf("a swap at call %d gave %v", swapAt, err)
		}
		r.Objects = membucket.New() // No upload is under way between steps.
		_ = r.Run(k, 30*time.Second, time.Second)
		_ = r.Objects.List("", func(name string, _ int64) error {
			t.Errorf("a bucket without the mark was given %s", name)
			return nil
		})
		r.Objects = own
		_ = r.Run(k, 30*time.Second, time.Second) // A segment may be marked until it has been read again.
		audit(r, r.Applied)
	}
}

func TestABucketSwappedForAFewCallsIsGivenNothingThatIsNeeded(t *testing.T) {
	t.Parallel()
	for length := 1; length < 12; length++ {
		r := coldtest.NewMerging(t)
		l, k := newLeader(r)
		own, calls := r.Objects, 0
		l.Before = func(call string) error {
			switch {
			case calls == 0 && call == "put" && k.uploading != 0 && k.published.name != "":
				r.Objects, calls = membucket.New(), 1
			case calls == length:
				r.Objects = own
			case calls > 0:
				calls++
			}
			return nil
		}
		_ = r.Run(k, 40*time.Second, time.Second) // The upload fails.
		audit(r, r.Applied)
	}
}

func TestABucketIsNotMarkedOnAStateThatChangedWhileItAnswered(t *testing.T) {
	r := coldtest.NewMerging(t)
	r.Objects, r.BucketState = membucket.New(), cluster.BucketUnused
	l, k := newLeader(r)
	l.Before = func(string) error {
		r.BucketState = cluster.BucketMarked
		return nil
	}
	if err := r.Run(k, time.Second, time.Second); !errors.Is(err, objstore.ErrWrongBucket) {
		t.Errorf("an empty bucket gives %v", err)
	}
}

// unsigned turns the group and its bucket into what version 2 would have left.
func unsigned(r *coldtest.Rig) {
	old, renamed := *r.Applied, membucket.New()
	old.Lineage, old.Unsigned, old.Segments = nil, old.Revision, slices.Clone(old.Segments)
	plain := func(name string) string { return name[:strings.LastIndex(name, "-")] }
	for i := range old.Segments {
		old.Segments[i].Name = plain(old.Segments[i].Name)
	}
	err := NewTier(r, r.Objects, 0).List("", func(o objstore.Object) error {
		if o.Manifest {
			return nil
		}
		data := make([]byte, o.Size)
		name := plain(o.Owner) + strings.TrimPrefix(o.Name, o.Owner)
		return errors.Join(r.Objects.ReadAt(o.Name, data, 0), renamed.Put(name, bytes.NewReader(data), o.Size))
	})
	if err != nil {
		r.T.Fatal(err)
	}
	r.Applied, r.Objects, r.BucketState, r.Nonce = &old, renamed, cluster.BucketUnknown, 0
}

func TestAnUpgradedClusterMarksOnlyTheBucketWithItsObjects(t *testing.T) {
	r := coldtest.NewMerging(t)
	_, k := newLeader(r)
	r.MustRun(k, 41*time.Second, time.Second)
	unsigned(r)
	own := r.Objects
	r.Objects = membucket.New()
	idle := r.Clone()
	idle.Applied = &catalog.Catalog{}
	_, k = newLeader(r)
	_, ki := newLeader(idle)
	idle.MustRun(ki, 10*time.Second, time.Second)
	err := r.Run(k, 10*time.Second, time.Second)
	if occupant, _ := objstore.Occupant(r.Objects, ""); !errors.Is(err, objstore.ErrWrongBucket) || occupant != "" {
		t.Fatalf("an empty bucket gave %v, and now belongs to %q", err, occupant)
	}
	if occupant, _ := objstore.Occupant(own, ""); occupant != coldtest.ClusterID {
		t.Errorf("the bucket without a mark belongs to %q", occupant)
	}
	r.Objects = own
	if r.MustRun(k, 10*time.Second, time.Second); !k.Health().Marked {
		t.Error("the cluster's own bucket is not marked")
	}
	settle(r, k)
	audit(r, r.Applied)
	auditBucket(r)
}

func TestAFullBucketIsFreedByAShorterRetention(t *testing.T) {
	r := coldtest.NewMerging(t)
	l, k := newLeader(r)
	r.MustRun(k, 150*time.Second, time.Second)
	l.Full, r.Config.ColdRetention = true, 60*time.Second
	before := r.Applied.Segments
	_ = r.Run(k, 10*time.Second, time.Second) // Every upload fails.
	held := strings.Join(r.Names(), " ")
	for _, s := range before[:3] {
		if strings.Contains(held, s.Name) {
			t.Errorf("%s has expired, and is still there", s.Name)
		}
	}
	if problems := k.Health().Problems(); len(problems) != 1 || problems[0].Kind != "cold_store_failing" {
		t.Errorf("the problems are %v", problems)
	}
	l.Full = false
	r.MustRun(k, 10*time.Second, time.Second)
	audit(r, r.Applied)
}

func TestTheLineageStaysShortAndKeepsTheWritersOfLiveSegments(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	var k *Keeper
	for range 3 * catalog.KeptEras {
		_, k = newLeader(r)
		r.MustRun(k, time.Second, time.Second)
	}
	settle(r, k)
	auditBucket(r)
	writers := map[uint64]bool{}
	for _, s := range r.Applied.Segments {
		o, _ := objstore.ParseName(s.Name)
		writers[o.Writer] = true
		if !r.Applied.Committed(o.Stamp) {
			t.Errorf("%s has lost its era", s.Name)
		}
	}
	if n := len(r.Applied.Lineage); n > catalog.KeptEras+len(writers) {
		t.Errorf("the lineage has %d eras", n)
	}
}

func TestAGroupMadeAgainFromNothingServesItsColdDataAndKeepsAGapHot(t *testing.T) {
	r := coldtest.NewMerging(t)
	_, k := newLeader(r)
	r.MustRun(k, 60*time.Second, time.Second)
	reached := r.Applied.Below
	r.Applied, r.Rebuilt, r.Awaited = &catalog.Catalog{}, r.Clock, reached+int64(5*time.Second)
	_, k = newLeader(r)
	r.MustRun(k, 60*time.Second, time.Second)
	if audit(r, r.Applied); r.Applied.Below <= reached || r.Applied.Below > r.Awaited || k.Health().Rival != "" {
		t.Errorf("it went on from %d to %d, and reports %+v", reached, r.Applied.Below, k.Health())
	}
}

func TestWhatALostHistoryMirroredIsKept(t *testing.T) {
	t.Run("while its group has a gap", func(t *testing.T) { testLostCopies(t, true) })
	t.Run("for the hot retention after a rebuild without one", func(t *testing.T) { testLostCopies(t, false) })
}

func testLostCopies(t *testing.T, gap bool) {
	r := coldtest.NewMerging(t)
	l, k := newLeader(r)
	r.MustRun(k, 30*time.Second, time.Second)
	intent, err := k.editor.Propose(catalog.Edit{Kind: catalog.Intend, Task: catalog.Mirroring})
	hot := r.Applied.Blocks[0]
	copied := catalog.Copy{Block: hot, Object: objstore.SegmentName(k.folder, catalog.Stamp{Revision: intent, Writer: k.editor.Writer}, hot.To)}
	object := objstore.FileOfCopy(copied).Stripe(0)
	_, failure := k.editor.Propose(catalog.Edit{Kind: catalog.Mirror, Intent: intent, Copy: &copied})
	k.catalog = r.Applied
	_, unpublished := k.publish()
	if err := errors.Join(err, failure, unpublished, l.Put(object, strings.NewReader("block"), 5)); err != nil {
		t.Fatal(err)
	}
	manifest := k.published.name
	r.Applied, r.Rebuilt, r.Awaited = &catalog.Catalog{}, r.Clock, r.Applied.Below
	if !gap {
		r.Awaited = math.MaxInt64
		r.Config.HotRetention += 130 * time.Second
	}
	_, k = newLeader(r)
	r.MustRun(k, 120*time.Second, time.Second)
	if !slices.Contains(r.Names(), object) || !slices.Contains(r.Names(), manifest) {
		t.Errorf("the bucket has lost %s or %s", object, manifest)
	}
	r.Awaited = math.MaxInt64
	r.MustRun(k, 60*time.Second, time.Second)
	if slices.Contains(r.Names(), object) {
		t.Error("the copy outlived the gap")
	}
}

func TestACopyDeletesNoHistoryOfAnOriginalThatIsSilentForLong(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	_, k := newLeader(r)
	r.MustRun(k, 47*time.Second, time.Second)
	drill := r.Clone()
	drill.Site = 1
	_, kd := newLeader(drill)
	for range 2 * k.ages.wait / time.Second {
		drill.MustRun(kd, time.Second, time.Second)
		for _, s := range r.Applied.Segments {
			kept := slices.ContainsFunc(r.Names(), func(name string) bool { return strings.HasPrefix(name, s.Name) })
			if !kept && s.To > drill.Applied.RetainedFrom {
				t.Fatalf("%s of the original is gone", s.Name)
			}
		}
	}
	if !slices.ContainsFunc(r.Applied.Segments, func(s segment) bool { return s.To > drill.Applied.RetainedFrom && !drill.Applied.InBucket(s.Name) }) {
		t.Error("the copy has replaced none of the original's segments")
	}
	// A cluster that has only moved still gives back all its space.
	drill.MakeHome()
	drill.QuietFrom = drill.Clock
	if drill.MustRun(kd, 300*time.Second, time.Second); len(r.Names()) > 0 {
		t.Errorf("%v outlived the retention", r.Names())
	}
}

func TestACopyDeletesNoSegmentThatItsOriginalWasUploading(t *testing.T) {
	t.Parallel()
	r := coldtest.New(t, time.Second)
	l, k := newLeader(r)
	var drill *coldtest.Rig
	l.Before = func(call string) error {
		if call == "put" && drill == nil && len(r.Applied.Intents) > 0 {
			drill = r.Clone()
		}
		return nil
	}
	for len(r.Applied.Segments) == 0 {
		r.MustRun(k, time.Second, time.Second)
	}
	drill.Site = 1
	_, kd := newLeader(drill)
	drill.MustRun(kd, 2*k.ages.wait, time.Second)
	audit(r, r.Applied)
}

func TestADrillWhoseDataExpiresAtOnceStillShowsThatItRuns(t *testing.T) {
	t.Parallel()
	r := steadyRig(t)
	drill := r.Clone()
	drill.Stored, drill.QuietFrom = cluster.Stamp{Leadership: 1, Index: 9}, r.Clock-int64(2*r.Config.LateWindow)
	drill.Config.HotRetention, drill.Config.ColdRetention = r.Config.LateWindow, r.Config.LateWindow
	_, kd := newLeader(drill)
	drill.MustRun(kd, 2*time.Second, time.Second)
	if objstore.HoldsData(drill.Applied) {
		t.Fatalf("the drill still has %s", drill.Applied.Encode())
	}
	r.Clock = drill.Clock
	_, k := newLeader(r)
	if coldtest.RunBoth(r, k, drill, kd, 20); r.Lacked.Index != 0 {
		t.Errorf("the drill has cost the original %v", r.Lacked)
	}
}

func TestACopyDeletesNothingOfASilentHomeWhateverItsRetention(t *testing.T) {
	t.Parallel()
	for _, sites := range [][2]uint64{{0, 1}, {1, 0}} { // The second copy is the old hosts of a cluster that has moved.
		r := coldtest.NewMerging(t)
		_, k := newLeader(r)
		r.MustRun(k, 40*time.Second, time.Second)
		drill := r.Clone()
		r.Site, drill.Site = sites[0], sites[1]
		r.MakeHome()
		_, k = newLeader(r)
		r.MustRun(k, 7*time.Second, time.Second)
		needed := r.Names()
		drill.Config.ColdRetention = drill.Config.HotRetention
		_, kd := newLeader(drill)
		drill.MustRun(kd, 100*time.Second, time.Second)
		left := r.Names()
		if gone := slices.DeleteFunc(needed, func(name string) bool { return slices.Contains(left, name) }); len(gone) > 0 {
			t.Errorf("the copy at site %d has deleted %v", drill.Site, gone)
		}
		if !slices.ContainsFunc(kd.Health().Problems(), func(p cluster.Problem) bool { return strings.Contains(p.Message, "--home") }) {
			t.Errorf("the copy's problems are %v", kd.Health().Problems())
		}
	}
}

func TestASweepLeavesDeeperFoldersAlone(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	_, k := newLeader(r)
	r.MustRun(k, 30*time.Second, time.Second)
	var deeper []string
	for _, name := range append(r.Names(), k.folder+"/timeline-000000000001-0000000000000001-1.0") {
		deeper = append(deeper, k.folder+"/"+name)
		_ = r.Objects.Put(k.folder+"/"+name, strings.NewReader("x"), 1) // It cannot fail.
	}
	r.QuietFrom = r.Clock
	if r.MustRun(k, 300*time.Second, time.Second); !slices.Equal(r.Names(), deeper) {
		t.Errorf("of %v, there are %v", deeper, r.Names())
	}
}

func TestAClusterWhoseFormerSiteHasLeftNoManifestNeedsNoWord(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	_, k := newLeader(r)
	r.MustRun(k, 30*time.Second, time.Second)
	former, _ := k.tier.ListManifests(k.folder) // Neither it nor a deletion can fail.
	for _, o := range former {
		_ = r.Objects.Delete(o.Name)
	}
	r.Site, r.QuietFrom = 1, r.Clock
	_, k = newLeader(r)
	if r.MustRun(k, 300*time.Second, time.Second); len(r.Names()) > 0 {
		t.Errorf("%v outlived the retention", r.Names())
	}
}

func TestASweptSegmentThatComesBackGoesAgainThoughItsWriterIsForgotten(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	_, k := newLeader(r)
	r.MustRun(k, 20*time.Second, time.Second)
	old := r.Applied.Stamp()
	for !r.Applied.Forgot(old) {
		for range catalog.KeptEras {
			_, k = newLeader(r)
			r.MustRun(k, time.Second, time.Second)
		}
		r.MustRun(k, 2*k.ages.wait, time.Second)
	}
	name := objstore.SegmentName(k.folder, old, r.Clock) + ".sum.000000"
	r.PutObject(name, []byte("erased values"))
	if r.MustRun(k, 2*k.ages.sweep, time.Second); slices.Contains(r.Names(), name) {
		t.Errorf("%s is still there", name)
	}
}
