package store

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/replication/transfer"
	"github.com/veltra-grid/wattshed/internal/role/store/recovery"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// recoveryStore is the recovery.Store of a Store.
type recoveryStore struct{ *Store }

func (s recoveryStore) LeaderFor(req *rpc.Request) (*consensus.Replica, []byte, error) {
	return s.leaderFor(req)
}

func (s recoveryStore) Of(r *consensus.Replica) *recovery.Replica {
	if m, ok := r.Machine().(*machine); ok {
		return m.recovery
	}
	return nil
}

func (s recoveryStore) Current(r *consensus.Replica, timeout time.Duration) (*recovery.Replica, *hot.Snapshot, error) {
	m, snap, err := s.current(r, timeout)
	if err != nil {
		return nil, nil, err
	}
	return m.recovery, snap.Snapshot, nil
}

func (s recoveryStore) OpenCopy(surplus quarantine.Surplus, without []string) (*hot.Engine, *doubt.Record, error) {
	var saved state
	if len(surplus.State) > 0 {
		if err := json.Unmarshal(surplus.State, &saved); err != nil {
			return nil, nil, err
		}
	}
	settings := &s.agent.View().Settings
	engine, err := hot.Open(hot.Config{
		Runtime: s.rt, FS: s.newBorrower(saved.Borrowed), Dir: surplus.Dir, Fields: len(settings.Fields), Shared: hot.NewShared(),
		LateWindow: settings.LateWindow, HotRetention: settings.HotRetention, ColdCatalog: saved.Cold, Without: without,
	}, saved.Hot)
	return engine, &saved.Doubts, err
}

func (recoveryStore) CatalogOfCopy(surplus quarantine.Surplus) (*catalog.Catalog, error) {
	return catalogOf(surplus.State, surplus.Dir)
}

func catalogOf(encoded []byte, dir string) (*catalog.Catalog, error) {
	var saved state
	if err := json.Unmarshal(encoded, &saved); err != nil {
		return nil, err
	}
	return hot.CatalogOf(saved.Hot, dir)
}

// Mirror returns the cold store's copies of the files of a checkpoint with some state.
func (s *Store) Mirror(dir string, state []byte) (transfer.Source, error) {
	c, err := catalogOf(state, dir)
	if err != nil {
		return nil, err
	}
	return s.tier.Source("").Download(c.OwnCopies()...), nil
}

// Floors returns the floor and the end of cold time. From those, consensus can tell in which time a history that parts here may differ.
func (m *machine) Floors() durable.Floors {
	return durable.Floors{Floor: m.engine.Floor(), Final: m.Catalog().Below}
}

// AwaitTails is called by consensus when a leadership begins that may have replaced acknowledged entries.
func (m *machine) AwaitTails(from int64) { m.recovery.AwaitTails(from) }

// Obtain fetches a block from a peer, and reports whether it has. For a block that is or was stranded, it also tries the bucket.
func (m *machine) Obtain(name string) bool {
	c := m.Catalog()
	copies := slices.Concat(c.Stranded, slices.DeleteFunc(slices.Clone(c.Copies), func(c catalog.Copy) bool { return !c.Reclaimed }))
	// Only a new incarnation of control can lack a scheme that a lost history went by.
	if i := slices.IndexFunc(c.Stranded, func(c catalog.Copy) bool { return c.Name == name }); i >= 0 && m.store.agent.View().Incarnation != 0 {
		if !m.store.tier.Vet(coldGroup{m, m.recovery}, m.engine.Editor(), m.store.host.Scheduler, c.Stranded[i], m.recovery.Placed) {
			return false
		}
	}
	var bucket []transfer.Source
	if i := slices.IndexFunc(copies, func(c catalog.Copy) bool { return c.Name == name }); i >= 0 {
		bucket = append(bucket, m.store.tier.Source("").Download(copies[i]))
	}
	return m.replica.Files.Obtain(name, m.stopped, bucket...) == nil
}

// coldGroup is the cold.Group of a machine.
type coldGroup struct {
	*machine
	*recovery.Replica
}

// StoreLate implements cold.Group. While the group is busy or has no room it answers Unavailable, since an error would make its caller
// read all the points again.
func (g coldGroup) StoreLate(points *batch.Points, version point.Version) (outcomes []point.Outcome, err error) {
	err = errLateBusy
	if g.store.agent.View().HasRoom(g.group()) {
		outcomes, err = g.StoreOwn(points, version)
	}
	if errors.Is(err, errLateBusy) {
		return slices.Repeat([]point.Outcome{point.Unavailable}, points.Len()), nil
	}
	return outcomes, err
}
