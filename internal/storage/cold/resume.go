package cold

import (
	"errors"
	"slices"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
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
	heads, err := k.laterHistories(*survived)
	if err != nil {
		return err
	}
	resumed, decided := k.fork.decide(k.atOwnSite(heads))
	if !decided {
		return nil
	}
	if resumed != nil && !k.group.Accounts(resumed.Receipt.LastAck) {
		k.group.Heed(resumed.Receipt.LastAck)
		return catalog.ErrOvertaken
	}
	return k.edit(catalog.Edit{Kind: catalog.Resume, Lost: resumed})
}

// laterHistories returns the newest manifest of each history that goes on from a revision.
func (k *Keeper) laterHistories(survived catalog.Stamp) (heads []*catalog.Catalog, _ error) {
	manifests, err := k.tier.ListManifests(k.folder)
	if err != nil {
		return nil, err
	}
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
		later, err := k.tier.ReadManifest(o)
		if err != nil {
			return nil, err
		}
		read = append(read, o.Stamp)
		// A manifest of this site stays a candidate even if a copy at another site has continued from it.
		continued := slices.ContainsFunc(heads, func(c *catalog.Catalog) bool { return later.Receipt.Site != site && c.Committed(o.Stamp) })
		if !continued && k.goesOnFrom(&later.Catalog, survived) {
			heads = append(heads, &later.Catalog)
		}
	}
	return heads, nil
}

// goesOnFrom reports whether a later catalog continues from s, which is one of the Keeper's own revisions. If the later one has forgotten
// who made s, it counts only if it is from this site and in no way behind the Keeper's catalog.
func (k *Keeper) goesOnFrom(later *catalog.Catalog, s catalog.Stamp) bool {
	c := k.catalog
	return later.Continues(s) || later.Forgot(s) && later.Receipt.Site == k.group.Receipt().Site &&
		later.Written >= c.Written && later.Below >= c.Below && later.RetainedFrom >= c.RetainedFrom
}

// atOwnSite leaves out the histories of copies of the cluster. Another site's history can be the group's own only if the cluster
// has moved, and has written nothing since.
func (k *Keeper) atOwnSite(heads []*catalog.Catalog) []*catalog.Catalog {
	site := k.group.Receipt().Site
	if site == 0 || k.catalog.Receipt.Site == site || slices.ContainsFunc(heads, func(c *catalog.Catalog) bool { return c.Receipt.Site == site }) {
		return slices.DeleteFunc(heads, func(c *catalog.Catalog) bool { return c.Receipt.Site != site })
	}
	return heads
}
