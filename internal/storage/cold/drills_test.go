package cold

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

func TestWhatADrillHasPutIsLeftOverUntilItIsRemoved(t *testing.T) {
	r := coldtest.NewMerging(t)
	_, keeper := newLeader(r)
	r.MustRun(keeper, 18*time.Second, time.Second)
	versions := &coldtest.Versioned{Bucket: r.Objects}
	require := func(b bucket.Bucket, want ...string) {
		t.Helper()
		found, kept, err := NewTier(r, b, 1<<20).Leftover(keeper.folder, r.Applied.Revision, func() *catalog.Catalog { return r.Applied })
		if err != nil || !slices.Equal(kept, want) || strings.HasPrefix(found, "drills/spring/") != (want != nil) {
			t.Errorf("got %q, %q and %v, want %q", found, kept, err, want)
		}
	}
	stamp := catalog.Stamp{Revision: r.Applied.Revision + 9, Writer: 5}
	for _, drill := range []string{"autumn", "spring", "spring-2", "spring0"} {
		r.PutObject(bucket.PutByDrill(drill, objstore.ManifestName(keeper.folder, stamp, 1)), []byte("no points"))
		r.PutObject(bucket.PutByDrill(drill, objstore.SegmentName(keeper.folder+"1", stamp, 1)+".sum.000000"), []byte("another group's"))
	}
	require(versions)
	for _, name := range []string{objstore.OrdersOf(coldtest.ClusterID) + "0-000000000001", objstore.SegmentName(keeper.folder, stamp, 1) + ".sum.000000"} {
		name = bucket.PutByDrill("spring", name)
		r.PutObject(name, []byte("of a drill"))
		require(versions, name)
		if versions.Hidden = nil; versions.Delete(name) != nil {
			t.Fatal("cannot delete ", name)
		}
		require(versions)
	}
	if len(versions.Hidden) > 0 {
		t.Errorf("the bucket keeps versions of %q", versions.Hidden)
	}
}
