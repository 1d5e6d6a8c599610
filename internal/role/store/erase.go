package store

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// takeErasures commits the deletes that the node's view has and the group's catalog lacks. Only a leader can.
func (m *machine) takeErasures() error {
	view := m.store.agent.View()
	if view.Edits.LastDelete <= m.Catalog().Erased {
		return nil
	}
	// Many reads may notice a delete at once, and one entry serves them all.
	if !m.erasing.Acquire(1, commitTimeout) {
		return rpc.Errorf(rpc.Unavailable, "the group has yet to commit a delete")
	}
	defer m.erasing.Release(1)
	for lists := m.store.shelf.Lists(); m.Catalog().Erased < view.Edits.LastDelete; {
		edit, err := m.nextErasures(view, lists)
		if err == nil {
			err = m.commitErasures(edit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// nextErasures returns the edit that takes the next deletes. A group that was rebuilt may lack far more than fit in one entry.
func (m *machine) nextErasures(view *cluster.View, lists func(*cluster.Edit) ([]string, error)) (catalog.Edit, error) {
	edit := catalog.Edit{Kind: catalog.Erase, Number: view.Edits.LastDelete, Now: m.Time(), Bucket: int64(view.Settings.ColdBucket)}
	size := 0
	for deleted := range view.Edits.Deletes(m.Catalog().Erased) {
		own := slices.DeleteFunc(view.Timeline.Touching(deleted.Selector()), func(p *timeline.Partition) bool { return p.Group != m.replica.Group })
		if len(own) == 0 {
			continue
		}
		meters, err := lists(deleted)
		if err != nil {
			return edit, err
		}
		if meters = timeline.MetersIn(own, meters); len(meters) == 0 {
			continue
		}
		for _, meter := range meters {
			size += len(meter)
		}
		if size > editlog.MaxDeleteBytes && len(edit.Deletions) > 0 {
			edit.Number = edit.Deletions[len(edit.Deletions)-1].Edit
			break
		}
		edit.Deletions = append(edit.Deletions, catalog.Deletion{Edit: deleted.Number, Meters: meters, From: deleted.From, To: deleted.To})
	}
	return edit, nil
}

func (m *machine) commitErasures(edit catalog.Edit) error {
	if len(edit.Deletions) > 0 {
		// An empty group has no floor, and its time would never go cold.
		if err := m.closeDue(); err != nil {
			return err
		}
	}
	_, err := m.engine.Editor().Propose(edit)
	return err
}

// claim commits the claims that some points of an import or a replace need.
func (m *machine) claim(points *batch.Points, version point.Version) error {
	if version.Edit() == 0 {
		return nil
	}
	err := m.closeDue() // An empty group has no floor, and would claim all that an import sends.
	if claims := m.engine.Claims(points, version); err == nil && len(claims) > 0 {
		_, err = m.engine.Editor().Propose(catalog.Edit{Kind: catalog.AddClaims, Number: version.Edit(), Claims: claims})
	}
	return err
}

// keepErasures is takeErasures for a chore.
func (m *machine) keepErasures() (more bool, _ error) {
	if !m.Leading() {
		return false, nil
	}
	return false, m.takeErasures()
}

// serveErase answers once the group hides the points of a delete.
func (s *Store) serveErase(req *rpc.Request) ([]byte, error) {
	r, body, err := s.leaderFor(req)
	if err != nil {
		return nil, err
	}
	number, _ := binary.Uvarint(body)
	applied, err := r.Read(readTimeout)
	if err != nil {
		return nil, err
	}
	if _, err := s.agent.WithEdit(number, commitTimeout); err != nil {
		return nil, err
	}
	m := applied.(*machine)
	switch err := m.takeErasures(); {
	case err != nil:
		return nil, err
	case m.Catalog().Erased < number:
		return nil, rpc.Errorf(rpc.NotFound, "delete %d is not on record", number)
	case slices.ContainsFunc(m.Catalog().Erasures.Terms(), func(e catalog.Erasure) bool { return e.Edit == number && e.Cut }):
		return nil, rpc.Errorf(rpc.Conflict, "delete %d has failed: %s", number, cluster.CutBucket)
	}
	return nil, nil
}

// provenStore is the purge.Store of a Store.
type provenStore struct{ *Store }

func (provenStore) CatalogOf(state []byte, dir string) (*catalog.Catalog, error) {
	return catalogOf(state, dir)
}

func (provenStore) Leader(r *consensus.Replica) func() *catalog.Catalog {
	if m, ok := r.Machine().(*machine); ok && m.coldHealth().Marked && !m.recovery.Searching(m.Catalog()) {
		return m.Catalog
	}
	return nil
}

func (s provenStore) HoldsStaged(since time.Duration) bool {
	return s.staging.any(func(p *stagedPiece) bool { return p.file != nil && p.begun < since }) || s.staging.hasLeftovers()
}
