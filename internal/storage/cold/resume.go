package cold

import (
	"cmp"
	"errors"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// resume lets a rebuilt group take up the manifest of its lost history, which may have merges and handovers that the surviving replica
// missed. It is the only way in which a running group takes a catalog from the bucket. No other edit of the cold tier is committed before
// it.
func (k *Keeper) resume() error {
	survived := k.catalog.SurvivedAt(k.editor.RebuiltAt())
	if survived == nil {
		k.fork.clear()
		return nil
	}
	if !k.fork.worthALook(k.tier.Runtime.Elapsed(), k.ages.watch) {
		return nil
	}
	if _, err := k.recognize(); err != nil && !errors.Is(err, errUnmarked) {
		return err
	}
	record := k.tier.record()
	if record.Unsettled() {
		return nil
	}
	heads, portraits, err := k.laterHistories(*survived, &record)
	if err != nil {
		return err
	}
	homes, err := objstore.Homes(k.tier.Bucket, k.clusterID)
	if err != nil {
		return err
	}
	resumed, decided := k.fork.decide(k.ofOwnCluster(heads, homes))
	if !decided {
		return nil
	}
	if resumed != nil && !k.group.Accounts(resumed.Receipt.LastAck) {
		k.group.Heed(resumed.Receipt.LastAck)
		return catalog.ErrOvertaken
	}
	if !k.accountsForDropped(cmp.Or(resumed, k.catalog), portraits, &record) {
		return catalog.ErrOvertaken
	}
	edit := catalog.Edit{Kind: catalog.Resume}
	if resumed == nil {
		err = k.resumeLabels(&edit, *survived, len(portraits) > 0)
	} else {
		edit.Lost, err = k.withoutOwnErasures(resumed)
	}
	if err != nil {
		return err
	}
	if p := portraits[resumed]; p != nil && k.tier.Bequeath != nil {
		if edit.Strays, err = k.tier.Bequeath(k.folder, resumed, p); err != nil {
			return catalog.ErrOvertaken // Control is busy just after a recovery, and the chore must not rest for that.
		}
	}
	return k.edit(edit)
}

// withoutOwnErasures returns a lost catalog less the erasures that the group has. All of them might not fit in one entry of the log, so
// if many are left it waits until the group has taken those of the record, which come in steps.
func (k *Keeper) withoutOwnErasures(lost *catalog.Catalog) (*catalog.Catalog, error) {
	rest := *lost
	rest.Erasures = lost.Erasures.Without(k.catalog.Erasures)
	if rest.Erasures.Len() >= catalog.ManyErasures && k.catalog.Erased < k.group.Portrait().Edits.LastDelete {
		return nil, catalog.ErrOvertaken
	}
	return &rest, nil
}

// manifestsWithFormer lists the group's manifests in order of revision, with the bucket to read each from. After a move, the last
// ones may not have been copied yet. A former bucket that does not answer counts as given up.
func (k *Keeper) manifestsWithFormer() ([]objstore.Object, map[string]*objstore.Store, error) {
	manifests, err := k.tier.ListManifests(k.folder)
	homes := map[string]*objstore.Store{}
	for _, o := range manifests {
		homes[o.Name] = k.tier.Store
	}
	if err != nil || k.tier.Former == nil || k.tier.Former() == "" {
		return manifests, homes, err
	}
	if b, gone := k.tier.OpenOther(k.tier.Former()); gone == nil {
		former := objstore.New(k.tier.Runtime, b)
		left, _ := former.ListManifests(k.folder)
		for _, o := range left {
			if homes[o.Name] == nil {
				manifests, homes[o.Name] = append(manifests, o), former
			}
		}
	}
	slices.SortStableFunc(manifests, func(a, b objstore.Object) int { return cmp.Compare(a.Revision, b.Revision) })
	return manifests, homes, nil
}

// laterHistories returns the catalog and the portrait of the newest manifest of each history that goes on from a revision.
// One that may show a dropped order has only its portrait there.
func (k *Keeper) laterHistories(survived catalog.Stamp, record *cluster.Record) (heads []*catalog.Catalog, portraits map[*catalog.Catalog]*cluster.Portrait, _ error) {
	manifests, homes, err := k.manifestsWithFormer()
	if err != nil {
		return nil, nil, err
	}
	portraits = map[*catalog.Catalog]*cluster.Portrait{}
	var parted []*catalog.Catalog
	var read []catalog.Stamp
	site := k.group.Receipt().Site
	for _, o := range slices.Backward(manifests) {
		if o.Revision <= survived.Revision {
			break
		}
		if slices.ContainsFunc(heads, func(c *catalog.Catalog) bool { return c.Receipt.Site == site && c.Committed(o.Stamp) }) ||
			o.Writer != 0 && slices.ContainsFunc(read, func(s catalog.Stamp) bool { return s.Writer == o.Writer }) {
			continue
		}
		later, err := homes[o.Name].ReadManifest(o)
		if err != nil {
			return nil, nil, err
		}
		portraits[&later.Catalog] = later.Cluster
		if ruledOut(record, &later.Catalog, later.Cluster) {
			continue
		}
		read = append(read, o.Stamp)
		// A manifest of this site stays a candidate even if a copy at another site has continued from it.
		continued := slices.ContainsFunc(heads, func(c *catalog.Catalog) bool { return later.Receipt.Site != site && c.Committed(o.Stamp) })
		if !continued && k.goesOnFrom(&later.Catalog, survived) {
			heads = append(heads, &later.Catalog)
		} else if k.replacesTail(&later.Catalog, manifests) && !slices.ContainsFunc(parted, func(c *catalog.Catalog) bool { return c.Committed(o.Stamp) }) {
			parted = append(parted, &later.Catalog)
		}
	}
	if len(heads) == 0 {
		heads = parted
	}
	return heads, portraits, nil
}

// replacesTail reports whether a later catalog goes on from the Keeper's, less some last edits that seem never to have been committed.
// A leader that is cut off leaves such edits in its log, and a rebuilding from that log applies them. No manifest can show them.
func (k *Keeper) replacesTail(later *catalog.Catalog, manifests []objstore.Object) bool {
	c := k.catalog
	shared := later.PartedAfter(c)
	return later.Receipt.Site == k.group.Receipt().Site && later.Written >= c.Written && later.Outdoes(c) &&
		!slices.ContainsFunc(manifests, func(o objstore.Object) bool { return o.Revision > shared && c.Committed(o.Stamp) })
}

// goesOnFrom reports whether a later catalog continues from s, which is one of the Keeper's own revisions. If the later one has forgotten
// who made s, it counts only if it is from this site and in no way behind the Keeper's catalog.
func (k *Keeper) goesOnFrom(later *catalog.Catalog, s catalog.Stamp) bool {
	c := k.catalog
	return later.Continues(s) || later.Forgot(s) && later.Receipt.Site == k.group.Receipt().Site &&
		later.Written >= c.Written && later.Below >= c.Below && later.RetainedFrom >= c.RetainedFrom
}

// ofOwnCluster leaves out the histories of copies of the cluster. Another site's history can be the group's own only if that has become the
// bucket's home since the survivor's time, or if the cluster has moved, and has written nothing since.
func (k *Keeper) ofOwnCluster(heads []*catalog.Catalog, homes cluster.Homes) []*catalog.Catalog {
	site, later := k.group.Receipt().Site, homes.After(k.catalog.Receipt.Site)
	moved := slices.DeleteFunc(slices.Clone(heads), func(c *catalog.Catalog) bool {
		return c.Receipt.Site == site || !slices.Contains(later, c.Receipt.Site)
	})
	if len(moved) > 0 {
		return append(slices.DeleteFunc(heads, func(c *catalog.Catalog) bool {
			return c.Receipt.Site != site || slices.ContainsFunc(moved, func(m *catalog.Catalog) bool { return m.Committed(c.Stamp()) })
		}), moved...)
	}
	if site == 0 || k.catalog.Receipt.Site == site || slices.ContainsFunc(heads, func(c *catalog.Catalog) bool { return c.Receipt.Site == site }) {
		return slices.DeleteFunc(heads, func(c *catalog.Catalog) bool { return c.Receipt.Site != site })
	}
	return heads
}
