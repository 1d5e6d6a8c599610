package backup

import (
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

func longPast(folds int) *timeline.Past {
	past := &timeline.Past{Version: timeline.Version(folds * timeline.FoldStep), Hash: uint64(folds)}
	for i := range 10_000 + folds {
		past.Coarse = append(past.Coarse, timeline.Span{Keys: point.KeyRange{Start: fmt.Sprint(i)}, Group: 1, Until: int64(i)})
	}
	return past
}

func TestBackupsShareALongPastAndRestoreIt(t *testing.T) {
	target := &refusing{Bucket: membucket.New()}
	g := backingUpTo(coldtest.New(t, time.Second), target)
	archive := NewArchive(g, target)
	restorable := func() error {
		plan, err := archive.PlanRestore("", "", math.MaxInt64)
		if err == nil && (len(plan.Lacks) > 0 || !reflect.DeepEqual(plan.Portrait.Past, g.View.Past)) {
			err = fmt.Errorf("a restore has %d coarse spans, and lacks %q", len(plan.Portrait.Past.Coarse), plan.Lacks)
		}
		return err
	}
	backUp := func(want int) (pasts []string) {
		t.Helper()
		g.backUp()
		err := archive.ListFrom(objstore.Folder(coldtest.ClusterID, uint32(1)), 0, func(o objstore.Object) {
			if o.Manifest && o.Size > 10<<10 {
				t.Errorf("%s has %d bytes", o.Name, o.Size)
			}
		}, func(o objstore.Object) { pasts = append(pasts, o.Name) })
		if failure := restorable(); err != nil || failure != nil || len(pasts) != want {
			t.Fatalf("the bucket has the pasts %q (%v, %v)", pasts, err, failure)
		}
		return pasts
	}
	g.View.Past = longPast(1)
	backUp(2)
	target.text = "timeline-" // The next backup must not need to put it.
	backUp(2)
	target.text, g.View.Past = "", longPast(2)
	backUp(4)
	for i, name := range backUp(2) {
		_ = target.Put(name, strings.NewReader("x"), 1)
		reports, err := archive.Check(false)
		if lost := i == 1; err != nil || (restorable() != nil) != lost || (len(reports[0].Problems) > 0) != lost {
			t.Errorf("with %d copies damaged, a restore gives %v, and a check %+v and %v", i+1, restorable(), reports, err)
		}
	}
	backUp(2)
}
