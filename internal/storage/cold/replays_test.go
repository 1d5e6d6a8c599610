package cold

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

func TestANameIsFreedOnlyOnceItsUploadIsTooOldToReplay(t *testing.T) {
	var r replays
	for minute := range uint64(200) {
		r.note(minute, time.Duration(minute)*time.Minute)
		age := time.Duration(minute-r.below) * time.Minute
		if r.below > 0 && age < objstore.ReplayWindow || age > objstore.ReplayWindow+5*time.Minute {
			t.Fatalf("at minute %d, names are free up to those of minute %d", minute, r.below)
		}
	}
}

func TestOnlyAFlaggedBlankOutlastsTheWindow(t *testing.T) {
	t.Parallel()
	r := coldtest.New(t, time.Second)
	r.Config, r.Interval = cluster.DefaultSettings(), int64(time.Minute)
	r.Config.Fields, r.Config.HotRetention = []string{"load"}, time.Hour
	r.Config.ColdRetention = 30 * day
	l, k := newLeader(r)
	blanks := func() (names []string) {
		_ = r.Objects.List("", func(name string, size int64) error { // It cannot fail.
			if o, ok := objstore.ParseName(name); ok && size == 0 && !o.Manifest {
				names = append(names, name)
			}
			return nil
		})
		return names
	}
	// A new leader cannot tell how old an object is.
	for ; len(blanks()) < 2; k = k.tier.NewKeeper(l, catalog.NewEditor(l, r.Rand()), nil) {
		if r.MustRun(k, 30*time.Minute, time.Minute); r.Elapsed() > day {
			t.Fatal("no sweep has left blanks")
		}
	}
	flagged, plain := blanks()[0], blanks()[1]
	if err := r.Objects.PutNew(flagged+".late", nil); err != nil {
		t.Fatal(err)
	}
	if r.MustRun(k, 30*time.Minute, time.Minute); !slices.Contains(blanks(), plain) {
		t.Error("a blank went within the window")
	}
	if r.MustRun(k, 5*time.Hour, time.Minute); slices.Contains(blanks(), plain) || !slices.Contains(blanks(), flagged) {
		t.Errorf("after five hours the blanks are %v; of the first two, only %s has a flag", blanks(), flagged)
	}
}

// ageless is a service that takes an upload of any age.
type ageless struct{ bucket.Bucket }

func (ageless) TakesOldUploads() bool { return true }

func TestNoNameIsFreedWhereAnUploadOfAnyAgeIsTaken(t *testing.T) {
	t.Parallel()
	r := coldtest.New(t, time.Second)
	r.Config, r.Interval = cluster.DefaultSettings(), int64(time.Minute)
	r.Config.Fields, r.Config.HotRetention, r.Config.ColdRetention = []string{"load"}, time.Hour, 30*day
	l := r.Lead()
	k := NewTier(r, ageless{l}, 1<<20).NewKeeper(l, catalog.NewEditor(l, r.Rand()), nil)
	r.MustRun(k, 3*time.Hour, 10*time.Minute)
	early := slices.DeleteFunc(r.Names(), func(name string) bool { return !strings.HasSuffix(name, ".000000") })
	if r.MustRun(k, 30*time.Hour, 10*time.Minute); len(early) == 0 || slices.Contains(r.Names(), early[0]) {
		t.Fatalf("of %v, the first is still live", early)
	}
	if err := r.Objects.PutNew(early[0], []byte("erased values")); !errors.Is(err, bucket.ErrExists) {
		t.Errorf("a repeat of the upload got %v", err)
	}
}

func TestANameStaysTakenIfItsTimeExpiresSoonAfterItsUpload(t *testing.T) {
	t.Parallel()
	r := coldtest.New(t, time.Second)
	r.Config, r.Interval = cluster.DefaultSettings(), int64(time.Second)
	r.Config.Fields, r.Config.LateWindow, r.Config.ColdBucket = []string{"load"}, 10*time.Second, 10*time.Second
	r.Config.HotRetention, r.Config.ColdRetention = time.Minute, 3*time.Minute
	_, k := newLeader(r)
	r.MustRun(k, 2*time.Minute, time.Second)
	early := slices.DeleteFunc(r.Names(), func(name string) bool { return !strings.Contains(name, objstore.SummarySuffix) })
	if r.MustRun(k, 10*time.Minute, 5*time.Second); len(early) == 0 || slices.Contains(r.Names(), early[0]) {
		t.Fatalf("of %v, the first has not expired", early)
	}
	if err := r.Objects.PutNew(early[0], []byte("erased values")); !errors.Is(err, bucket.ErrExists) {
		t.Errorf("a repeat of the upload got %v", err)
	}
	flag := early[0] + ".late"
	if err := r.Objects.PutNew(flag, nil); err != nil {
		t.Fatal(err)
	}
	r.MustRun(k, 50*time.Minute, 10*time.Second)
	for _, name := range append(early, flag) {
		if taken, err := objstore.Has(k.tier.Bucket, name); taken || err != nil {
			t.Errorf("after an hour %s is taken: %v, with the error %v", name, taken, err)
		}
	}
}
