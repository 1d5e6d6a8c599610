package cold

import (
	"errors"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A group can forget an import of labels or exchanges. Control may know of it, or learn of it from a copy that was set aside or from an
// operator. The group then commits a missing table, so that no leader serves the older one. A manifest named the file before the import
// was acknowledged, so the group looks for it there, and copies it as its next version.

// VersionsOf returns the versions of a catalog's labels and exchanges.
func VersionsOf(c *catalog.Catalog) cluster.Tables {
	return cluster.Tables{Labels: catalog.TableOf(c, false).LabelVersion, Exchanges: catalog.TableOf(c, true).LabelVersion}
}

// isMissing reports whether a file is from missingTable.
func isMissing(file segment) bool { return file.Damaged && file.Revision() == 0 }

// takeTablesBack is the chore that replaces a missing table by the file that another history has left.
func (k *Keeper) takeTablesBack() (bool, error) {
	now, record := k.tier.Runtime.Elapsed(), k.tier.record()
	if !slices.ContainsFunc(k.catalog.Labels, isMissing) {
		k.tablesDue = 0
		return false, nil
	}
	if now < k.tablesDue || record.Unsettled() || k.Health().Doubts || k.catalog.SurvivedAt(k.editor.RebuiltAt()) != nil {
		return false, nil
	}
	others, err := k.otherHistories(&record)
	if err != nil {
		return false, err
	}
	for _, missing := range k.catalog.Labels {
		// One with a size stands for uploads that no manifest names, so no manifest's file is known to be the last.
		if file, found := lastTable(others, missing); found && isMissing(missing) && missing.SummaryBytes == 0 {
			return true, k.copyTable(file)
		}
	}
	k.tablesDue = now + k.ages.retry
	return false, nil
}

// otherHistories returns the newest manifest of each writer at this site that the group's log does not know.
func (k *Keeper) otherHistories(record *cluster.Record) (others []*catalog.Catalog, _ error) {
	manifests, err := k.tier.ListManifests(k.folder)
	read := map[uint64]bool{}
	for _, o := range slices.Backward(manifests) {
		if err != nil || read[o.Writer] || k.catalog.Committed(o.Stamp) {
			continue
		}
		var m *catalog.Manifest
		if m, err = k.tier.ReadManifest(o); errors.Is(err, objstore.ErrDamaged) {
			err = nil
		} else if err == nil && !ruledOut(record, &m.Catalog, m.Cluster) {
			if read[o.Writer] = true; m.Receipt.Site == k.group.Receipt().Site {
				others = append(others, &m.Catalog)
			}
		}
	}
	return others, err
}

// lastTable returns the file that a missing table stands for, or a later one. It finds none if histories that have parted each have one.
// The histories are newest first.
func lastTable(histories []*catalog.Catalog, missing segment) (last segment, found bool) {
	var newest *catalog.Catalog
	for _, c := range histories {
		switch file := catalog.TableOf(c, missing.Exchanges); {
		case file.LabelVersion < missing.LabelVersion || isMissing(file):
		case newest == nil:
			newest, last = c, file
		case file.Name != last.Name && !newest.Committed(c.Stamp()):
			return last, false
		}
	}
	return last, newest != nil
}

// copyTable commits a copy of another history's file in place of a missing table. The group cannot name the file itself, since its own
// sweep may already have been told that the file is dead.
func (k *Keeper) copyTable(file segment) error {
	if !k.tier.relabelling.Acquire(1, k.Pause()) {
		return catalog.ErrOvertaken
	}
	defer k.tier.relabelling.Release(1)
	copier, own := k.tier.newKeeper(k.group, k.editor, k.scheduler, catalog.Labelling), file
	copier.renew()
	own.Source, own.Damaged, own.LabelVersion = "", false, catalog.LastLabelled(k.catalog).LabelVersion+1
	err := copier.addSegment(&catalog.Edit{Kind: catalog.Relabel, Segment: &own}, func(l *objstore.Labour, s *segment) error {
		return l.CopySegment(k.tier.HomeOf(file), file, *s, copier.beforePut)
	})
	if err != nil {
		_ = k.editor.Tidy(copier.task) // Failing that, the intent falls with the next attempt or leader.
	}
	return err
}
