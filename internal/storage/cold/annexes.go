package cold

import (
	"cmp"
	"io"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// roundBytes bounds the annexes that share one intent, unless a single one is larger. A new leader loses no more work than that.
const roundBytes = 256 << 20

// NewLateMirror returns a Keeper that copies the group's new postings to the bucket. It has a task of its own, so that the copy of
// a large block never holds them up.
func (t *Tier) NewLateMirror(g Group, editor *catalog.Editor, scheduler *admit.Scheduler) *Keeper {
	k := t.newKeeper(g, editor, scheduler, catalog.MirroringLate)
	k.chores = append(k.chores, chore{name: "mirror of late points", run: k.mirrorLate})
	return k
}

// mirrorLate copies the postings that have no copy yet. Once it has caught up, it pauses for ages.late. That pause is in elapsed time,
// because cluster time stands still without control. A new leader begins with no pause.
func (k *Keeper) mirrorLate() (bool, error) {
	now := k.tier.Runtime.Elapsed()
	if now < k.lateDue {
		return false, nil
	}
	posted := k.catalog.Posted
	worked, err := k.copyAnnexes((*catalog.Catalog).UnmirroredAnnexes)
	if worked && k.catalog.AnnexesMirrored() > posted {
		k.lateDue = now + k.ages.late
	}
	return worked, err
}

// mirrorMerged copies the annexes that were merged since they were copied, so that the bucket needs no more copies than there are
// annexes. It waits while any block has no copy.
func (k *Keeper) mirrorMerged() (bool, error) {
	if k.settings.ColdURL == "" || k.catalog.NextToMirror() != nil {
		return false, nil
	}
	return k.copyAnnexes((*catalog.Catalog).MergedSinceMirrored)
}

// copyAnnexes copies one round of the annexes that choose returns. It reads them from a snapshot, so merges cannot disturb it.
func (k *Keeper) copyAnnexes(choose func(*catalog.Catalog) []catalog.Annex) (bool, error) {
	if len(choose(k.catalog)) == 0 {
		return false, nil
	}
	hot, err := k.group.SealedSnapshot()
	if err != nil {
		return false, err
	}
	defer hot.Release()
	annexes := firstRound(choose(hot.Catalog()))
	if len(annexes) == 0 {
		return false, nil
	}
	last := annexes[len(annexes)-1]
	edit := catalog.Edit{Kind: catalog.MirrorAnnexes, Task: k.task, From: min(hot.Catalog().AnnexesMirrored(), last.PostedFrom)}
	for _, a := range annexes {
		edit.AnnexCopies = append(edit.AnnexCopies, catalog.AnnexCopy{Annex: a})
	}
	return true, k.withIntent(&edit, last.PostedTo, func(l *objstore.Labour, _ string) error {
		for i := range edit.AnnexCopies {
			copied := &edit.AnnexCopies[i]
			// The names of one intent differ in their last part, since annexes are disjoint in posted time.
			copied.Object = k.nameOf(edit.Intent, copied.PostedTo)
			if err := k.putCopy(l, hot, copied.File()); err != nil {
				return err
			}
		}
		return nil
	})
}

func firstRound(annexes []catalog.Annex) []catalog.Annex {
	var size int64
	for i, a := range annexes {
		if size += a.Bytes; i > 0 && size > roundBytes {
			return annexes[:i]
		}
	}
	return annexes
}

// putCopy uploads one of a snapshot's files under the standing intent.
func (k *Keeper) putCopy(l *objstore.Labour, hot objstore.Snapshot, copied catalog.Copy) error {
	proceed := func() error { return cmp.Or(k.clearUpload(), k.intentStands()) }
	return l.PutFile(objstore.FileOfCopy(copied), proceed, func(w io.Writer) error { return hot.CopyBlock(w, copied.Name) })
}
