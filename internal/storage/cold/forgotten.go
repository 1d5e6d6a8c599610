package cold

import (
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// When every disk is put back to an older copy, only the bucket remembers what came after. A manifest names the last entry
// that stored points, as a router's echo does, and has the same effect. It counts as the group's own forgotten history, and
// not as a rival's, if it is from this site, is there at the Keeper's first look, and goes on from the group's last manifest.

// forgotten is the receipt of such a manifest, until the group has reckoned with it.
type forgotten struct {
	cluster.Echo
	revision uint64
}

// recall takes note of a manifest from the Keeper's first look, if it may be of a forgotten history.
func (k *Keeper) recall(theirs *catalog.Catalog) {
	ours, f := k.catalog, &k.rivals.forgotten
	if theirs.Receipt.Site != k.group.Receipt().Site || theirs.Revision < f.revision || !k.goesOnFrom(theirs, ours.Receipt.Announced) {
		return
	}
	*f = forgotten{theirs.Receipt.Echo, theirs.Revision}
}

// reckon fails while the group has yet to declare what a forgotten history stored. A manifest of its own would hide that
// from the next leader.
func (k *Keeper) reckon() error {
	f := &k.rivals.forgotten
	if f.Index == 0 {
		return nil
	}
	if !k.group.Heed(f.Echo) {
		return catalog.ErrOvertaken
	}
	*f = forgotten{}
	return nil
}
