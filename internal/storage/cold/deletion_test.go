package cold

import (
	"errors"
	"slices"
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
