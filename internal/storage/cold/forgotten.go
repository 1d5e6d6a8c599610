package cold

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// When every disk is put back to an older copy, only the bucket remembers what came after. A manifest names the last entry
// that stored points, as a router's echo does, and has the same effect. It counts as the group's own forgotten history, and
// not as a rival's, if it is from this site, was there before the process started, and goes on from the group's last manifest.

// forgotten is the receipt of such a manifest, until the group has reckoned with it.
type forgotten struct {
	cluster.Echo
	revision uint64
	due      time.Duration // in elapsed time
}

// recall takes note of a manifest from the Keeper's first look, if it may be of a forgotten history.
func (k *Keeper) recall(theirs *catalog.Catalog, now time.Duration) {
	ours, f := k.catalog, &k.rivals.forgotten
	if theirs.Receipt.Site != k.group.Receipt().Site || theirs.Revision < f.revision || !k.goesOnFrom(theirs, ours.Receipt.Announced) {
		return
	}
	// One from the future shows only that the clocks have been put back too.
	if age := time.Duration(k.group.Receipt().Clock - theirs.Receipt.Clock); age >= 0 && age < now-k.tier.started {
		*f = forgotten{revision: theirs.Revision} // Its earlier manifests are a rival's too.
		return
	}
	*f = forgotten{theirs.Receipt.Echo, theirs.Revision, now}
	// A copy that was started a moment before this cluster looks the same, but does not stay silent.
	if ours.Written == 0 || theirs.Written-ours.Written < int64(quietBeats*k.ages.beat) {
		f.due += silentBeats * k.ages.beat
	}
}

// reckon fails while the group has yet to declare what a forgotten history stored. A manifest of its own would hide that
// from the next leader.
func (k *Keeper) reckon() error {
	f := &k.rivals.forgotten
	doubts := f.Index != 0 && !k.group.Accounts(f.Echo)
	k.health.update(func(h *Health) { h.Doubts = doubts })
	if !doubts {
		*f = forgotten{}
		return nil
	}
	if k.tier.rt.Elapsed() >= f.due {
		k.group.Heed(f.Echo)
	}
	return catalog.ErrOvertaken
}

// partFromRivals records, for a group that writes no manifests, that it has run beside a rival. A later leader would otherwise
// find that the rival's history goes on from the group's own.
func (k *Keeper) partFromRivals() error {
	if !k.rivals.unparted || k.editor.Format() < cluster.Format2 {
		return nil
	}
	err := k.edit(catalog.Edit{Kind: catalog.Announce, To: k.catalog.Written, Receipt: k.group.Receipt()})
	k.rivals.unparted = err != nil
	return err
}
