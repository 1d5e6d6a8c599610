package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/role/store/recovery"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// stateVersion is what is written. Version 1 is also read.
const stateVersion = 2

// state is a checkpoint of a machine.
type state struct {
	Version int
	Hot     []byte
	Cold    []byte `json:",omitempty"` // the catalog, in version 1; it is now part of Hot
	Extents []extent
	// Borrowed are the blocks that Hot names and the checkpoint's files lack.
	Borrowed borrowing    `json:",omitzero"`
	Doubts   doubt.Record `json:",omitzero"`
}

// machine is the state machine of one data replica. What it holds depends on the log alone.
type machine struct {
	store          *Store
	replica        *consensus.Replica
	dir            string
	borrower       *borrower
	engine         *hot.Engine
	keeper, mirror *cold.Keeper
	lateMirror     *cold.Keeper
	load           loadMeter
	gatherer       gatherer
	replays        replays
	poster         poster
	backups        backups
	recovery       *recovery.Replica
	// downloading is held while the machine downloads a block. downloaded is set after the last borrowed block, until the next entry is
	// applied.
	downloading   *sched.Semaphore
	downloaded    atomic.Bool
	loansReleased atomic.Bool
	erasing       *sched.Semaphore // held while deletes are being committed

	mu      sync.Mutex // guards extents
	extents extents

	doubts  atomic.Pointer[doubt.Record]
	checker checker
	stuck   sync.Map // by what a chore does, its error if it keeps failing

	closed  atomic.Bool
	awaited atomic.Pointer[comparison]
	prompts atomic.Uint64
	changed sched.Watch // of closed, prompts and the catalog

	points    sheet.Points
	outcomes  []point.Outcome
	unread    unread
	refusedAt uint64 // the index of the last entry that had a line refused

	atFlush       bool // the last entry was a flush, and has had no checkpoint
	unsaved       bool // the state came from a bucket, and has had no checkpoint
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
	if saved.Version < 1 || saved.Version > stateVersion {
		return nil, s.halt(fmt.Sprint("a checkpoint has version ", saved.Version))
	}
	origin := view.Groups[r.Group].Origin
	restoring := len(encoded) == 0 && origin != nil
	var err error
	if restoring {
		saved, err = s.restoredState(r, dir, origin)
		if err != nil {
			return nil, s.withoutSource(r, err)
		}
	}
	settings := &view.Settings
	m := &machine{store: s, replica: r, dir: dir, unsaved: restoring, erasing: sched.NewSemaphore(s.rt, 1)}
	m.borrower, m.downloading = s.newBorrower(saved.Borrowed), sched.NewSemaphore(s.rt, 1)
	m.gatherer.rt, m.gatherer.onPhase, m.gatherer.record = s.rt, s.passOn, m.recordRefusals
	m.gatherer.scheduler = s.host.Scheduler
	m.gatherer.propose = func(data []byte, done func([]byte, error)) error { return r.Propose(data, failingUnfit(done)) }
	m.load.since = s.rt.Elapsed()
	m.extents.restore(saved.Extents)
	m.doubts.Store(&saved.Doubts)
	m.engine, err = m.openEngine(hot.Config{
		Runtime: s.rt, FS: s.host.Sparing(m.borrower), Dir: dir, Fields: len(settings.Fields), Shared: s.shared, Group: m, Turn: uint64(r.Group),
		LateWindow: settings.LateWindow, HotRetention: settings.HotRetention, Scheduler: s.host.Scheduler, Log: m, ColdCatalog: saved.Cold,
		Yield: r.YieldInApply,
	}, saved.Hot)
	if err != nil && m.borrower.owes() {
		return nil, s.withoutSource(r, m.borrower.blame(err))
	}
	if err != nil {
		return nil, err
	}
	m.recovery = s.Recovery.NewReplica(r, m.engine, m.storeLate, m.doubts.Load)
	s.noteSource(r.Group, nil)
	m.startChores()
	return m, nil
}

// halt ends the node because it has met data of a later release. Replicas that run that release have used the data, so this one may not
// skip it.
func (s *Store) halt(found string) error {
	err := fmt.Errorf("%s: %w", found, cluster.ErrTooOld)
	s.agent.Fatal(err)
	return err
}

// WantsCheckpoint reports whether the replica must take a checkpoint now. If one is merely due, a leader proposes a flush, which marks
// its place in the log for the whole group.
func (m *machine) WantsCheckpoint() bool {
	if m.atFlush || m.unsaved {
		return true
	}
	urgency := m.engine.Urgency()
	if urgency == hot.Due && m.Leading() {
		m.proposeFlush()
	}
	return urgency == hot.Pressing
}

// proposeFlush proposes a flush, unless its last proposal has no answer yet.
func (m *machine) proposeFlush() {
	if m.flushProposed.Swap(true) {
		return
	}
	flush := entry.Flush{Cut: new(m.engine.NextCut())}
	if m.replica.Propose(flush.Encode(), func([]byte, error) { m.flushProposed.Store(false) }) != nil {
		m.flushProposed.Store(false)
	}
}

func (m *machine) Crowded() bool { return m.engine.Crowded() }

func (m *machine) Freeze() consensus.Frozen {
	m.atFlush, m.unsaved = false, false
	return &frozen{m.engine.Freeze(), m.extents.list(), m.doubts.Load(), m.borrower, borrowing{}}
}

func (m *machine) Close() {
	m.closed.Store(true)
	m.changed.Changed()
	m.engine.Close()
	m.downloading.Acquire(1, sched.Forever)
	m.downloading.Release(1)
}

type frozen struct {
	*hot.Checkpoint
	extents  []extent
	doubts   *doubt.Record
	borrower *borrower
	borrowed borrowing
}

func (f *frozen) Write() (encoded []byte, files []string, err error) {
	hotState, files, err := f.Checkpoint.Write()
	if err != nil {
		return nil, nil, err
	}
	files, f.borrowed = f.borrower.split(files)
	encoded, err = json.Marshal(state{Version: stateVersion, Hot: hotState, Extents: f.extents, Borrowed: f.borrowed, Doubts: *f.doubts})
	return encoded, files, err
}

func (f *frozen) Commit() {
	f.Checkpoint.Commit()
	f.borrower.commit(f.borrowed)
}
