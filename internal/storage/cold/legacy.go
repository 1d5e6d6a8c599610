package cold

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// The first release left no mark, and the next two let the stores write it soon after init. Control has recorded none for a
// cluster that was upgraded before that happened, so its stores still have to find out which bucket is its own.

// errUnmarked holds up a group with no cold data, which cannot tell one bucket from another.
var errUnmarked = errors.New("no group has recognised the bucket yet")

// vouchForUnmarked returns nil if a bucket with no mark is the cluster's: it has the group's objects, or no group has any.
// Otherwise it returns errUnmarked, or the given refusal.
func (k *Keeper) vouchForUnmarked(state cluster.BucketState, refusal error) error {
	err := objstore.Refuse(k.tier.Bucket.Bucket, objstore.BackupPrefix+k.clusterID, fmt.Errorf("%w: %w", objstore.ErrWrongBucket, objstore.ErrBackup))
	if err != nil || state == cluster.BucketUnused {
		return err
	}
	if !k.catalog.OwnsSegments() {
		return errUnmarked
	}
	err = k.tier.List(k.folder+"/", func(o objstore.Object) error {
		if k.catalog.InBucket(o.Owner) || o.Manifest && k.catalog.Committed(o.Stamp) {
			return objstore.ErrFound
		}
		return nil
	})
	if errors.Is(err, objstore.ErrFound) {
		return nil
	}
	return cmp.Or(err, refusal)
}

// markUpgraded marks a bucket that vouchForUnmarked has passed.
func (k *Keeper) markUpgraded() error {
	if k.group.Bucket() == cluster.BucketMarked { // Control has recorded a mark while the bucket answered.
		_, err := k.recognize()
		return err
	}
	_, err := objstore.Mark(k.tier.Bucket, k.clusterID, k.editor.Writer)
	return err
}
