// Package consensus runs a node's Raft replicas over one write-ahead log and one endpoint. It follows the
// membership that control publishes, checkpoints each replica's state machine, copies and mends its files,
// and keeps a disk that has forgotten something from voting.
//
// The write-ahead log is the root of everything durable: it holds the entries, and as notes each replica's
// hard state and checkpoint. A checkpoint names sealed files in the group's folder. A replica that is in doubt is
// set aside with all that it has, and never deleted on suspicion.
package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/replication/transfer"
	"github.com/veltra-grid/wattshed/internal/replication/witness"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

const (
	tickInterval = 100 * time.Millisecond
	// electionTicks gives the library's elections a timeout of 0.6 to 1.2 s. Most come sooner: see succession.go.
	electionTicks = 6
	ticksPerChore = 10
)

// Config is what a Host runs on.
type Config struct {
	Name     string
	Runtime  sched.Runtime
	FS       disk.FS
	Endpoint *rpc.Endpoint
	Log      *slog.Logger
	Fatal    func(error)
	// Scheduler grants processor time to all that is not a live write.
	Scheduler *admit.Scheduler
	// Applied, if set, is told the size of each entry that a machine has applied, so that the simulator can charge for it.
	Applied func(bytes int)
	// OpenMachine opens a replica's state machine. Its files are in dir; state is nil for an empty one.
	OpenMachine func(r *Replica, dir string, state []byte) (Machine, error)
	// NewestView returns the node's view, which the host may not have followed yet.
	NewestView func() *cluster.View
	// ListMembers asks other nodes which members a group has, for a lone voter that has started. It may take seconds.
	ListMembers func(timeline.GroupID) Listing
	// Deputy returns the address of the store that speaks to control for this node, or "". ControlAddrs returns those of control's members.
	Deputy       func() string
	ControlAddrs func() []string
	// ColdWitness is used for the groups that have the cold store as a witness.
	ColdWitness *witness.Cold
	// Mirror, if set, returns a source outside the group for the files of a data replica's checkpoint with some state.
	Mirror func(dir string, state []byte) (transfer.Source, error)
}

// Host runs all the Raft replicas of one node.
type Host struct {
	Config
	// Quarantine has the copies of the replicas that were set aside.
	Quarantine *quarantine.Keeper

	sharer
	markBundles markBundles
	wal         *wal.Log
	outbox      outbox
	marks       marks
	fileServer  *transfer.Server
	uplink      *transfer.Uplink
	link        linkMeter
	pulse       pulse
	folders     folderWatch

	view      atomic.Pointer[cluster.View]
	replicas  atomic.Pointer[[]*Replica] // in order of group; empty until the disk is cleared
	started   atomic.Bool
	moved     atomic.Pointer[[]cluster.Node] // see Relocate
	restoring atomic.Uint64                  // while a copy is restored, the first segment of its new entries
	draining  atomic.Bool
	// Hidden is set while callers may not reach the node, so that its replicas ask for no lead.
	Hidden atomic.Bool
	// Robbed is set while the node's host takes much of its time. It then counts as short of time.
	Robbed   atomic.Bool
	stuck    atomic.Bool
	carrying atomic.Bool
	free     atomic.Int64 // bytes of the disk
	size     atomic.Int64
	reserve  atomic.Int64
	owing    atomic.Int64  // what was owed at the last tick, and what entries and copies have been granted since
	left     atomic.Uint64 // the disk's room
	mending  atomic.Int64
	tally    atomic.Int64

	// roster is held while replicas are started, added or removed. It guards the fields below.
	roster   *sched.Semaphore
	stored   []*Replica                  // read from the log, and waiting for the disk to be cleared
	revision uint64                      // the newest view that the roster has followed
	barred   map[timeline.GroupID]uint64 // the last replica of each group that stood aside by itself

	controlPeer atomic.Pointer[string] // see ControlPeer

	learnedMu sync.Mutex
	learned   map[uint64]string // addresses of replicas that the view does not name

	feedWanted sched.Signal // wakes feedLoop
}

// Open reads the node's log. No replica runs until Start has cleared the disk.
func Open(cfg Config) (*Host, error) {
	h := &Host{Config: cfg, roster: sched.NewSemaphore(cfg.Runtime, 1), learned: map[uint64]string{}}
	h.barred, h.feedWanted = map[timeline.GroupID]uint64{}, cfg.Runtime.NewSignal()
	h.view.Store(cluster.EmptyView())
	h.replicas.Store(new([]*Replica))
	if err := errors.Join(cfg.FS.MakeDir(durable.GroupsDir), cfg.FS.MakeDir(durable.LogDir)); err != nil {
		return nil, err
	}
	var err error
	h.Quarantine, err = quarantine.Open(quarantine.Config{
		Runtime: h.Runtime, FS: h.FS, Endpoint: h.Endpoint, Log: h.Log, View: h.view.Load, Full: h.full, Roster: h.roster,
	})
	if err != nil {
		return nil, err
	}
	pace := &transfer.Pace{Runtime: h.Runtime, Scheduler: h.Scheduler}
	h.uplink = &pace.Uplink
	h.fileServer = &transfer.Server{Name: h.Name, Runtime: h.Runtime, FS: h.FS, Holder: h.holderFor, Pace: pace}
	if err := h.openLog(); err != nil {
		return nil, fmt.Errorf("opening the write-ahead log: %w", err)
	}
	h.Endpoint.Handle(rpc.KindRaft, h.receive)
	h.Endpoint.Handle(rpc.KindLeader, h.serveLeader)
	h.Endpoint.OnBroken(h.lostTouch)
	h.Endpoint.Handle(rpc.KindFile, h.fileServer.Serve)
	rpc.HandleJSON(h.Endpoint, rpc.KindImage, h.serveImage)
	rpc.HandleJSON(h.Endpoint, rpc.KindHolding, h.serveHolding)
	rpc.HandleJSON(h.Endpoint, rpc.KindState, h.serveState)
	rpc.HandleJSON(h.Endpoint, rpc.KindMark, h.serveMark)
	rpc.HandleJSON(h.Endpoint, rpc.KindMarks, h.serveMarks)
	rpc.HandleJSON(h.Endpoint, rpc.KindPassMark, h.servePassMark)
	rpc.HandleJSON(h.Endpoint, rpc.KindProof, h.serveProof)
	rpc.HandleJSON(h.Endpoint, rpc.KindErrand, h.serveErrand)
	rpc.HandleJSON(h.Endpoint, rpc.KindLineage, h.serveAccount)
	rpc.HandleJSON(h.Endpoint, rpc.KindSurplus, h.serveSurplus)
	rpc.HandleJSON(h.Endpoint, rpc.KindInventory, h.serveInventory)
	return h, nil
}

// readOrKeepLog reads the log or, if two readings both find it damaged, sets its replicas aside and starts a new one.
func (h *Host) readOrKeepLog() error {
	err := h.recoverLog()
	if durable.IsDamage(err) {
		err = h.recoverLog()
	}
	if durable.IsDamage(err) {
		h.Log.Warn("the log is damaged; this node rejoins with a new identity", "error", err)
		h.stored = nil
		if err = h.Quarantine.KeepDamagedLog(err); err == nil {
			err = h.recoverLog()
		}
	}
	return err
}

// openLog opens the log or a new one, and sets aside the folders that it has no record of.
func (h *Host) openLog() error {
	err := h.readOrKeepLog()
	if disk.Unreadable(err) {
		err = h.leaveUnreadableLog(err)
	}
	if err != nil {
		return err
	}
	var logged []timeline.GroupID
	for _, r := range h.stored {
		logged = append(logged, r.Group)
	}
	return h.Quarantine.KeepOrphans(logged, len(h.marks.earlier) == 0)
}

// Start blocks until the disk is cleared, which means checked for being an old copy (see marks.go), and then runs the
// replicas. view is the node's stored view, and control the addresses of the control members.
func (h *Host) Start(view *cluster.View, control []string) {
	h.view.Store(view)
	h.clearDisk(view, control)
	h.roster.Acquire(1, sched.Forever)
	defer h.roster.Release(1)
	for _, r := range h.stored {
		if r.Group != cluster.ControlGroup {
			r.rester = restartedRester()
		}
	}
	h.launch(h.stored...)
	h.stored = nil
	h.started.Store(true)
	h.Runtime.Go(h.spaceLoop)
	h.Runtime.Go(h.tickLoop)
	h.Runtime.Go(h.feedLoop)
	h.Runtime.Go(h.scrubLoop)
	h.Runtime.Go(h.Quarantine.Run)
	h.Runtime.Go(h.impasseLoop)
	h.folders.host = h
	h.Runtime.Go(h.folders.run)
}

// Started reports whether the replicas that were on the disk are running, or have been set aside.
func (h *Host) Started() bool { return h.started.Load() }

// Replicas returns the running replicas in order of group.
func (h *Host) Replicas() []*Replica { return *h.replicas.Load() }

// Replica returns the node's replica of a group, or nil.
func (h *Host) Replica(group timeline.GroupID) *Replica {
	replicas := h.Replicas()
	if i := slices.IndexFunc(replicas, func(r *Replica) bool { return r.Group == group }); i >= 0 {
		return replicas[i]
	}
	return nil
}

// LogBytes returns the size of the write-ahead log.
func (h *Host) LogBytes() int64 { return h.wal.Bytes() }

// Problems says what keeps the node from doing its part in its groups.
func (h *Host) Problems() (problems []cluster.Problem) {
	problems = h.folders.problems()
	for _, r := range h.Replicas() {
		problems = append(problems, r.Files.roomProblems()...)
	}
	if !h.stuck.Load() {
		return problems
	}
	message := fmt.Sprintf("The log of %s has taken no write for %v: its disk is full, read-only or stalled.", h.Name, h.wal.Stalled().Round(time.Second))
	return append(problems, cluster.Problem{Kind: "log_stuck", Message: message})
}

// Mending returns how many replicas are copying files from their peers.
func (h *Host) Mending() int64 { return h.mending.Load() }

// Tally returns the sum of the counts that Machine.Apply gives for the entries that the node's replicas have taken in
// since it started.
func (h *Host) Tally() int64 { return h.tally.Load() }

// Drain hands over the leadership of every group, and asks for none back.
func (h *Host) Drain(timeout time.Duration) {
	h.draining.Store(true)
	deadline := sched.After(h.Runtime, timeout)
	for deadline.Left() > 0 && slices.ContainsFunc(h.Replicas(), (*Replica).hasHeir) {
		sched.Sleep(h.Runtime, tickInterval/10)
	}
}

func (h *Host) tickLoop() {
	sleep := h.Runtime.NewSignal()
	var e examiner
	var in symptoms
	for n := 1; ; n++ {
		due := sched.After(h.Runtime, tickInterval)
		sleep.Wait(tickInterval)
		in.overslept = -due.Left()
		h.pulse.beat(h.Runtime.Elapsed())
		h.measure(&in)
		h.uplink.EndPeriod(h.Runtime.Elapsed())
		health := e.examine(in)
		if health.starved {
			h.Scheduler.NoteStarved()
		}
		in.leads = leadHealth{}
		for _, r := range h.Replicas() {
			in.leads = in.leads.with(r.tick(health))
			health.settling, health.shedding = health.settling || in.leads.shifted, health.shedding || in.leads.shed
		}
		h.flush()
		if n%ticksPerChore == 0 {
			h.saveMarks()
			h.releaseLog()
		}
		if n%tightTicks == 0 && h.full() {
			h.wal.EndSegment()
		}
	}
}

// write appends to the log, and calls done once the write is durable and covered by the node's mark.
func (h *Host) write(entries []wal.Entry, notes []wal.Note, done func()) []wal.Position {
	if len(entries)+len(notes) == 0 {
		return h.wal.Write(nil, nil, done)
	}
	return h.wal.Write(entries, notes, func() {
		h.marks.advance(h.wal.Synced())
		done()
	})
}

// writeAndWait returns once the notes, and everything written before them, are durable.
func (h *Host) writeAndWait(notes ...wal.Note) {
	synced := h.Runtime.NewSignal()
	h.write(nil, notes, synced.Notify)
	synced.Wait(sched.Forever)
}
