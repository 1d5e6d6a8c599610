package store

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// Only stores have the bucket's key, so they read and write the record of orders for control.

func (s *Store) serveRecord(_ string, req cluster.RecordRequest) (cluster.RecordPage, error) {
	b, err := s.tier.OpenOther(req.URL)
	if err != nil {
		return cluster.RecordPage{}, err
	}
	if req.Volume != 0 {
		schemes, err := backup.ReadSchemes(objstore.New(s.rt, b), req.Cluster, req.Volume)
		return cluster.RecordPage{Schemes: schemes}, err
	}
	return objstore.ServeRecord(s.rt, b, &req)
}

// keepTables compares the group's labels and exchanges with the versions that control knows of, and brings either side up to date.
func (m *machine) keepTables() (more bool, _ error) {
	view, c := m.store.agent.View(), m.Catalog()
	if m.replica.Group != labels.Group || !m.Leading() || !view.RecordsOrders() || m.recovery.Searching(c) {
		return false, nil
	}
	tables := cold.VersionsOf(c)
	tables.Facts = tables.Exchanges > 0 || catalog.LabelsOf(c).Facts
	if err := m.markLostTables(); err != nil || view.Record.Tables.With(tables) == view.Record.Tables {
		return false, err
	}
	return false, m.store.agent.RecordTables(tables)
}

// announceFacts tells control before the cluster's first facts or exchanges. Until then, energy can do without their group.
func (s *Store) announceFacts(work labels.Import) error {
	hasFacts := work.Exchanges || slices.ContainsFunc(work.Batches, func(batch *labels.File) bool { return len(batch.Facts) > 0 })
	if !hasFacts || s.agent.View().Record.Tables.Facts {
		return nil
	}
	return s.agent.RecordTables(cluster.Tables{Facts: true})
}

// markLostTables commits that the group lacks a table, as after it was rebuilt or its disks went back. Control hears only of committed
// versions, so the edit does nothing if the leader merely lags.
func (m *machine) markLostTables() (err error) {
	_, folder := m.ID()
	if edit, found := cold.LostTables(folder, m.Catalog(), m.store.agent.View().Record.Tables); found {
		_, err = m.engine.Editor().Propose(edit)
	}
	return err
}
