package cold

import (
	"errors"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// recognize fails unless the bucket is the cluster's, and reports whether it has its mark yet.
func (k *Keeper) recognize() (marked bool, err error) {
	// The state is read before the bucket. Otherwise it could record a mark that was put after the bucket had answered.
	state := k.group.Bucket()
	err = objstore.Recognize(k.tier.Bucket.Bucket, k.clusterID, k.group.BucketNonce())
	if state != cluster.BucketMarked && errors.Is(err, objstore.ErrWrongBucket) {
		return false, k.vouchForUnmarked(state, err)
	}
	return err == nil, err
}

// claim fails unless the bucket is the cluster's and has its mark. Call it before each write.
func (k *Keeper) claim() error {
	marked, err := k.recognize()
	if err == nil && !marked {
		err = k.markUpgraded()
	}
	k.health.update(func(h *Health) { h.Marked, h.reaching = err == nil, err })
	return err
}

// watch checks the bucket once in ages.watch, so that Health stays current while there is nothing to write.
func (k *Keeper) watch() (bool, error) {
	now := k.tier.Runtime.Elapsed()
	if now < k.watchDue && !k.Health().Searching() {
		return false, nil
	}
	var err error
	if h := k.Health(); h.searched && !h.Doubts {
		err = k.claim()
	} else {
		var manifests []objstore.Object
		if manifests, err = k.lookAround(); err == nil {
			k.firstLook = &manifests
		}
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
