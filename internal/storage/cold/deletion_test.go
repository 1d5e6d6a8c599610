package cold

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

func TestADeletionInFlightTakesNothingFromABucketThatIsPutBack(t *testing.T) {
	t.Parallel()
	for _, answered := range []bool{true, false} {
		r := coldtest.NewMerging(t)
		r.QuietFrom = coldtest.Origin + int64(10*time.Second)
		l, k := newLeader(r)
		r.MustRun(k, 28*time.Second, time.Second)
		image, owed, failures := copyOfBucket(r), r.Applied.Segments, 0
		l.Before = func(call string) error {
			switch {
			case call == "delete" && r.Objects != image && len(windowsOf(r.Applied.Segments)) == 1 && k.sweeper.next.Segments[0] == r.Applied.Segments[0]:
				r.Objects = image
				if !answered {
					failures = 3
				}
			case failures > 0:
				failures--
				return errors.New("the bucket does not answer")
			}
			return nil
		}
		for r.Objects != image {
			_ = r.Run(k, time.Second, time.Second) // The sweep fails.
		}
		_ = r.Run(k, 5*time.Second, time.Second)
		for _, s := range owed {
			if !slices.Contains(r.Names(), s.Name+".sum.000000") {
				t.Errorf("%s is gone", s.Name)
			}
		}
		_ = r.Run(k, 2*time.Minute, time.Second)
		audit(r, r.Applied)
	}
}

// conditional is a cold-store that calls arriving before it carries out a deletion.
type conditional struct {
	*coldtest.Leader
	arriving func(name string)
}

func (w conditional) Delete(name string) error { return w.DeleteBeside(name, name) }

func (conditional) HonoursRequired() bool { return true }

func (w conditional) BlankBeside(name, required string) error {
	if err := w.DeleteBeside(name, required); err != nil {
		return err
	}
	return bucket.Blank(w.Objects, name)
}

func (w conditional) DeleteBeside(name, required string) error {
	w.arriving(name)
	if err := w.Objects.ReadAt(required, make([]byte, 1), 0); err != nil {
		return err
	}
	return w.Objects.Delete(name)
}

func TestADeletionThatOutlivesItsStoreTakesNothingFromABucketThatWasCopiedDuringTheMerge(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	// The merged segment's points take two objects.
	r.QuietFrom, r.Meters, r.Interval = coldtest.Origin+int64(10*time.Second), 300, int64(time.Millisecond)
	l, k := newLeader(r)
	var lost string
	k.tier.minMergeRows = minMergeRows
	k.tier.Bucket.Bucket = conditional{l, func(name string) {
		if merged := r.Applied.Segments; lost == "" && len(merged) == 1 && merged[0].RawBytes > objstore.StripeBytes && strings.Contains(name, ".sum.") {
			lost, l.Before = name, func(string) error { return errors.New("the store is dead") }
			_ = r.Objects.Delete(merged[0].Name + ".raw.000001") // It cannot fail.
		}
	}}
	for lost == "" && r.Elapsed() < 2*time.Minute {
		_ = r.Run(k, time.Second, time.Second) // The sweep fails.
	}
	if !slices.Contains(r.Names(), lost) {
		t.Errorf("%q is gone, and the catalog has %+v", lost, r.Applied.Segments)
	}
}

// rotten is a bucket in which every read of one object breaks off.
type rotten struct {
	bucket.Bucket
	name string
}

func (b *rotten) ReadAt(name string, p []byte, off int64) error {
	if name == b.name {
		return errors.New("the connection broke off")
	}
	return b.Bucket.ReadAt(name, p, off)
}

func TestADeadObjectThatCannotBeReadHoldsUpNoSweep(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	r.QuietFrom = coldtest.Origin + int64(10*time.Second)
	l, _ := newLeader(r)
	b := &rotten{Bucket: l}
	k := NewTier(r, b, 1<<20).NewKeeper(l, catalog.NewEditor(l, r.Rand()), nil)
	r.MustRun(k, 28*time.Second, time.Second)
	first := r.Applied.Segments[0].Name
	for r.Applied.InBucket(first) {
		r.MustRun(k, time.Second, time.Second)
	}
	b.name = first + ".sum.000000"
	_ = r.Run(k, 2*time.Minute, time.Second) // The first sweep fails.
	if r.Applied.RetainedFrom > coldtest.Origin || slices.Contains(r.Names(), b.name) {
		t.Errorf("%s was not swept before it expired", b.name)
	}
}

func TestALongSweepLetsManifestsThrough(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	l, k := newLeader(r)
	r.MustRun(k, 60*time.Second, time.Second)
	var junk []string // as of an upload that was abandoned
	for i := range int64(100) {
		junk = append(junk, objstore.File{Name: objstore.SegmentName(k.folder, r.Applied.Receipt.Announced, r.Clock) + ".sum"}.Stripe(i))
		r.PutObject(junk[i], []byte("x"))
	}
	var silence int64
	l.Before = func(call string) error {
		if call == "delete" {
			r.Clock += int64(k.ages.period / 10)
			silence = max(silence, r.Clock-r.Applied.Written)
		}
		return nil
	}
	r.MustRun(k, time.Minute, time.Second)
	if slices.Contains(r.Names(), junk[len(junk)-1]) || silence > int64(silentPeriods*k.ages.period) {
		t.Errorf("the sweep did not end, or kept the group silent for %v", time.Duration(silence))
	}
}

// purging is a bucket with versions that calls before when it is about to remove some.
type purging struct {
	*coldtest.Versioned
	before func()
}

func (p purging) Purge(prefix string, chosen func(string) bool) error {
	if slices.ContainsFunc(p.Hidden, func(name string) bool { return strings.Contains(name, ".sum.") && strings.HasPrefix(name, prefix) }) {
		p.before()
	}
	return p.Versioned.Purge(prefix, chosen)
}

func TestTheRemovalOfAVersionTakesNothingFromABucketThatIsPutBack(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	r.QuietFrom = coldtest.Origin + int64(10*time.Second)
	l, k := newLeader(r)
	r.MustRun(k, 28*time.Second, time.Second)
	image, owed, b := copyOfBucket(r), r.Applied, &coldtest.Versioned{Bucket: l}
	// In the older copy, the versions that are being removed are the objects themselves.
	k.tier.Bucket.Bucket = purging{b, func() {
		if r.Objects != image {
			r.Objects = image
			for _, name := range b.Hidden {
				_ = image.Delete(name) // It cannot fail.
			}
		}
	}}
	for r.Objects != image && r.Elapsed() < 2*time.Minute {
		_ = r.Run(k, time.Second, time.Second) // The sweep fails.
	}
	if r.Objects != image {
		t.Fatal("no version was removed")
	}
	audit(r, owed)
}
