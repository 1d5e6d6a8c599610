package cold

import (
	"bytes"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A manifest is a copy of a committed catalog in the bucket. It lets the bucket be checked on its own, outlives
// the loss of any disks, and shows a copy of the cluster that this one is running.

// After putting a manifest, long work continues for workPerManifest times as long as the put took, or for a period if that is less, before
// it puts another.
const workPerManifest = 3

// publication is a Keeper's last manifest.
type publication struct {
	name     string
	revision uint64
	due      time.Duration // when the next manifest is due
	// Long work puts no further manifest before restUntil. If manifests are slow, it would otherwise put one for each object that it reads or
	// writes.
	restUntil time.Duration
}

// publish puts a manifest after each change of the group's objects, and once a period while it has any. Each manifest gets a new revision,
// or a rival could take it for one from before the two clusters parted.
func (k *Keeper) publish() (bool, error) {
	state, now := k.catalog, k.tier.Runtime.Elapsed()
	// The settler's edit is not worth holding up an upload for.
	unchanged := state.Edition <= k.published.revision || k.uploading != 0 && state.Edition == k.settler.revision.Load()
	if unchanged && now < k.published.due && (k.published.name != "" || !objstore.HoldsData(state)) {
		return false, nil
	}
	manifests, err := k.lookAround()
	if err != nil {
		return false, err
	}
	// A cluster that has just started keeps writing manifests even if its data has expired. A rival would otherwise take it for a forgotten
	// history.
	young := now-k.tier.started < (objstore.QuietPeriods+silentPeriods)*k.ages.period
	alone := !hasOtherHistory(manifests, state)
	if !objstore.HoldsData(state) && alone && (unchanged && !young || !slices.ContainsFunc(manifests, func(o objstore.Object) bool { return state.Committed(o.Stamp) })) {
		// The group commits a revision even with no manifest. Otherwise a rival's first manifest would seem to continue the group's own history.
		err = k.edit(catalog.Edit{Kind: catalog.Announce, To: state.Written, Receipt: k.group.Receipt()})
		if err == nil {
			k.published = publication{revision: state.Revision, due: now + k.ages.period}
		}
		return false, err
	}
	return false, k.putManifest(now)
}

// publishEmpty puts a manifest for a group that has no data, and is about to upload a segment or labels. If that were never committed, a
// restore would otherwise find it alone in the folder, and take the group's manifests for lost.
func (k *Keeper) publishEmpty() error {
	if objstore.HoldsData(k.catalog) {
		return nil
	}
	if _, err := k.lookAround(); err != nil {
		return err
	}
	return k.putManifest(k.tier.Runtime.Elapsed())
}

// putManifest commits a new revision, and uploads its catalog as a manifest. The caller must have called lookAround just before.
func (k *Keeper) putManifest(now time.Duration) error {
	if err := k.edit(catalog.Edit{Kind: catalog.Announce, To: k.group.Aged(), Receipt: k.group.Receipt()}); err != nil {
		return err
	}
	state := k.catalog
	name := objstore.ManifestName(k.folder, state.Stamp(), state.Below)
	m, err := k.manifestOf(state)
	if err == nil {
		data := m.Encode()
		err = k.tier.Bucket.Put(name, bytes.NewReader(data), int64(len(data)))
	}
	if err == nil {
		end := k.tier.Runtime.Elapsed()
		k.published = publication{name, state.Revision, now + k.ages.period, end + min(k.ages.period, workPerManifest*(end-now))}
	}
	k.health.update(func(h *Health) { h.writing = err })
	return err
}

// publishMeanwhile puts the manifests that fall due during long work which uploads nothing, such as reading a large segment back. A
// restore finds the mirrors' new copies only through those manifests. A failure does not end the work, and the manifest's own chore
// reports it later.
func (k *Keeper) publishMeanwhile() {
	if !k.editor.Leading() || k.tier.Runtime.Elapsed() < max(k.publishDue, k.published.restUntil) {
		return
	}
	k.catalog = k.editor.Catalog()
	if _, err := k.publish(); err != nil {
		k.publishDue = k.tier.Runtime.Elapsed() + k.ages.retry
	}
}

// lookAround checks that the bucket is the cluster's, and returns the group's manifests. It records any rival or forgotten history among
// them, and fails while the group may not write a manifest.
func (k *Keeper) lookAround() ([]objstore.Object, error) {
	if look := k.firstLook; look != nil {
		k.firstLook = nil
		return *look, nil
	}
	if err := k.claim(); err != nil {
		return nil, err
	}
	manifests, err := k.tier.ListManifests(k.folder)
	if err != nil {
		return nil, err
	}
	if k.published.name != "" && !slices.ContainsFunc(manifests, func(o objstore.Object) bool { return o.Name == k.published.name }) {
		k.sweeper.doubt = true // The bucket may have gone back in time.
	}
	if err := k.noteRivals(manifests); err != nil {
		return nil, err
	}
	return manifests, k.reckon()
}
