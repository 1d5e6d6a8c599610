package cold

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// NewMirror returns a Keeper that copies the group's blocks to the bucket, and absorbs stranded copies. It needs a task of its
// own, since a handover or a merge of the other Keeper's may take hours.
func (t *Tier) NewMirror(g Group, editor *catalog.Editor, scheduler *admit.Scheduler) *Keeper {
	k := t.newKeeper(g, editor, scheduler, catalog.Mirroring)
	k.chores = append(k.chores, chore{name: "mirror", run: k.mirror}, chore{name: "stranded copy", run: (&absorber{keeper: k}).absorb},
		chore{name: "mirror of a merged annex", run: k.mirrorMerged})
	return k
}

// mirror copies one block. The service checks each object's digest, and the block's own hash is checked before
// its last object goes, so nothing is read back.
func (k *Keeper) mirror() (bool, error) {
	if k.settings.ColdURL == "" || k.catalog.NextToMirror() == nil {
		return false, nil
	}
	hot, err := k.group.SealedSnapshot()
	if err != nil {
		return false, err
	}
	defer hot.Release()
	next := hot.Catalog().NextToMirror()
	if next == nil {
		return false, nil
	}
	edit := catalog.Edit{Kind: catalog.Mirror, Copy: &catalog.Copy{Block: *next}}
	return true, k.withIntent(&edit, next.To, func(l *objstore.Labour, name string) error {
		edit.Copy.Object = name
		return k.putCopy(l, hot, *edit.Copy)
	})
}

// bringHome copies one segment of a restored group into its own bucket, newest first.
func (k *Keeper) bringHome() (bool, error) {
	for _, borrowed := range slices.Backward(catalog.FilesOf(k.catalog)) {
		if borrowed.Source == "" || borrowed.Damaged {
			continue
		}
		own := borrowed
		own.Source = ""
		return k.withUploadTurn(func() (bool, error) {
			err := k.addSegment(&catalog.Edit{Kind: catalog.BringHome, Inputs: []string{borrowed.Name}, Segment: &own},
				func(l *objstore.Labour, s *segment) error {
					return l.CopySegment(k.tier.HomeOf(borrowed), borrowed, *s, k.beforePut)
				})
			return true, k.blame(err, borrowed)
		})
	}
	return false, nil
}
