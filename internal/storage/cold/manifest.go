package cold

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// A manifest is a copy of a committed catalog in the bucket. It lets the bucket be checked on its own, outlives
// the loss of any disks, and shows a copy of the cluster that this one is running.

// maxManifestBytes leaves room for the longest timeline.
const maxManifestBytes = 2 << 30

// publication is a Keeper's last manifest.
type publication struct {
	name     string
	revision uint64
	due      time.Duration // of the next
}

// publish puts a manifest after each change of the segments, and once a beat while there are any. Each has a
// revision of its own, or a copy could take it for one from before the two parted.
func (k *Keeper) publish() (bool, error) {
	state, now := k.catalog, k.tier.rt.Elapsed()
	unchanged := state.Edition <= k.published.revision
	if unchanged && now < k.published.due && (k.published.name != "" || !holdsData(state)) {
		return false, nil
	}
	manifests, err := k.lookAround()
	if err != nil {
		return false, err
	}
	// A copy whose data has expired must not fall silent while its original could take that for the end of a forgotten history.
	young := now-k.tier.started < (quietBeats+silentBeats)*k.ages.beat
	if !holdsData(state) && (unchanged && !young || !slices.ContainsFunc(manifests, func(o object) bool { return state.Committed(o.Stamp) })) {
		// The group still parts from any copy of it, whose first manifest would otherwise seem to go on from the group's own history.
		if k.editor.Format() >= cluster.Format2 {
			err = k.edit(catalog.Edit{Kind: catalog.Announce, To: state.Written, Receipt: k.group.Receipt()})
		}
		if err == nil {
			k.published = publication{revision: state.Revision, due: now + k.ages.beat}
		}
		return false, err
	}
	if err := k.edit(catalog.Edit{Kind: catalog.Announce, To: k.group.Aged(), Receipt: k.group.Receipt()}); err != nil {
		return false, err
	}
	state = k.catalog
	data, name := (&catalog.Manifest{Catalog: *state, Cluster: k.group.Portrait()}).Encode(), manifestName(k.folder, state.Stamp(), state.Below)
	err = k.tier.bucket.Put(name, bytes.NewReader(data), int64(len(data)))
	if err == nil {
		k.published = publication{name, state.Revision, now + k.ages.beat}
	}
	k.health.update(func(h *Health) { h.writing = err })
	return false, err
}

// holdsData reports whether the bucket has, or is about to get, some of the group's points.
func holdsData(c *catalog.Catalog) bool { return len(c.Segments)+len(c.Blocks) > 0 }

// lookAround lists the manifests of a bucket that may be written, and takes note of what they show.
func (k *Keeper) lookAround() ([]object, error) {
	if err := k.claim(); err != nil {
		return nil, err
	}
	manifests, err := k.tier.listManifests(k.folder)
	if err != nil {
		return nil, err
	}
	if k.published.name != "" && !slices.ContainsFunc(manifests, func(o object) bool { return o.name == k.published.name }) {
		k.sweeper.doubt = true // The bucket may have gone back in time.
	}
	if err := k.noteRivals(manifests); err != nil {
		return nil, err
	}
	return manifests, k.reckon()
}

func (t *Tier) readManifest(o object) (*catalog.Manifest, error) {
	return readWhole(t, o.name, o.size, catalog.DecodeManifest)
}

// readWhole decodes a manifest, or another object of JSON.
func readWhole[T any](t *Tier, name string, size int64, decode func([]byte) (*T, error)) (*T, error) {
	if size == 0 || size > maxManifestBytes {
		return nil, fmt.Errorf("%w: %s has %d bytes", ErrDamaged, name, size)
	}
	data := make([]byte, size)
	var damage error
	for range 2 { // A garbled read is no damage.
		if err := t.bucket.ReadAt(name, data, 0); err != nil {
			return nil, blameBucket(err)
		}
		decoded, err := decode(data)
		if err == nil {
			return decoded, nil
		}
		damage = fmt.Errorf("%w: %s: %w", ErrDamaged, name, err)
	}
	return nil, damage
}
