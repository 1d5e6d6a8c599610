package cold

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

func TestADeletionInFlightTakesNothingFromABucketThatIsPutBack(t *testing.T) {
	t.Parallel()
	for _, answered := range []bool{true, false} {
		r := newMergingRig(t)
		r.quietFrom = origin + int64(10*time.Second)
		l, k := r.newLeader()
		r.mustRun(k, 28*time.Second, time.Second)
		image, owed, failures := r.copyOfBucket(), r.catalog.Segments, 0
		l.before = func(call string) error {
			switch {
			case call == "delete" && r.bucket != image && len(windowsOf(r.catalog.Segments)) == 1 && k.sweeper.next.Segments[0] == r.catalog.Segments[0]:
				r.bucket = image
				if !answered {
					failures = 3
				}
			case failures > 0:
				failures--
				return errors.New("the bucket does not answer")
			}
			return nil
		}
		for r.bucket != image {
			_ = r.run(k, time.Second, time.Second) // The sweep fails.
		}
		_ = r.run(k, 5*time.Second, time.Second)
		for _, s := range owed {
			if !slices.Contains(r.objects(), s.Name+".sum.000000") {
				t.Errorf("%s is gone", s.Name)
			}
		}
		_ = r.run(k, 2*time.Minute, time.Second)
		r.audit(r.catalog)
	}
}

// witnessing is a cold-store that calls arriving before it carries out a deletion.
type witnessing struct {
	*leader
	arriving func(name string)
}

func (w witnessing) Delete(name string) error { return w.DeleteBeside(name, name) }

func (w witnessing) DeleteBeside(name, witness string) error {
	w.arriving(name)
	if err := w.bucket.ReadAt(witness, make([]byte, 1), 0); err != nil {
		return err
	}
	return w.bucket.Delete(name)
}

func TestADeletionThatOutlivesItsStoreTakesNothingFromABucketThatWasCopiedDuringTheMerge(t *testing.T) {
	t.Parallel()
	r := newMergingRig(t)
	// The merged segment's points take two objects.
	r.quietFrom, r.meters, r.interval = origin+int64(10*time.Second), 300, int64(time.Millisecond)
	l, k := r.newLeader()
	var lost string
	k.tier.minMergeRows = minMergeRows
	k.tier.bucket.Bucket = witnessing{l, func(name string) {
		if merged := r.catalog.Segments; lost == "" && len(merged) == 1 && merged[0].RawBytes > stripeBytes && strings.Contains(name, ".sum.") {
			lost, l.before = name, func(string) error { return errors.New("the store is dead") }
			_ = r.bucket.Delete(merged[0].Name + ".raw.000001") // It cannot fail.
		}
	}}
	for lost == "" && r.Elapsed() < 2*time.Minute {
		_ = r.run(k, time.Second, time.Second) // The sweep fails.
	}
	if !slices.Contains(r.objects(), lost) {
		t.Errorf("%q is gone, and the catalog has %+v", lost, r.catalog.Segments)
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
	r := newMergingRig(t)
	r.quietFrom = origin + int64(10*time.Second)
	l, _ := r.newLeader()
	b := &rotten{Bucket: l}
	k := NewTier(r, b, 1<<20).NewKeeper(l, catalog.NewEditor(l, r.Rand()), nil)
	r.mustRun(k, 28*time.Second, time.Second)
	first := r.catalog.Segments[0].Name
	for r.catalog.InBucket(first) {
		r.mustRun(k, time.Second, time.Second)
	}
	b.name = first + ".sum.000000"
	_ = r.run(k, 2*time.Minute, time.Second) // The first sweep fails.
	if r.catalog.RetainedFrom > origin || slices.Contains(r.objects(), b.name) {
		t.Errorf("%s was not swept before it expired", b.name)
	}
}

func TestALongSweepLetsManifestsThrough(t *testing.T) {
	t.Parallel()
	r := newMergingRig(t)
	l, k := r.newLeader()
	r.mustRun(k, 60*time.Second, time.Second)
	var junk []string // as of an upload that was abandoned
	for i := range int64(100) {
		junk = append(junk, file{name: segmentName(k.folder, r.catalog.Receipt.Announced, r.now) + ".sum"}.stripe(i))
		r.put(junk[i], []byte("x"))
	}
	var silence int64
	l.before = func(call string) error {
		if call == "delete" {
			r.now += int64(k.ages.beat / 10)
			silence = max(silence, r.now-r.catalog.Written)
		}
		return nil
	}
	r.mustRun(k, time.Minute, time.Second)
	if slices.Contains(r.objects(), junk[len(junk)-1]) || silence > int64(silentBeats*k.ages.beat) {
		t.Errorf("the sweep did not end, or kept the group silent for %v", time.Duration(silence))
	}
}

// purging is a bucket with versions that calls before when it is about to remove some.
type purging struct {
	*versioned
	before func()
}

func (p purging) Purge(prefix string, chosen func(string) bool) error {
	if slices.ContainsFunc(p.hidden, func(name string) bool { return strings.Contains(name, ".sum.") && strings.HasPrefix(name, prefix) }) {
		p.before()
	}
	return p.versioned.Purge(prefix, chosen)
}

func TestTheRemovalOfAVersionTakesNothingFromABucketThatIsPutBack(t *testing.T) {
	t.Parallel()
	r := newMergingRig(t)
	r.quietFrom = origin + int64(10*time.Second)
	l, k := r.newLeader()
	r.mustRun(k, 28*time.Second, time.Second)
	image, owed, b := r.copyOfBucket(), r.catalog, &versioned{Bucket: l}
	// In the older copy, the versions that are being removed are the objects themselves.
	k.tier.bucket.Bucket = purging{b, func() {
		if r.bucket != image {
			r.bucket = image
			for _, name := range b.hidden {
				_ = image.Delete(name) // It cannot fail.
			}
		}
	}}
	for r.bucket != image && r.Elapsed() < 2*time.Minute {
		_ = r.run(k, time.Second, time.Second) // The sweep fails.
	}
	if r.bucket != image {
		t.Fatal("no version was removed")
	}
	r.audit(owed)
}
