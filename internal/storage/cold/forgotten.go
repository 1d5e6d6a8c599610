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
// lacks that entry. A manifest belongs to a forgotten history, and not to a rival, if it is from this site and continues from the group's
// last manifest, unless the group can have forgotten nothing since it was written.

// forgotten holds the last manifest of each forgotten history, until the group has declared what that history stored. There may be
// several, since disks can be put back more than once.
type forgotten struct {
	histories []history
	rivalAt   uint64 // the manifests up to this revision are a rival's
}

type history struct {
	last catalog.Catalog
	// portrait is that of the manifest. resumable is set if the group was rebuilt, and gets that history's tables only by resuming it.
	portrait  *cluster.Portrait
	resumable bool
	due       time.Duration // the elapsed time from which its loss may be declared
}

// recall records a manifest from the Keeper's first listing, if it may belong to a forgotten history.
func (k *Keeper) recall(manifest *catalog.Manifest, now time.Duration) {
	ours, theirs, f := k.catalog, &manifest.Catalog, &k.rivals.forgotten
	if theirs.Receipt.Site != k.group.Receipt().Site || theirs.Revision < f.rivalAt || !k.goesOnFrom(theirs, ours.Receipt.Announced) ||
		slices.ContainsFunc(f.histories, func(h history) bool { return h.last.Committed(theirs.Stamp()) }) {
		return
	}
	if k.whileRunning(theirs.Receipt) && k.seamSinceManifest() == 0 {
		f.rivalAt = theirs.Revision
		f.histories = slices.DeleteFunc(f.histories, func(h history) bool { return h.last.Revision <= f.rivalAt })
		return
	}
	due := now
	// A rival that started just before this cluster looks like a forgotten history. The wait lets it show itself by another manifest.
	if ours.Written == 0 || theirs.Written-ours.Written < int64(objstore.QuietPeriods*k.ages.period) {
		due += silentPeriods * k.ages.period
	}
	recalled := history{last: *theirs, portrait: manifest.Cluster, resumable: ours.SurvivedAt(k.editor.RebuiltAt()) != nil, due: due}
	f.histories = append(slices.DeleteFunc(f.histories, func(h history) bool { return theirs.Committed(h.last.Stamp()) }), recalled)
}

// whileRunning reports whether a manifest was written since the process started. A manifest dated in the future does not count, since it
// shows only that the clocks have been put back too.
func (k *Keeper) whileRunning(r catalog.Receipt) bool {
	age := time.Duration(k.group.Receipt().Clock - r.Clock)
	return age >= 0 && age < k.tier.Runtime.Elapsed()-k.tier.started
}

// seamSinceManifest returns the newest seam since the group's last manifest, or 0. After one, it proves nothing that this
// process has run on: the group may be going on from the other members' old disks.
func (k *Keeper) seamSinceManifest() uint64 {
	return k.group.SeamSince(k.editor.Catalog().Receipt.Ancestry)
}

// Vouched reports whether some leader has compared the group's log with the bucket since this process started, and since the group can last
// have forgotten anything. Every leader does that before it writes a manifest. Vouched may be called from any task.
func (k *Keeper) Vouched(c *catalog.Catalog) bool {
	return k.whileRunning(c.Receipt) && k.group.SeamSince(c.Receipt.Ancestry) == 0
}

// reckon has the losses of the forgotten histories declared, and returns catalog.ErrOvertaken until all are. The group must write no
// manifest before then, since that would hide those histories from the next leader.
func (k *Keeper) reckon() error {
	f := &k.rivals.forgotten
	// A rebuilt group is about to take up its lost history, imports and all, unless it waits for an operator's choice.
	resuming := k.catalog.SurvivedAt(k.editor.RebuiltAt()) != nil && len(k.Histories("")) == 0
	f.histories = slices.DeleteFunc(f.histories, func(h history) bool {
		imports, due := lostImports(k.catalog, &h.last), k.tier.Runtime.Elapsed() >= h.due
		return k.accountsForTables(&h, due) && k.group.Accounts(h.last.Receipt.LastAck) && (imports.ID == 0 || !resuming && due && k.group.Declare(imports))
	})
	imported, only := k.onlyImported()
	k.health.update(func(h *Health) {
		h.searched, h.searchedUnder, h.Doubts, h.OnlyImports, h.Imported = true, k.rivals.seam, len(f.histories) > 0, only, imported
	})
	if len(f.histories) == 0 {
		return nil
	}
	if i := slices.IndexFunc(f.histories, func(h history) bool { return k.tier.Runtime.Elapsed() >= h.due }); i >= 0 {
		k.group.Heed(f.histories[i].last.Receipt.LastAck)
	}
	return catalog.ErrOvertaken
}

// accountsForTables reports whether the group has a history's labels and exchanges, has marked them as missing, or is not to take them.
// A manifest may be a drill's, so it only has an operator asked, once that is due.
func (k *Keeper) accountsForTables(h *history, due bool) bool {
	record := k.tier.record()
	versions := VersionsOf(&h.last)
	_, lacks := LostTables(k.folder, k.catalog, versions)
	if !lacks || h.resumable || ruledOut(&record, &h.last, h.portrait) {
		return true
	}
	if due && !record.Unsettled() && h.portrait != nil && k.tier.SuspectTables != nil {
		_ = k.tier.SuspectTables(versions, h.portrait) // The next look repeats it.
	}
	return false
}

// onlyImported reports whether there are forgotten histories, and none has stored points but by imports of cold time. It returns that time.
func (k *Keeper) onlyImported() (point.Span, bool) {
	span := point.Span{From: math.MaxInt64}
	for _, h := range k.rivals.forgotten.histories {
		if !k.group.Accounts(h.last.Receipt.LastAck) {
			return point.Span{}, false
		}
		imports := lostImports(k.catalog, &h.last)
		span.From, span.To = min(span.From, imports.From), max(span.To, imports.Until)
	}
	return span, len(k.rivals.forgotten.histories) > 0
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
