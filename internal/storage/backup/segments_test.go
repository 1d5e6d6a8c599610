package backup

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
)

func TestABackupCallsNoSegmentLostThatAnotherBucketLackedForAWhile(t *testing.T) {
	t.Parallel()
	for away := 1; away < 8; away++ {
		r := coldtest.NewMerging(t)
		g := backingUpTo(r, membucket.New())
		r.MustRun(g.keeper, 25*time.Second, time.Second)
		own, reads := r.Objects, 0
		r.Objects = membucket.New()
		g.Before = func(call string) error {
			if call == "read" {
				if reads++; reads > away {
					r.Objects = own
				}
			}
			return nil
		}
		b := g.nextBackup()
		for b.Copy() != nil && reads < 100 {
		}
		if len(r.Applied.Segments) == 0 || b.Part.Manifest == "" || len(b.Part.Lacks) > 0 || r.Applied.Usage().Damaged > 0 {
			t.Errorf("after %d reads of another bucket, the part is %+v, and the catalog has %+v", away, b.Part, r.Applied.Usage())
		}
	}
}
