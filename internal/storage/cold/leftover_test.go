package cold

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

func TestALeftoverIsFoundUntilItsVersionsAreGoneToo(t *testing.T) {
	r := coldtest.NewMerging(t)
	_, keeper := newLeader(r)
	r.MustRun(keeper, 18*time.Second, time.Second)
	versions := &coldtest.Versioned{Bucket: r.Objects}
	require := func(want string) {
		t.Helper()
		got, err := NewTier(r, versions, 1<<20).Leftover(keeper.folder, r.Applied.Revision, func() *catalog.Catalog { return r.Applied })
		if got != want || (err != nil) != versions.Locked {
			t.Errorf("got %q and %v, want %q", got, err, want)
		}
	}
	require("")
	for _, c := range []struct {
		stamp     catalog.Stamp
		inherited uint64
		why       string
	}{
		{r.Applied.Stamp(), 0, ""},
		{r.Applied.Stamp(), r.Applied.Revision, ", which is kept for the cluster's former site"},
		{catalog.Stamp{Revision: r.Applied.Revision + 9, Writer: 5}, 0, ", which is kept for a drill or a lost history"},
	} {
		r.Applied.Inherited = c.inherited
		name := objstore.SegmentName(keeper.folder, c.stamp, 1) + ".sum.000000"
		r.PutObject(name, []byte("of a dead segment, or of another history"))
		require("the object " + name + c.why)
		if err := versions.Delete(name); err != nil {
			t.Fatal(err)
		}
		require("an old version of " + name)
		versions.Hidden = nil
		require("")
	}
	versions.Locked = true
	require("")
}
