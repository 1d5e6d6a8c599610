package cold

import (
	"bytes"
	"fmt"
	"path"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// A manifest is a copy of a committed catalog in the bucket. It lets the bucket be checked on its own, and it
// outlives a lost majority.

const maxManifestBytes = 64 << 20

func (k *Keeper) publishManifest() error {
	if len(k.catalog.state.Segments) == 0 {
		return nil
	}
	data := k.catalog.Encode()
	return k.tier.bucket.Put(manifestName(k.group.Prefix(), k.catalog.state.Revision), bytes.NewReader(data), int64(len(data)))
}

// catchUp looks for a manifest to adopt when a Keeper starts, and now and then after that.
func (k *Keeper) catchUp() (bool, error) {
	now := k.tier.rt.Elapsed()
	if now < k.catchUpDue {
		return false, nil
	}
	err := k.adoptNewer()
	if err == nil {
		k.catchUpDue = now + k.ages.grace
	}
	return false, err
}

// adoptNewer proposes the bucket's newest manifest if it is ahead of k.catalog, and then returns errOvertaken.
// A group that was rebuilt from a stale survivor so learns of the merges and handovers that it missed, before
// it can take their objects for orphans. In any other group the log is ahead too, and the op does nothing.
func (k *Keeper) adoptNewer() error {
	var newest folder
	err := k.tier.bucket.List(path.Join(k.group.Prefix(), manifestPrefix), func(object string, size int64) error {
		if _, revision, ok := parseName(object); ok && revision > k.catalog.state.Revision {
			newest.manifest, newest.manifestSize = object, size
		}
		return nil
	})
	if err != nil || newest.manifest == "" {
		return err
	}
	newer, err := readManifest(k.tier.bucket, &newest)
	if err != nil {
		return err
	}
	hot, err := k.group.Snapshot()
	if err != nil {
		return err
	}
	hot.Release()
	// Time must be closed here before it is cold here. The floor follows cluster time, so it soon is.
	if hot.Floor >= newer.Below() {
		if err := k.propose(op{Adopt: &newer.state}); err != nil {
			return err
		}
	}
	return errOvertaken
}

func readManifest(b bucket.Bucket, f *folder) (*Catalog, error) {
	if f.manifest == "" {
		return &Catalog{}, nil
	}
	if f.manifestSize == 0 || f.manifestSize > maxManifestBytes {
		return nil, fmt.Errorf("%w: %s has %d bytes", ErrDamaged, f.manifest, f.manifestSize)
	}
	data := make([]byte, f.manifestSize)
	if err := b.ReadAt(f.manifest, data, 0); err != nil {
		return nil, blameBucket(err)
	}
	catalog, err := Decode(data)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, f.manifest, err)
	}
	return catalog, nil
}
