package cold

import (
	"slices"
	"strings"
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
	require := func(want string, wantKept ...string) {
		t.Helper()
		got, kept, err := NewTier(r, versions, 1<<20).Leftover(keeper.folder, r.Applied.Revision, func() *catalog.Catalog { return r.Applied })
		if got != want || !slices.Equal(kept, wantKept) || (err != nil) != versions.Locked {
			t.Errorf("got %q, %q and %v, want %q and %q", got, kept, err, want, wantKept)
		}
	}
	require("")
	for _, c := range []struct {
		stamp     catalog.Stamp
		inherited uint64
		kept      bool
	}{
		{r.Applied.Stamp(), 0, false},
		{r.Applied.Stamp(), r.Applied.Revision, false},
		{catalog.Stamp{Revision: r.Applied.Revision + 9, Writer: 5}, 0, false},
		{catalog.Stamp{Revision: r.Applied.Revision, Writer: 5}, 0, true},
	} {
		r.Applied.Inherited = c.inherited
		name := objstore.SegmentName(keeper.folder, c.stamp, 1) + ".sum.000000"
		r.PutObject(name, []byte("of a dead segment, or of another history"))
		if second := strings.TrimSuffix(name, "0") + "1"; c.kept {
			r.PutObject(second, []byte("of the same file"))
			require("the object "+name+", which is kept for a drill or a lost history", name, second)
			if err := r.Objects.Delete(second); err != nil {
				t.Fatal(err)
			}
		} else {
			require("the object " + name)
		}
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
