package cold

import (
	"errors"
	"fmt"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// errUnmarked holds up a group with no cold data, which cannot tell one bucket from another.
var errUnmarked = errors.New("no group has recognised the bucket yet")

// recognize fails unless the bucket is the cluster's, and reports whether it has its mark yet.
func (k *Keeper) recognize() (marked bool, err error) {
	// The state comes first. Read afterwards, it could be of a mark that was put in between.
	state := k.group.Bucket()
	marked, err = objstore.IsMarked(k.tier.Bucket.Bucket, k.clusterID)
	if err == nil && !marked && state != cluster.BucketMarked {
		err = objstore.Refuse(k.tier.Bucket.Bucket, objstore.BackupPrefix+k.clusterID, fmt.Errorf("%w: %w", objstore.ErrWrongBucket, objstore.ErrBackup))
	}
	switch {
	case err != nil || marked || state == cluster.BucketUnused:
		return marked, err
	case state == cluster.BucketUnknown && !k.catalog.OwnsSegments():
		return false, errUnmarked
	case state == cluster.BucketUnknown:
		err = k.tier.List(k.folder+"/", func(o objstore.Object) error {
			if k.catalog.InBucket(o.Owner) || o.Manifest && k.catalog.Committed(o.Stamp) {
				return objstore.ErrFound
			}
			return nil
		})
		if errors.Is(err, objstore.ErrFound) {
			return false, nil
		}
		if err != nil {
			return false, err
		}
	}
	return false, fmt.Errorf("%w: it lacks the object %s", objstore.ErrWrongBucket, objstore.MarkPrefix+k.clusterID)
}

// claim fails unless the bucket is the cluster's, and has its mark. It comes before each write.
func (k *Keeper) claim() error {
	marked, err := k.recognize()
	if err == nil && !marked && k.group.Bucket() == cluster.BucketMarked {
		marked, err = k.recognize() // The state has changed while the bucket answered.
	}
	if err == nil && !marked {
		err = objstore.Mark(k.tier.Bucket, k.clusterID)
	}
	k.health.update(func(h *Health) { h.Marked, h.reaching = err == nil, err })
	return err
}

// watch keeps the Keeper's Health current while there is nothing to write.
func (k *Keeper) watch() (bool, error) {
	now := k.tier.Runtime.Elapsed()
	if now < k.watchDue {
		return false, nil
	}
	var err error
	if h := k.Health(); h.searched && !h.Doubts {
		err = k.claim()
	} else {
		_, err = k.lookAround()
	}
	if k.Health().reaching != nil {
		k.rivals.blindAt(now, k.ages)
	}
	if err != nil {
		return false, err
	}
	k.watchDue = now + k.ages.watch
	return false, nil
}
