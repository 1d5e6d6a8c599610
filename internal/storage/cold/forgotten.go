package cold

import (
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// When every disk is put back to an older copy, only the bucket remembers what came after. A manifest names the last entry
// that stored points, as a router's acknowledgment does, and has the same effect. It counts as the group's own forgotten history, and
// not as a rival's, if it is from this site, was there before the process started, and goes on from the group's last manifest.

// forgotten has the last manifest of each such history, until the group has reckoned with it. Disks may have been put back
// more than once.
type forgotten struct {
	histories []history
	rivalAt   uint64 // the manifests up to this revision are a rival's
}

type history struct {
	last catalog.Catalog
	due  time.Duration // in elapsed time
}

// recall takes note of a manifest from the Keeper's first look, if it may be of a forgotten history.
func (k *Keeper) recall(theirs *catalog.Catalog, now time.Duration) {
	ours, f := k.catalog, &k.rivals.forgotten
	if theirs.Receipt.Site != k.group.Receipt().Site || theirs.Revision < f.rivalAt || !k.goesOnFrom(theirs, ours.Receipt.Announced) ||
		slices.ContainsFunc(f.histories, func(h history) bool { return h.last.Committed(theirs.Stamp()) }) {
		return
	}
	if k.whileRunning(theirs.Receipt) {
		f.rivalAt = theirs.Revision
		f.histories = slices.DeleteFunc(f.histories, func(h history) bool { return h.last.Revision <= f.rivalAt })
		return
	}
	due := now
	// A copy that was started a moment before this cluster looks the same, but does not stay silent.
	if ours.Written == 0 || theirs.Written-ours.Written < int64(objstore.QuietBeats*k.ages.beat) {
		due += silentBeats * k.ages.beat
	}
	f.histories = append(slices.DeleteFunc(f.histories, func(h history) bool { return theirs.Committed(h.last.Stamp()) }), history{*theirs, due})
}

// whileRunning reports whether a manifest was written since the process started. One from the future shows only that the
// clocks have been put back too.
func (k *Keeper) whileRunning(r catalog.Receipt) bool {
	age := time.Duration(k.group.Receipt().Clock - r.Clock)
	return age >= 0 && age < k.tier.Runtime.Elapsed()-k.tier.started
}

// Vouched reports whether a leader has held the group's log against the bucket since this process started, as each does before
// it writes a manifest. It may be called from any task.
func (k *Keeper) Vouched(c *catalog.Catalog) bool { return k.whileRunning(c.Receipt) }

// reckon fails while the group has yet to declare what a forgotten history stored. A manifest of its own would hide that
// from the next leader.
func (k *Keeper) reckon() error {
	f := &k.rivals.forgotten
	f.histories = slices.DeleteFunc(f.histories, func(h history) bool {
		imports := lostImports(k.catalog, &h.last)
		return k.group.Accounts(h.last.Receipt.LastAck) && (imports.ID == 0 || k.tier.Runtime.Elapsed() >= h.due && k.group.Declare(imports))
	})
	k.health.update(func(h *Health) { h.searched, h.Doubts = true, len(f.histories) > 0 })
	if len(f.histories) == 0 {
		return nil
	}
	if i := slices.IndexFunc(f.histories, func(h history) bool { return k.tier.Runtime.Elapsed() >= h.due }); i >= 0 {
		k.group.Heed(f.histories[i].last.Receipt.LastAck)
	}
	return catalog.ErrOvertaken
}

// lostImports returns the known loss of the cold time into which a forgotten history has imported since the group's last manifest. It has
// no ID if there is none.
func lostImports(ours, theirs *catalog.Catalog) cluster.KnownLoss {
	loss := cluster.KnownLoss{From: math.MaxInt64}
	for _, t := range theirs.Rewritten {
		if t.Imported >= max(ours.Written, 1) && t.Revision > ours.Receipt.Announced.Revision && !slices.Contains(ours.Rewritten, t) {
			loss.ID, loss.From, loss.Until = xxhash.Sum64String(idOf(theirs.Stamp()))|1, min(loss.From, t.From), max(loss.Until, t.To)
		}
	}
	return loss
}
