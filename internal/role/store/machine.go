package store

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// The first byte of an entry in a data group's log says what follows. A new layout takes a new number.
const (
	entryPoints = iota + 1 // batch segments
	entryFloor             // a timestamp
	entryCold              // an op for the cold catalog
	entryFlush             // nothing: every replica takes a checkpoint here
)

const stateVersion = 1

// state is a checkpoint of a machine.
type state struct {
	Version   int
	Hot, Cold []byte
	Extents   []extent
}

// machine is the state machine of one data replica. What it holds depends on the log alone.
type machine struct {
	store    *Store
	replica  *consensus.Replica
	fields   int
	engine   *hot.Engine
	tier     *cold.Tier   // nil if the cluster has no cold tier
	keeper   *cold.Keeper // likewise
	load     loadMeter
	gatherer gatherer

	// mu makes the tiers' boundary move in one step for readers.
	mu      sync.Mutex
	catalog *cold.Catalog
	extents extents

	closed     atomic.Bool
	closing    sched.Watch
	maintained sched.Signal // the maintenance task has ended

	points   batch.Points
	outcomes []point.Outcome
	replays  replays

	atFlush       bool // the last entry was an entryFlush, and has had no checkpoint
	flushProposed atomic.Bool
}

// OpenMachine opens a data replica's state, and starts its background tasks.
func (s *Store) OpenMachine(r *consensus.Replica, dir string, encoded []byte) (consensus.Machine, error) {
	view := s.agent.View()
	if int(r.Group) >= len(view.Groups) {
		return nil, errors.New("the node does not know the cluster's settings yet")
	}
	saved := state{Version: stateVersion}
	if len(encoded) > 0 {
		if err := json.Unmarshal(encoded, &saved); err != nil {
			return nil, err
		}
	}
	if saved.Version != stateVersion {
		return nil, fmt.Errorf("the checkpoint has version %d, which this program does not know", saved.Version)
	}
	settings := &view.Settings
	m := &machine{store: s, replica: r, fields: len(settings.Fields), maintained: s.rt.NewSignal()}
	m.gatherer.rt, m.gatherer.propose = s.rt, r.Propose
	m.load.since = s.rt.Elapsed()
	m.extents.restore(saved.Extents)
	var err error
	if m.tier, err = s.coldTier(settings); err != nil {
		return nil, err
	}
	if m.catalog, err = cold.Decode(saved.Cold); err != nil {
		return nil, err
	}
	m.engine, err = hot.Open(hot.Config{
		Runtime: s.rt, FS: s.host.FS, Dir: dir, Fields: m.fields, Shared: s.shared, Group: m, Turn: uint64(r.Group),
		LateWindow: settings.LateWindow, HotRetention: settings.HotRetention,
	}, saved.Hot)
	if err != nil {
		return nil, err
	}
	m.startChores()
	return m, nil
}

// Apply returns, for points, nothing if all were accepted and otherwise each one's outcome. It counts those stored.
func (m *machine) Apply(entry []byte) ([]byte, int, error) {
	kind, body := entry[0], entry[1:]
	m.atFlush = kind == entryFlush
	switch {
	case kind == entryFlush:
		return nil, 0, nil
	case kind == entryPoints:
		return m.applyPoints(body)
	case kind == entryFloor && len(body) == 8:
		m.engine.RaiseFloor(int64(binary.LittleEndian.Uint64(body)))
		return nil, 0, nil
	case kind == entryCold:
		return nil, 0, m.applyCold(body)
	default:
		return nil, 0, fmt.Errorf("the log has an entry of kind %d, which this program does not know", kind)
	}
}

func (m *machine) applyPoints(segments []byte) ([]byte, int, error) {
	if err := m.replays.decode(&m.points, segments, m.fields, m.engine.Floor()); err != nil {
		return nil, 0, err
	}
	m.outcomes = slices.Grow(m.outcomes[:0], m.points.Len())[:m.points.Len()]
	if err := m.engine.Apply(&m.points, m.outcomes); err != nil {
		return nil, 0, err
	}
	m.mu.Lock()
	m.extents.cover(&m.points, m.engine.Novel())
	m.mu.Unlock()
	stored, worst := 0, point.Stored
	for _, outcome := range m.outcomes {
		if worst = max(worst, outcome); outcome == point.Stored {
			stored++
		}
	}
	if worst.Accepted() {
		m.replays.remember()
		return nil, stored, nil
	}
	return m.replays.spread(m.outcomes), stored, nil
}

func (m *machine) applyCold(op []byte) error {
	next, err := m.catalog.Apply(op)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if next.Below() > m.catalog.Below() {
		m.engine.DropBelow(next.Below())
		m.extents.dropBelow(next.Below())
	}
	m.catalog = next
	return nil
}

// WantsCheckpoint also has the leader mark the place for the group's next one.
func (m *machine) WantsCheckpoint() bool {
	if m.atFlush {
		return true
	}
	urge := m.engine.Urge()
	if urge == hot.Due && m.Leading() {
		m.proposeFlush()
	}
	return urge == hot.Pressing
}

// proposeFlush does nothing while its last proposal is open.
func (m *machine) proposeFlush() {
	if m.flushProposed.Swap(true) {
		return
	}
	if m.replica.Propose([]byte{entryFlush}, func([]byte, error) { m.flushProposed.Store(false) }) != nil {
		m.flushProposed.Store(false)
	}
}

func (m *machine) Crowded() bool { return m.engine.Crowded() }

func (m *machine) Freeze() consensus.Frozen {
	m.atFlush = false
	return &frozen{m.engine.Freeze(), m.catalog, m.extents.list()}
}

func (m *machine) Close() {
	m.mu.Lock()
	m.closed.Store(true)
	m.mu.Unlock()
	m.closing.Changed()
	m.engine.Close()
	m.maintained.Wait(sched.Forever)
}

type frozen struct {
	*hot.Checkpoint
	catalog *cold.Catalog
	extents []extent
}

func (f *frozen) Write() (encoded []byte, files []string, err error) {
	hotState, files, err := f.Checkpoint.Write()
	if err != nil {
		return nil, nil, err
	}
	encoded, err = json.Marshal(state{stateVersion, hotState, f.catalog.Encode(), f.extents})
	return encoded, files, err
}
