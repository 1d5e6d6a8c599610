package cold

import (
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// If every disk is put back to an older copy, only the bucket shows what the group stored afterwards. That is a forgotten history. Each
// manifest names the last log entry that stored points, as a router's acknowledgment does, so the group can declare a loss if its log
// lacks that entry. A manifest belongs to a forgotten history, and not to a rival, if it is from this site, was written before the
// process started, and continues from the group's last manifest.

// forgotten holds the last manifest of each forgotten history, until the group has declared what that history stored. There may be
// several, since disks can be put back more than once.
type forgotten struct {
	histories []history
	rivalAt   uint64 // the manifests up to this revision are a rival's
}

type history struct {
	last catalog.Catalog
	due  time.Duration // the elapsed time from which its loss may be declared
}

// recall records a manifest from the Keeper's first listing, if it may belong to a forgotten history.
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
	// A rival that started just before this cluster looks like a forgotten history. The wait lets it show itself by another manifest.
	if ours.Written == 0 || theirs.Written-ours.Written < int64(objstore.QuietPeriods*k.ages.period) {
		due += silentPeriods * k.ages.period
	}
	f.histories = append(slices.DeleteFunc(f.histories, func(h history) bool { return theirs.Committed(h.last.Stamp()) }), history{*theirs, due})
}

// whileRunning reports whether a manifest was written since the process started. A manifest dated in the future does not count, since it
// shows only that the clocks have been put back too.
func (k *Keeper) whileRunning(r catalog.Receipt) bool {
	age := time.Duration(k.group.Receipt().Clock - r.Clock)
	return age >= 0 && age < k.tier.Runtime.Elapsed()-k.tier.started
}

// Vouched reports whether some leader has compared the group's log with the bucket since this process started. Every leader does that
// before it writes a manifest. Vouched may be called from any task.
func (k *Keeper) Vouched(c *catalog.Catalog) bool { return k.whileRunning(c.Receipt) }

// reckon has the losses of the forgotten histories declared, and returns catalog.ErrOvertaken until all are. The group must write no
// manifest before then, since that would hide those histories from the next leader.
func (k *Keeper) reckon() error {
	f := &k.rivals.forgotten
	// A rebuilt group is about to take up its lost history, imports and all, unless it waits for an operator's choice.
	resuming := k.catalog.SurvivedAt(k.editor.RebuiltAt()) != nil && len(k.Histories("")) == 0
	f.histories = slices.DeleteFunc(f.histories, func(h history) bool {
		imports := lostImports(k.catalog, &h.last)
		return k.group.Accounts(h.last.Receipt.LastAck) && (imports.ID == 0 || !resuming && k.tier.Runtime.Elapsed() >= h.due && k.group.Declare(imports))
	})
	imported := k.onlyImported()
	k.health.update(func(h *Health) { h.searched, h.Doubts, h.Imported = true, len(f.histories) > 0, imported })
	if len(f.histories) == 0 {
		return nil
	}
	if i := slices.IndexFunc(f.histories, func(h history) bool { return k.tier.Runtime.Elapsed() >= h.due }); i >= 0 {
		k.group.Heed(f.histories[i].last.Receipt.LastAck)
	}
	return catalog.ErrOvertaken
}

// onlyImported returns the time into which the forgotten histories have imported. It is empty if one has stored other points too.
func (k *Keeper) onlyImported() point.Span {
	span := point.Span{From: math.MaxInt64}
	for _, h := range k.rivals.forgotten.histories {
		if !k.group.Accounts(h.last.Receipt.LastAck) {
			return point.Span{}
		}
		imports := lostImports(k.catalog, &h.last)
		span.From, span.To = min(span.From, imports.From), max(span.To, imports.Until)
	}
	return span
}

// lostImports returns the known loss of the cold time into which a forgotten history has imported since the group's last manifest. It has
// no ID if there is none.
func lostImports(ours, theirs *catalog.Catalog) cluster.KnownLoss {
	loss := cluster.KnownLoss{From: math.MaxInt64}
	if ours.Continues(theirs.Stamp()) {
		return loss
	}
	for _, t := range theirs.Rewritten {
		later := t.Imported >= max(ours.Written, 1) && t.Revision > ours.Receipt.Announced.Revision
		// A purge rewrites a time too, and keeps the date of its last import.
		if later && t.Imported != ours.LastRewrite(t.From, t.To).Imported {
			loss.ID, loss.From, loss.Until = xxhash.Sum64String(idOf(theirs.Stamp()))|1, min(loss.From, t.From), max(loss.Until, t.To)
		}
	}
	return loss
}
