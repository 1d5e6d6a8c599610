package store

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// Only stores have the bucket's key, so they read and write the record of orders for control.

const (
	// A former bucket may be gone for good.
	farewellTries = 12
	farewellPause = 5 * time.Second
)

func (s *Store) serveRecord(_ string, req cluster.RecordRequest) (cluster.RecordPage, error) {
	page, err := s.callRecord(req)
	if err == nil && req.Former != "" {
		s.rt.Go(func() { s.sayFarewell(req) })
	}
	return page, err
}

func (s *Store) callRecord(req cluster.RecordRequest) (cluster.RecordPage, error) {
	b, err := s.tier.OpenOther(req.URL)
	if err != nil {
		return cluster.RecordPage{}, err
	}
	return objstore.ServeRecord(s.rt, b, &req)
}

// sayFarewell puts a move into the bucket that the cluster has left, since a recovery that has forgotten the move looks there.
func (s *Store) sayFarewell(req cluster.RecordRequest) {
	req.URL, req.Nonce = req.Former, 0
	for range farewellTries {
		if _, err := s.callRecord(req); err == nil {
			return
		}
		sched.Sleep(s.rt, farewellPause)
	}
}

// keepTables tells control of the labels and exchanges that it has not heard of, so that their loss with the group would be noticed.
func (m *machine) keepTables() (more bool, _ error) {
	view, c := m.store.agent.View(), m.Catalog()
	tables := cluster.Tables{Labels: catalog.TableOf(c, false).LabelVersion, Exchanges: catalog.TableOf(c, true).LabelVersion}
	if !m.Leading() || !view.RecordsOrders() || view.Record.Tables.With(tables) == view.Record.Tables {
		return false, nil
	}
	return false, m.store.agent.RecordTables(tables)
}
