package backup

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

const (
	day   = 24 * time.Hour
	month = 32 * day
)

// newKeeper returns the Keeper of a new leader of the group.
func newKeeper(r *coldtest.Rig) *cold.Keeper {
	l := r.Lead()
	return cold.NewTier(r, l, 1<<20).NewKeeper(l, catalog.NewEditor(l, r.Rand()), nil)
}

// steadyRig has run for long enough to have merged segments.
func steadyRig(t *testing.T) *coldtest.Rig {
	r := coldtest.NewMerging(t)
	k := newKeeper(r)
	r.MustRun(k, 40*time.Second, time.Second)
	return r
}

// opening returns the Store of a leader's own bucket, to which every URL is that of another.
func opening(l *coldtest.Leader, other bucket.Bucket) *objstore.Store {
	own := objstore.New(l, l)
	own.Open = func(string) (bucket.Bucket, error) { return other, nil }
	return own
}
