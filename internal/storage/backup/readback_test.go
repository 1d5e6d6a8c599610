package backup

import (
	"fmt"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// heldBucket is a bucket whose reads wait until a channel is closed.
type heldBucket struct {
	bucket.Bucket
	open chan struct{}
}

func (h heldBucket) ReadAt(name string, p []byte, offset int64) error {
	<-h.open
	return h.Bucket.ReadAt(name, p, offset)
}

func TestALeaderFindsTheDamageThatTheCheckerWouldHoweverLongThatTakes(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	l := r.Lead()
	r.MustRun(cold.NewTier(r, l, 1<<20).NewKeeper(l, catalog.NewEditor(l, r.Rand()), nil), 2*time.Minute, time.Second)
	victim := r.Applied.Segments[1]
	inventory := map[string]int64{}
	_ = r.Objects.List("", func(name string, size int64) error { inventory[name] = size; return nil })
	r.PutObject(objstore.LastObjectOf(victim), make([]byte, inventory[objstore.LastObjectOf(victim)]))
	archive := NewArchive(sched.Real{}, r.Objects)
	want, err := archive.Check(true)
	if err != nil || len(want[0].Problems) != 1 {
		t.Fatalf("the checker found %+v and %v", want, err)
	}

	slow := heldBucket{r.Objects, make(chan struct{})}
	store := &ReadBacks{Store: objstore.New(sched.Real{}, slow)}
	var pending atomic.Int64
	archive.AskLeader = func(_ string, q ReadBackQuestion) (ReadBackAnswer, error) {
		answer, err := store.Ask(r.Applied, q)
		if answer.Pending && pending.Add(1) == 2*readBacksAtOnce {
			close(slow.open)
		}
		return answer, err
	}
	if got, err := archive.Check(true); err != nil || !reflect.DeepEqual(got, want) || pending.Load() == 0 || len(store.known) > 0 {
		t.Errorf("the leader found %+v and %v after %d pending answers, and remembers %d", got, err, pending.Load(), len(store.known))
	}
}

func TestLongFoldersAreListedWholeBesideShortOnes(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	objects := map[timeline.GroupID]int64{1: longFolder + 7, 10: 3, 11: longFolder, 2: 2 * longFolder, 20: 1}
	segmentOf := func(group timeline.GroupID) string {
		return objstore.SegmentName(objstore.Folder(coldtest.ClusterID, group), catalog.Stamp{Revision: 5, Writer: 1}, 9)
	}
	for group, count := range objects {
		for i := range count {
			r.PutObject(fmt.Sprintf("%s.sum.%06d", segmentOf(group), i), []byte{0})
		}
	}
	all, err := NewArchive(sched.Real{}, r.Objects).listHoldings("")
	if err != nil || len(all) != 1 {
		t.Fatalf("the listing gave %d clusters and %v", len(all), err)
	}
	for group, count := range objects {
		if err := all[0].folder(group).LacksBytes(segmentOf(group), count); err != nil {
			t.Error(err)
		}
	}
}
