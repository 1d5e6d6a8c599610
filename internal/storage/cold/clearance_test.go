package cold

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// The copy is paused after one of its looks. Meanwhile the original records a delete, and lists the folder for its proof.
func TestNoDeleteEndsBetweenACopysLookAndItsUpload(t *testing.T) {
	for pausedAfter := 1; pausedAfter <= 2; pausedAfter++ {
		r := coldtest.NewMerging(t)
		_, k := newLeader(r)
		original := r.Applied
		looks, proved := 0, false
		k.tier.CheckDeletes = func() (away bool, err error) {
			if looks++; looks > pausedAfter {
				return true, &objstore.LackedDelete{}
			}
			if looks == pausedAfter {
				var found string
				found, _, err = k.tier.Leftover(k.folder, original.Revision, func() *catalog.Catalog { return original })
				proved = found == ""
			}
			return true, err
		}
		err := r.Run(k, 24*time.Second, time.Second)
		if _, refused := errors.AsType[*objstore.LackedDelete](err); !refused {
			t.Fatalf("after %d looks the copy has failed with %v", looks, err)
		}
		uploaded := slices.ContainsFunc(r.Names(), func(name string) bool { return strings.HasSuffix(name, ".000000") })
		if proved == uploaded {
			t.Errorf("paused after look %d: the delete is proved: %t; the bucket has %v", pausedAfter, proved, r.Names())
		}
	}
}

func TestASweepRemovesTheNoticesOfAClusterThatHasMoved(t *testing.T) {
	r := coldtest.NewMerging(t)
	_, k := newLeader(r)
	k.tier.CheckDeletes = func() (away bool, _ error) { return true, nil }
	notices := func() []string {
		return slices.DeleteFunc(r.Names(), func(name string) bool { return !strings.HasSuffix(name, noticeSuffix) })
	}
	r.MustRun(k, 18*time.Second, time.Second)
	early := notices()
	if r.MustRun(k, time.Minute, time.Second); len(early) == 0 || slices.Contains(notices(), early[0]) {
		t.Errorf("the notices were %v, and a minute later are %v", early, notices())
	}
	audit(r, r.Applied)
}
