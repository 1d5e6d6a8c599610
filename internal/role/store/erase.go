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
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// takeErasures commits the deletes that the node's view has and the group's catalog lacks. Only a leader can.
func (m *machine) takeErasures() error {
	view, taken := m.store.agent.View(), m.Catalog().Erased
	if view.Edits.LastDelete <= taken {
		return nil
	}
	// Many reads may notice a delete at once, and one entry serves them all.
	if !m.erasing.Acquire(1, commitTimeout) {
		return rpc.Errorf(rpc.Unavailable, "the group has yet to commit a delete")
	}
	defer m.erasing.Release(1)
	if taken = m.Catalog().Erased; view.Edits.LastDelete <= taken {
		return nil
	}
	edit := catalog.Edit{Kind: catalog.Erase, Number: view.Edits.LastDelete, Now: view.Clock.Time, Bucket: int64(view.Settings.ColdBucket)}
	for deleted := range view.Edits.Deletes(taken) {
		if meters := metersOf(deleted.Selector(), view.Timeline, m.replica.Group); len(meters) > 0 {
			edit.Deletions = append(edit.Deletions, catalog.Deletion{Edit: deleted.Number, Meters: meters, From: deleted.From, To: deleted.To})
		}
	}
	if len(edit.Deletions) > 0 {
		// An empty group has no floor, and its time would never go cold.
		if err := m.closeDue(); err != nil {
			return err
		}
	}
	_, err := m.engine.Editor().Propose(edit)
	return err
}

// metersOf returns those of a selector's meters that a group has owned in some of its time.
func metersOf(sel point.Selector, line *timeline.Timeline, group timeline.GroupID) []string {
	own := slices.DeleteFunc(line.Touching(sel), func(p *timeline.Partition) bool { return p.Group != group })
	return slices.DeleteFunc(slices.Clone(sel.Meters), func(meter string) bool {
		return !slices.ContainsFunc(own, func(p *timeline.Partition) bool { return p.Keys.Contains([]byte(meter)) })
	})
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
	case slices.ContainsFunc(m.Catalog().Erasures, func(e catalog.Erasure) bool { return e.Edit == number && e.Cut }):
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
