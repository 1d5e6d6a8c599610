package cold

import (
	"errors"
	"slices"
	"testing"
	"time"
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
