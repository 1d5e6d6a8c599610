package cold

import (
	"io"
	"slices"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// NewMirror returns a Keeper whose one chore is to copy the group's blocks to the bucket. It needs a task of its
// own, since a handover or a merge of the other Keeper's may take hours.
func (t *Tier) NewMirror(g Group, editor *catalog.Editor, scheduler *sched.Scheduler) *Keeper {
	k := t.newKeeper(g, editor, scheduler, catalog.Mirroring)
	k.chores = append(k.chores, chore{name: "mirror", run: k.mirror})
	return k
}

// mirror copies one block. The service checks each object's digest, and the block's own hash is checked before
// its last object goes, so nothing is read back.
func (k *Keeper) mirror() (bool, error) {
	if k.catalog.NextToMirror() == nil {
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
	return true, k.withIntent(&edit, next.To, func(l *labour, name string) error {
		edit.Copy.Object = name
		return l.putFile(fileOfCopy(*edit.Copy), k.intentStands, func(w io.Writer) error { return hot.CopyBlock(w, next.Name) })
	})
}

// bringHome copies one segment of a restored group into its own bucket, newest first.
func (k *Keeper) bringHome() (bool, error) {
	for _, borrowed := range slices.Backward(k.catalog.Segments) {
		if borrowed.Source == "" || borrowed.Damaged {
			continue
		}
		own := borrowed
		own.Source = ""
		return k.withUploadTurn(func() (bool, error) {
			err := k.addSegment(catalog.Edit{Kind: catalog.BringHome, Inputs: []string{borrowed.Name}, Segment: &own},
				func(l *labour, s *segment) error { return l.copySegment(k.tier, borrowed, *s, k.beforePut) })
			return true, k.blame(err, borrowed)
		})
	}
	return false, nil
}
