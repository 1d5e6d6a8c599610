package recovery

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
)

// Cold points, labels and exchanges are in no entry of the log, but in files that a catalog names. So a salvage ends by comparing the
// copy's catalog with its group's.

// compareCold removes from the leftover the time that went cold in the copy's own history, as far as the group has that cold data too.
func (v *salvager) compareCold() error {
	if v.leftover.Until == 0 || v.leftover.From >= v.catalog.Below {
		return nil
	}
	theirs, err := v.groupsCatalog(v.group)
	if err != nil {
		return err
	}
	if theirs.SurvivedAt(v.agent.View().Groups[v.group].RebuiltAt) != nil {
		v.deferred = true // the group may yet find it in the bucket
	}
	if v.leftover.From = max(v.leftover.From, theirs.Shares(v.catalog)); v.leftover.From >= v.leftover.Until {
		v.leftover = quarantine.Leftover{}
	}
	return nil
}

// compareImports adds to the leftover the cold time into which the copy's history has imported since some time, if the group
// lacks that, and has not found it in the bucket.
func (v *salvager) compareImports(since int64) error {
	rebuiltAt, own := v.agent.View().Groups[v.group].RebuiltAt, v.proven
	if rebuiltAt != v.rebuiltAt {
		own = v.catalog
	}
	imports := slices.DeleteFunc(slices.Clone(own.Rewritten), func(t catalog.RewrittenTime) bool { return t.Imported <= since })
	if len(imports) == 0 {
		return nil
	}
	theirs, err := v.groupsCatalog(v.group)
	if err != nil {
		return err
	}
	for _, t := range imports {
		switch {
		case theirs.HasImport(t, own):
		case theirs.SurvivedAt(rebuiltAt) != nil:
			v.deferred = true
		default:
			v.leftover.Cover(t.From, t.To)
		}
	}
	return nil
}

// compareTables tells control of the labels and exchanges that the copy's history has committed. A group with older ones then refuses
// those, and takes the later ones back from the bucket.
func (v *salvager) compareTables() error {
	view, own := v.agent.View(), cold.VersionsOf(v.proven)
	dropped := slices.ContainsFunc(view.Record.Dropped, func(d cluster.Dropped) bool { return d.Table != 0 && d.Table <= max(own.Labels, own.Exchanges) })
	if known := view.Record.Tables; known.With(own) == known || !view.RecordsOrders() || dropped {
		return nil
	}
	if view.Record.Unsettled() { // An operator has yet to take or drop that import.
		v.deferred = true
		return nil
	}
	return v.agent.RecordTables(own)
}
